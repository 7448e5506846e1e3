"""The checker of `soak_promises.py` accepts correct histories and rejects wrong ones."""

import pytest
from register_history import (
    ACKNOWLEDGED,
    READ,
    REFUSED,
    UNKNOWN,
    Operation,
    find_violations,
    plant_errors,
)


def build_history(*operations):
    """Each operation has its outcome, its start and end, and the values of `a` and `b`."""
    return [
        Operation("test", outcome, start, end, dict(zip("ab", values, strict=True)), True)
        for outcome, start, end, values in [(ACKNOWLEDGED, 0, 1, "11"), *operations]
    ]


CORRECT_HISTORIES = {
    "concurrent read": [(ACKNOWLEDGED, 2, 9, "22"), (READ, 3, 4, "11"), (READ, 5, 6, "22")],
    "unknown write applies": [(UNKNOWN, 2, 3, "22"), (READ, 4, 5, "22")],
    "unknown write does not apply": [(UNKNOWN, 2, 3, "22"), (READ, 4, 5, "11")],
    "concurrent writes": [(UNKNOWN, 2, 6, "22"), (ACKNOWLEDGED, 3, 4, "33"), (READ, 7, 8, "22")],
}
WRONG_HISTORIES = {
    "lost write": [(ACKNOWLEDGED, 2, 3, "22"), (READ, 4, 5, "11")],
    "lost document": [(READ, 2, 3, [None, None])],
    "revived document": [(ACKNOWLEDGED, 2, 3, [None, None]), (READ, 4, 5, "11")],
    "refused write applies": [(REFUSED, 2, 3, "22"), (READ, 4, 5, "22")],
    "read from the future": [(READ, 2, 3, "22"), (ACKNOWLEDGED, 4, 5, "22")],
    "read goes back": [(ACKNOWLEDGED, 2, 9, "22"), (READ, 3, 4, "22"), (READ, 5, 6, "11")],
    "expired write applies": [(UNKNOWN, 2, 3, "22"), (READ, 4, 5, "11"), (READ, 6, 7, "22")],
    "partial batch": [(ACKNOWLEDGED, 2, 9, "22"), (READ, 3, 4, "21")],
    "partial unknown batch": [(UNKNOWN, 2, 3, "22"), (READ, 4, 5, "12")],
}


@pytest.mark.parametrize("name", CORRECT_HISTORIES)
def test_correct_history_is_accepted(name):
    assert not find_violations(build_history(*CORRECT_HISTORIES[name]))


@pytest.mark.parametrize("name", WRONG_HISTORIES)
def test_wrong_history_is_rejected(name):
    assert find_violations(build_history(*WRONG_HISTORIES[name]))


def test_planted_errors_are_rejected():
    variants = list(plant_errors(build_history((ACKNOWLEDGED, 2, 3, "22"), (READ, 4, 5, "22"))))
    assert len(variants) == 4
    assert all(map(find_violations, variants))
