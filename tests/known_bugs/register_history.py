"""Checks recorded writes and reads of documents against their order in real time."""

import bisect
import collections
import dataclasses
import math

ACKNOWLEDGED, REFUSED, UNKNOWN, READ = "acknowledged", "refused", "unknown", "read"


@dataclasses.dataclass
class Operation:
    """`values` maps IDs to what was written or read, with None for no document.

    A write whose `outcome` is UNKNOWN applies to each document before `end_time` or never.
    """

    name: str
    outcome: str
    start_time: float
    end_time: float
    values: dict
    is_atomic: bool = False


class Register:
    """The history of one document."""

    def __init__(self, document_id, operations):
        self.writes = collections.defaultdict(list)
        # For each prefix of the observations: the latest start, and the latest with another value.
        self.end_times, self.latest_starts = [], [((-math.inf, None), (-math.inf, None))]
        for operation in sorted(operations, key=lambda operation: operation.end_time):
            value = operation.values[document_id]
            if operation.outcome in (ACKNOWLEDGED, UNKNOWN):
                self.writes[value].append(operation)
            if operation.outcome in (ACKNOWLEDGED, READ):
                starts = [*self.latest_starts[-1], (operation.start_time, value)]
                first, *others = sorted(starts, key=lambda start: -start[0])
                second = next((item for item in others if item[1] != first[1]), (-math.inf, None))
                self.end_times.append(operation.end_time)
                self.latest_starts.append((first, second))

    def list_sources(self, read, value):
        """Return the writes of `value` that nothing had replaced when `read` began."""
        first, second = self.latest_starts[bisect.bisect_left(self.end_times, read.start_time)]
        replacement_time = second[0] if first[1] == value else first[0]
        return [
            write
            for write in self.writes[value]
            if write.start_time < read.end_time and write.end_time >= replacement_time
        ]


def find_violations(history):
    """Describe each read that is stale, has a value without a source, or has part of a batch."""
    operations_by_id = collections.defaultdict(list)
    for operation in history:
        for document_id in operation.values:
            operations_by_id[document_id].append(operation)
    registers = {key: Register(key, operations) for key, operations in operations_by_id.items()}
    violations = []
    for read in (operation for operation in history if operation.outcome == READ):
        sources = {key: registers[key].list_sources(read, v) for key, v in read.values.items()}
        if wrong := {key: read.values[key] for key, writes in sources.items() if not writes}:
            examples = dict(list(wrong.items())[:3])
            violations.append(f"read at {read.start_time}: {len(wrong)} wrong, such as {examples}")
        elif read.is_atomic and (batch := find_partial_batch(sources)):
            violations.append(f"read at {read.start_time}: a part of {batch.name}")
    return violations


def find_partial_batch(sources):
    batches = {id(writes[0]): writes[0] for writes in sources.values() if len(writes) == 1}
    for batch in batches.values():
        for key in batch.values.keys() & sources.keys() if batch.is_atomic else []:
            if all(write.end_time < batch.start_time for write in sources[key]):
                return batch
    return None


def plant_errors(history):
    """Yield wrong variants of `history`, whose last read must follow all its writes."""
    *earlier, read = history
    for key, value in list(read.values.items())[:3]:
        writes = [o for o in earlier if key in o.values and o.outcome in (ACKNOWLEDGED, UNKNOWN)]
        last_start = max(o.start_time for o in writes if o.outcome == ACKNOWLEDGED)
        current = {o.values[key] for o in writes if o.end_time >= last_start}
        for stale in list({o.values[key] for o in writes} - current)[:2]:
            yield [*earlier, dataclasses.replace(read, values=read.values | {key: stale})]
        refused = [
            dataclasses.replace(o, outcome=REFUSED) if o.values.get(key, "") == value else o
            for o in earlier
        ]
        yield [*refused, read]
