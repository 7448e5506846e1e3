"""Writes small PST files (MS-PST) with recipients, attachments and attached messages."""

import struct
import zlib

ROOT_FOLDER_ID, FOLDER_ID, RECIPIENT_TABLE_ID, ATTACHED_MESSAGE_ID = 0x122, 0x8002, 0x692, 0x200044
MESSAGE_CLASS, SUBJECT, SENDING_TIME = 0x001A001F, 0x0037001F, 0x00390040
SENDER_ADDRESS, DISPLAY_TO, BODY, MESSAGE_ID = 0x0C1F001F, 0x0E04001F, 0x1000001F, 0x1035001F
DISPLAY_NAME, CREATION_TIME, ATTACHMENT_METHOD = 0x3001001F, 0x30070040, 0x37050003
# The type, the name, the address and the SMTP address.
RECIPIENT_COLUMNS = [0x0C150003, DISPLAY_NAME, 0x3003001F, 0x39FE001F]
INTEGER_TYPE, TIME_TYPE = 0x03, 0x40


def encode_value(tag, value):
    """`value` is bytes, a string, an integer, or Unix seconds if `tag` has the type of a time."""
    if tag & 0xFFFF == TIME_TYPE:
        return struct.pack("<Q", (value + 11_644_473_600) * 10_000_000)
    return value.encode("utf-16le") if isinstance(value, str) else value


def compute_crc(data):
    return struct.pack("<I", zlib.crc32(data, 0xFFFFFFFF) ^ 0xFFFFFFFF)


def encode_numbers(*numbers):
    return struct.pack(f"<{len(numbers)}Q", *numbers)


def encode_heap(signature, items):
    heap = bytearray([0, 0, 0xEC, signature, 32, 0, 0, 0, 0, 0, 0, 0])
    offsets = [len(items), 0, len(heap)]
    for item in items:
        heap += item
        offsets.append(len(heap))
    heap += bytes(len(heap) % 2)
    heap[:2] = struct.pack("<H", len(heap))
    return bytes(heap) + struct.pack(f"<{len(offsets)}H", *offsets)


class PstWriter:
    """Each node must fit into one block. A subnode is its ID and the IDs of its two blocks."""

    def __init__(self):
        self.data, self.block_entries = bytearray(1024), []

    def write_block(self, data, is_internal=False):
        block_id = 4 * (len(self.block_entries) + 1) + 2 * is_internal
        self.block_entries.append(encode_numbers(block_id, len(self.data), len(data) | 2 << 16))
        self.data += data + bytes(-(len(data) + 16) % 64)
        self.data += struct.pack("<I", len(data)) + compute_crc(data) + encode_numbers(block_id)
        return block_id

    def write_properties(self, properties, subnodes=()):
        items = [bytes([0xB5, 2, 6, 0, 64, 0, 0, 0]), b""]
        for tag, value in sorted(properties.items()):
            if tag & 0xFFFF != INTEGER_TYPE:
                items.append(encode_value(tag, value))
                value = 32 * len(items)
            items[1] += struct.pack("<HHI", tag >> 16, tag & 0xFFFF, value)
        data_id = self.write_block(encode_heap(0xBC, items))
        numbers = [number for subnode in sorted(subnodes) for number in subnode]
        index_block = encode_numbers(2 | len(subnodes) << 16, *numbers)
        return data_id, self.write_block(index_block, is_internal=True) if subnodes else 0

    def write_recipient(self, strings):
        header = struct.pack("<BB4HIII", 0x7C, 4, 16, 16, 16, 17, 0, 64, 0)
        for index, tag in enumerate(RECIPIENT_COLUMNS):
            header += struct.pack("<IHBB", tag, 4 * index, 4, index)
        row = struct.pack("<4IB", 1, 96, 128, 160, 0xF0)
        items = [header, row, *(text.encode("utf-16le") for text in strings)]
        return RECIPIENT_TABLE_ID, self.write_block(encode_heap(0x7C, items)), 0

    def write_attachment(self, properties, message):
        subnodes = [(ATTACHED_MESSAGE_ID, *self.write_properties(message))] if message else []
        return 0x8005, *self.write_properties(properties, subnodes)

    def write_index_page(self, entries, page_type):
        max_count = 488 // len(entries[0])
        assert len(entries) <= max_count, "the entries must fit into one page"
        page = b"".join(entries).ljust(488, b"\0")
        page += bytes([len(entries), max_count, len(entries[0]), 0, 0, 0, 0, 0])
        self.data += bytes(-len(self.data) % 512)
        offset = encode_numbers(len(self.data))
        self.data += page + bytes([page_type, page_type, 0, 0]) + compute_crc(page) + offset
        return offset + offset


def build_message(subject, body):
    properties = {MESSAGE_CLASS: "IPM.Note", SUBJECT: subject, SENDING_TIME: 1_700_000_000}
    properties |= {SENDER_ADDRESS: "ann@firm.example", DISPLAY_TO: "Bob Ray", BODY: body}
    return properties | {MESSAGE_ID: f"<{zlib.crc32(subject.encode())}@firm.example>"}


def attach_file(name, content, properties=None):
    return {0x3707001F: name, 0x37010102: content, ATTACHMENT_METHOD: 1} | (properties or {}), None


def attach_message(message):
    reference = struct.pack("<II", ATTACHED_MESSAGE_ID, 0)
    return {DISPLAY_NAME: message[SUBJECT], 0x3701000D: reference, ATTACHMENT_METHOD: 5}, message


def build_pst(message, attachment=None, recipient=None):
    """Return a file with one item. `recipient` is a name, an address and an SMTP address."""
    writer = PstWriter()
    subnodes = [writer.write_attachment(*attachment)] if attachment else []
    subnodes += [writer.write_recipient(recipient)] if recipient else []
    folder_blocks = writer.write_properties({DISPLAY_NAME: "Inbox"})
    nodes = [
        encode_numbers(FOLDER_ID, *folder_blocks, ROOT_FOLDER_ID),
        encode_numbers(0x200004, *writer.write_properties(message, subnodes), FOLDER_ID),
    ]
    roots = writer.write_index_page(nodes, 0x81)
    roots += writer.write_index_page(writer.block_entries, 0x80)
    data = writer.data
    data[:16], data[216:248], data[512] = b"!BDN\0\0\0\0SM\x17\0\x13\0\x01\x01", roots, 0x80
    for offset, length in [(4, 471), (524, 516)]:
        data[offset : offset + 4] = compute_crc(data[8 : 8 + length])
    return bytes(data)
