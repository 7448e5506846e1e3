"""Parses the calls of conjunctive searches in segment format 6, 7 or 9. It uses no secret key."""

import io
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cache, reduce
from operator import and_

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from recorded_cluster import Call
from workload import Integers

EVALUATE = 0
SCAN, PROBE = 2, 3
TOKEN_BYTES = 16
TAG_BYTES = 8
# By segment format. An address of format 7 is a bucket index.
ADDRESS_BYTES = {6: 7, 7: 3, 9: 3}
POSTING_BYTES = 3
MIN_COLUMN_LENGTH = 8

# A segment's ID, its concatenated requests, and their replies unless they are to probes.
Evaluation = tuple[bytes, bytes, bytes]


@dataclass(frozen=True)
class Scheme:
    """The public parameters of the index."""

    segment_format: int
    resident_keyword_count: int
    segment_count: int
    document_count: int

    @property
    def is_padded(self) -> bool:
        """Whether lists are padded, and columns are shared by several x-terms."""
        return self.segment_format >= 7


@dataclass(slots=True)
class Column:
    """A pair list of format 6, or a filter column of format 7."""

    index: int
    token: bytes
    # A bit for each position of the list, or None if the list has no such column.
    bits: int | None = None


@dataclass(slots=True)
class Scan:
    token: bytes
    length: int
    columns: list[Column]

    def compute_survivors(self) -> int:
        columns = (column.bits for column in self.columns if column.bits is not None)
        return reduce(and_, columns, (1 << self.length) - 1)


@dataclass(slots=True)
class SegmentView:
    """One search in one segment. The scans after the first explain an empty result."""

    scans: list[Scan] = field(default_factory=list)
    # The addresses of each probe.
    probes: list[Integers] = field(default_factory=list)


# By segment ID.
Observation = dict[bytes, SegmentView]


class Message(io.BytesIO):
    def read_varint(self) -> int:
        value = shift = 0
        while (byte := self.read_integer(1)) >= 0x80:
            value |= (byte & 0x7F) << shift
            shift += 7
        return value | byte << shift

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read(length), "little")

    def read_string(self) -> bytes:
        return self.read(min(self.read_varint(), 1 << 30))

    def read_addresses(self, segment_format: int) -> Integers:
        width = ADDRESS_BYTES[segment_format]
        return np.array([self.read_integer(width) for _ in range(self.read_varint())], np.int64)


def find_replies(response: bytes, count: int) -> list[bytes]:
    """Skips the witness, whose encoding depends on the version, up to a list of `count` `Ok`s."""
    start = 0
    while start := response.find(bytes([count, 0]), start) + 1:
        message = Message(response[start:] + b"\xff")
        replies = [message.read_string() for _ in range(count) if message.read(1) == b"\0"]
        if len(replies) == count and all(replies) and message.read() == b"\xff":
            return replies
    return []


def list_evaluations(calls: list[Call]) -> Iterator[Evaluation]:
    for payload, response in calls:
        request = Message(payload)
        if request.read_varint() == EVALUATE and (count := request.read_varint()):
            for reply in find_replies(response, count):
                segment, body = request.read(TOKEN_BYTES), request.read_string()
                yield segment, body, b"" if body[0] == PROBE else reply


