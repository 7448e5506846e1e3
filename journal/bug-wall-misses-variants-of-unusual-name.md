# A wall on a label whose name starts with a digit misses its variants

Found by a model tester. **This is still open.**

**How it shows.** A wall on `401k:open` does not hide `401k:closed,open`, although one on `plan:open` hides `plan:closed,open`.
By reading, holds miss it too.

**Cause.** By reading, variants are derived only for names that start with a letter.

**Fix to try.** Derive them for every name that a query takes for a label, with a new analyzer version.

**Test.** `test_wall_hides_a_list_of_values_whose_name_starts_with_a_digit` in `tests/known_bugs/test_access.py`, marked as
expected to fail.
