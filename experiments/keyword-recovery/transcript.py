"""Parses the calls of one conjunctive search in segment format 5 or 6. It uses no key."""

import io
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from recorded_cluster import Call
from workload import Integers

EVALUATE = 0
SCAN, PROBE, READ_IDS = 2, 3, 4
TOKEN_BYTES = 16
# With IDs of this length, a format 5 ID cell has as many bytes before its tag.
ID_BYTES = 12
MIN_BLOCK_BYTES = 1024


class Message(io.BytesIO):
    def read_varint(self) -> int:
        value = shift = 0
        while True:
            (byte,) = self.read(1)
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return value

    def read_identifier(self, length: int) -> int:
        """Consumes `length` pseudorandom bytes and returns the first 7 as an integer."""
        return int.from_bytes(self.read(length)[:7], "little")


@dataclass
class Observation:
    """What the server saw of one search, and of the get that followed it."""

    s_token: int = 0
    list_length: int = 0
    pair_tokens: list[int] = field(default_factory=list)
    # By x-term index, for each applied pair list: its size, or -1 if the reply lacks it.
    pair_counts: dict[int, int] = field(default_factory=dict)
    # Candidates by probed x-terms.
    addresses: Integers = field(default_factory=lambda: np.zeros((0, 0), np.int64))
    # Whether the addresses of a row belong to one document.
    has_common_order: bool = True
    # Format 5 only: the encrypted ID of each result, and its row in `addresses`.
    results: list[int] = field(default_factory=list)
    result_rows: list[int] = field(default_factory=list)
    get_request: bytes = b""


def list_evaluations(calls: list[Call]) -> Iterator[tuple[Message, Message]]:
    """Yields the segment request and the segment reply of each call that has exactly one."""
    for request, response in calls:
        if request[:2] == bytes([EVALUATE, 1]):
            body = Message(request[2 + TOKEN_BYTES :])
            yield Message(body.read(body.read_varint())), find_segment_reply(response)


def find_segment_reply(response: bytes) -> Message:
    """Skips the witness, whose encoding depends on the version, up to a list of one `Ok`."""
    message = Message(response)
    start = 0
    while True:
        start = response.index(b"\x01\x00", start) + 1
        message.seek(start + 1)
        if message.read_varint() + message.tell() == len(response):
            return message


def read_pair_count(reply: Message, list_length: int) -> int:
    """Consumes a pair list and returns its size. Returns -1 for a matrix chunk, which is masked."""
    position_count = reply.read_varint()
    stored_count = min(position_count, list_length - position_count)
    if stored_count <= 0:
        return position_count if position_count == list_length else -1
    low_bits = (list_length // stored_count).bit_length() - 1
    bit_count = stored_count * (low_bits + 1) + (list_length >> low_bits)
    if low_bits < (4 if list_length >= 8192 else 2):
        stored_count, low_bits, bit_count = position_count, 0, list_length
    unary_part = (
        int.from_bytes(reply.read((bit_count + 7) // 8), "little") >> stored_count * low_bits
    )
    return position_count if unary_part.bit_count() == stored_count else -1


def parse_scan(request: Message, reply: Message, version: int, seen: Observation) -> None:
    seen.s_token = request.read_identifier(TOKEN_BYTES)
    if version == 6:
        request.read_varint()
    for _ in range(request.read_varint()):
        request.read(2)
        seen.pair_tokens.append(request.read_identifier(TOKEN_BYTES))
    seen.list_length = reply.read_varint()
    applied_mask = reply.read_varint()
    for index in range(len(seen.pair_tokens)):
        if applied_mask >> index & 1:
            is_readable = version == 6 and -1 not in seen.pair_counts.values()
            seen.pair_counts[index] = (
                read_pair_count(reply, seen.list_length) if is_readable else -1
            )


def read_addresses(request: Message, term_count: int, address_bytes: int) -> Integers:
    candidate_count = request.read_varint()
    rows = np.frombuffer(request.read(), np.uint8).reshape(candidate_count, -1)
    fields = rows[:, : term_count * address_bytes].reshape(-1, term_count, address_bytes)
    return fields.astype(np.int64) @ (256 ** np.arange(address_bytes))


def parse_blind_probe(request: Message, seen: Observation) -> None:
    """Adds a column to `seen.addresses` for each of the concatenated format 6 probes."""
    probes = request.getvalue()
    probe_bytes = 7 * request.read_varint() + request.tell()
    starts = range(0, len(probes), probe_bytes)
    bodies = (Message(probes[start + 1 : start + probe_bytes]) for start in starts)
    seen.addresses = np.hstack([read_addresses(body, 1, 7) for body in bodies])
    seen.has_common_order = False


def parse_released_probe(request: Message, reply: Message, seen: Observation) -> None:
    """Assumes that the format 5 probe asks for all IDs, and that its addresses have 4 bytes."""
    request.read(1)
    seen.addresses = read_addresses(request, request.read_varint(), 4)
    row = 0
    while code := reply.read_varint():
        gap, has_id = divmod(code - 1, 2)
        row += gap
        reply.read(8)
        if has_id:
            seen.results.append(reply.read_identifier(ID_BYTES + 8))
            seen.result_rows.append(row)


def parse_ids(request: Message, reply: Message, seen: Observation) -> None:
    for index in range(request.read_varint()):
        seen.results.append(reply.read_identifier(ID_BYTES))
        if index % 64 == 63:
            reply.read(9)


def parse_calls(search_calls: list[Call], get_calls: list[Call], version: int) -> Observation:
    seen = Observation()
    for request, reply in list_evaluations(search_calls):
        (opcode,) = request.read(1)
        if opcode == SCAN:
            parse_scan(request, reply, version, seen)
        elif opcode == PROBE and version == 6:
            parse_blind_probe(request, seen)
        elif opcode == PROBE:
            parse_released_probe(request, reply, seen)
        elif opcode == READ_IDS:
            parse_ids(request, reply, seen)
    # A lookup identifies a document. Without one, the first block that is read narrows it down.
    lookups = [request.read() for request, _ in list_evaluations(get_calls)]
    reads = [request for request, response in get_calls if len(response) >= MIN_BLOCK_BYTES]
    seen.get_request = next(iter(lookups + reads), b"")
    return seen