@cache
def compute_mask(segment: bytes, token: bytes, length: int) -> int:
    """Returns `length` bytes of the public hash that masks the positions of `token`."""
    counters = range(2, 2 + (length + 15) // 16)
    value = int.from_bytes(token, "little")
    inputs = b"".join((value ^ counter).to_bytes(16, "little") for counter in counters)
    outputs = Cipher(algorithms.AES(segment), modes.ECB()).encryptor().update(inputs)
    return int.from_bytes(inputs[:length], "little") ^ int.from_bytes(outputs[:length], "little")


def read_chunk(reply: Message, mask: int, column_bytes: int, chunk_bits: int) -> list[int]:
    """Returns each column of a chunk of at least `2 ** chunk_bits` bytes, under `mask`."""
    column_count = 1 << max(0, chunk_bits + 1 - column_bytes.bit_length())
    return [reply.read_integer(column_bytes) ^ mask for _ in range(column_count)]


def read_pair_list(reply: Message, length: int) -> int | None:
    """Decodes a bitmap or an Elias-Fano code. Returns None if the bytes are neither."""
    count, all_bits = reply.read_varint(), (1 << length) - 1
    stored_count = min(count, length - count)
    if stored_count <= 0:
        return {0: 0, length: all_bits}.get(count)
    width = (length // stored_count).bit_length() - 1
    if width < (4 if length >= 8192 else 2):
        bits = reply.read_integer((length + 7) // 8)
    else:
        code = reply.read_integer((stored_count * (width + 1) + (length >> width) + 7) // 8)
        unary = bin(code >> stored_count * width)[::-1]
        bits = 0
        for index, offset in enumerate(offset for offset, bit in enumerate(unary) if bit == "1"):
            bits |= 1 << ((offset - index) << width | (code >> index * width) % (1 << width))
        bits ^= all_bits * (stored_count < count)
    return bits if bits.bit_count() == count and bits <= all_bits else None


def read_format_6_reply(reply: Message, segment: bytes, scan: Scan, scheme: Scheme) -> None:
    applied_mask = reply.read_varint()
    columns = [column for index, column in enumerate(scan.columns) if applied_mask >> index & 1]
    start = reply.tell()
    for column in columns:
        column.bits = read_pair_list(reply, scan.length)
    survivors = scan.compute_survivors()
    unit_count = ((survivors | survivors >> 1) & 4**scan.length // 3).bit_count()
    unit_bytes = ((scheme.document_count // scheme.segment_count).bit_length() + 3) // 4
    end = reply.seek(unit_count * unit_bytes + TAG_BYTES, io.SEEK_CUR)
    if any(column.bits is None or end != len(reply.getvalue()) for column in columns):
        # The reply has matrix chunks. A server finds the column through a salt in its file; here
        # it is the sparsest one, because the others stay masked.
        reply.seek(start)
        column_bytes = (scan.length + 7) // 8
        for column in columns:
            mask = compute_mask(segment, column.token, column_bytes)
            bits = min(read_chunk(reply, mask, column_bytes, 5), key=int.bit_count)
            column.bits = bits % (1 << scan.length)


def read_format_7_reply(reply: Message, segment: bytes, scan: Scan) -> None:
    column_bytes = (scan.length + 7) // 8
    for column in scan.columns if scan.length >= MIN_COLUMN_LENGTH else []:
        mask = compute_mask(segment, column.token, column_bytes)
        chunk = read_chunk(reply, mask, column_bytes, 4)
        column.bits = chunk[column.index % len(chunk)] % (1 << scan.length)
    length = scan.compute_survivors().bit_count() * POSTING_BYTES + TAG_BYTES
    if len(reply.read(length)) != length:
        raise ValueError("a scan reply does not have format 7")


def parse_evaluation(evaluation: Evaluation, scheme: Scheme, view: SegmentView) -> None:
    segment, request, reply = evaluation[0], Message(evaluation[1]), Message(evaluation[2])
    while (opcode := request.read_integer(1)) in (SCAN, PROBE):
        if opcode == PROBE:
            view.probes.append(request.read_addresses(scheme.segment_format))
            continue
        token, _ = request.read(TOKEN_BYTES), request.read_varint()
        count = request.read_varint()
        columns = [Column(request.read_integer(2), request.read(TOKEN_BYTES)) for _ in range(count)]
        scan = Scan(token, reply.read_varint(), columns)
        if not 0 < scan.length < 2**32 - 1:
            return
        view.scans.append(scan)
        if scheme.segment_format == 6:
            read_format_6_reply(reply, segment, scan, scheme)
        else:
            read_format_7_reply(reply, segment, scan)


def parse_search(evaluations: list[Evaluation], scheme: Scheme) -> Observation:
    observation: Observation = {}
    for evaluation in evaluations:
        parse_evaluation(evaluation, scheme, observation.setdefault(evaluation[0], SegmentView()))
    return {segment: view for segment, view in observation.items() if view.scans}
