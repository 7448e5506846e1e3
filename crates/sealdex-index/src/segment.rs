//! Opens a segment file and dispatches requests.

use std::cell::RefCell;

use crate::IndexError;
use crate::format::bits::{count_bits, get_packed_length, read_bits};
use crate::format::blocks::{BlockReader, PAYLOAD_BYTES};
use crate::format::cipher::PublicHash;
use crate::format::layout::{CellArray, HEADER_BYTES, Header, Layout};
use crate::format::wire::{MalformedMessage, opcode, take_bytes, take_varint, write_varint};
use crate::probe::ProbeEvaluator;
use crate::scan::ScanEvaluator;

/// Bounds the memory that one call of [`Segment::evaluate`] can be made to allocate.
const MAX_REPLY_BYTES: usize = 1 << 30;
/// The number of cells that are prefetched ahead of the one being copied.
const PREFETCH_DISTANCE: usize = 16;

/// An immutable encrypted index over `B`, typically a memory-mapped file.
pub struct Segment<B> {
    bytes: B,
    header: Header,
    layout: Layout,
    hash: PublicHash,
}

/// What the evaluation of a request reads.
pub(crate) struct SegmentView<'a> {
    pub file: BlockReader<'a>,
    pub layout: &'a Layout,
    pub hash: &'a PublicHash,
}

/// Buffers that a thread reuses, so that a request allocates nothing.
#[derive(Default)]
struct Scratch {
    blocks: Vec<u8>,
    scan: ScanEvaluator,
    probe: ProbeEvaluator,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

impl<B: AsRef<[u8]>> Segment<B> {
    /// Checks the header and the length of `bytes`, and reads nothing else.
    pub fn open(bytes: B) -> Result<Self, IndexError> {
        let file = bytes.as_ref();
        let header =
            Header::decode(BlockReader::new(file, &mut Vec::new()).read_bytes(0, HEADER_BYTES)?)?;
        let layout = Layout::new(&header);
        if layout.get_payload_length() > file.len() || layout.get_file_length() != file.len() {
            return Err(IndexError::Corrupt("the file length does not match the header"));
        }
        Ok(Self { bytes, header, layout, hash: PublicHash::new(&header.segment_id) })
    }

    /// Returns the header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Returns the whole file, unchecked.
    pub fn as_bytes(&self) -> &[u8] {
        self.bytes.as_ref()
    }

    /// Appends the reply to each of the concatenated `requests` to `replies`, in order.
    ///
    /// Every byte that is read is checked against its checksum. After an error, `replies` is as it
    /// was before the call.
    pub fn evaluate(&self, requests: &[u8], replies: &mut Vec<u8>) -> Result<(), IndexError> {
        let initial_length = replies.len();
        SCRATCH
            .with_borrow_mut(|scratch| self.dispatch_requests(requests, replies, scratch))
            .inspect_err(|_| replies.truncate(initial_length))
    }

    /// Checks every block of the file against its checksum.
    pub fn verify(&self) -> Result<(), IndexError> {
        const CHUNK_BYTES: usize = 128 * PAYLOAD_BYTES;
        let mut buffer = Vec::new();
        let mut file = BlockReader::new(self.as_bytes(), &mut buffer);
        let length = self.layout.get_payload_length();
        for offset in (0..length).step_by(CHUNK_BYTES) {
            file.read_bytes(offset, CHUNK_BYTES.min(length - offset))?;
        }
        Ok(())
    }

    fn dispatch_requests(
        &self,
        mut requests: &[u8],
        replies: &mut Vec<u8>,
        scratch: &mut Scratch,
    ) -> Result<(), IndexError> {
        let (layout, request) = (&self.layout, &mut requests);
        let file = BlockReader::new(self.as_bytes(), &mut scratch.blocks);
        let view = &mut SegmentView { file, layout, hash: &self.hash };
        while let Some(&opcode) = request.split_off_first() {
            match opcode {
                opcode::SUMMARY => read_summary(view, replies)?,
                opcode::SCAN => scratch.scan.evaluate(view, request, replies)?,
                opcode::PROBE => scratch.probe.evaluate(view, request, replies)?,
                opcode::READ_IDS => read_cells(view, &layout.ids, request, replies)?,
                opcode::READ_LOOKUPS => read_cells(view, &layout.lookups, request, replies)?,
                _ => return Err(MalformedMessage("the opcode is unknown").into()),
            }
            check_reply_length(replies.len())?;
        }
        Ok(())
    }
}

pub(crate) fn check_reply_length(length: usize) -> Result<(), MalformedMessage> {
    if length > MAX_REPLY_BYTES {
        return Err(MalformedMessage("the reply would exceed 1 GiB"));
    }
    Ok(())
}

fn read_summary(view: &mut SegmentView, reply: &mut Vec<u8>) -> Result<(), IndexError> {
    let summary = &view.layout.summary;
    write_varint(summary.len() as u32, reply);
    reply.extend_from_slice(view.file.read_bytes(summary.start, summary.len())?);
    Ok(())
}

fn read_cells(
    view: &mut SegmentView,
    array: &CellArray,
    request: &mut &[u8],
    reply: &mut Vec<u8>,
) -> Result<(), IndexError> {
    let count = take_varint(request)? as usize;
    let width = count_bits(array.cell_count);
    let indexes = take_bytes(request, get_packed_length(count, width))?;
    check_reply_length(count * array.cell_bytes)?;
    reply.reserve(count * array.cell_bytes);
    let get_offset = |index: usize| {
        let cell = read_bits(indexes, index * width as usize, width) as usize;
        array.range.start + cell * array.cell_bytes
    };
    for index in 0..count.min(PREFETCH_DISTANCE) {
        view.file.prefetch_bytes(get_offset(index), array.cell_bytes);
    }
    for index in 0..count {
        if index + PREFETCH_DISTANCE < count {
            view.file.prefetch_bytes(get_offset(index + PREFETCH_DISTANCE), array.cell_bytes);
        }
        let offset = get_offset(index);
        if offset >= array.range.end {
            return Err(MalformedMessage("a cell index is out of range").into());
        }
        reply.extend_from_slice(view.file.read_bytes(offset, array.cell_bytes)?);
    }
    Ok(())
}
