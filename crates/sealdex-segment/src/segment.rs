//! Opens a segment file and dispatches requests.

use std::cell::RefCell;
use std::ops::Range;

use smallvec::SmallVec;

use crate::IndexError;
use crate::format::blocks::{
    BLOCK_BYTES, BlockReader, PAYLOAD_BYTES, PagePrefetcher, skip_repeated_pages, verify_blocks,
};
use crate::format::cipher::PublicHash;
use crate::format::layout::{HEADER_BYTES, Header, Layout};
use crate::format::text_blocks::{FILE_BLOCK_BYTES, FORMAT_8_BLOCK_BYTES, check_text_block};
use crate::format::wire::{MAX_READ_BYTES, MalformedMessage, write_varint};
use crate::probe::ProbeEvaluator;
use crate::request::Request;
use crate::scan::ScanEvaluator;
use crate::view::{SegmentView, check_reply_length};

/// The number of requests that are evaluated in lockstep, so that their cache misses overlap.
const BATCH_REQUESTS: usize = 64;

/// An immutable encrypted index over `B`, typically a memory-mapped file.
pub struct Segment<B> {
    bytes: B,
    header: Header,
    layout: Layout,
    hash: PublicHash,
}

/// Buffers that a thread reuses, so that a request allocates nothing.
#[derive(Default)]
struct Scratch {
    blocks: Vec<u8>,
    evaluators: Evaluators,
}

#[derive(Default)]
struct Evaluators {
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
        if layout.get_file_length() != file.len() {
            return Err(IndexError::Corrupt {
                reason: "the file length does not match the header",
            });
        }
        Ok(Self { bytes, header, layout, hash: PublicHash::new(&header.segment_id) })
    }

    /// Returns the header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Returns the bytes that the segment was opened from.
    pub fn get_ref(&self) -> &B {
        &self.bytes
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
        self.evaluate_paged(requests, replies, None)
    }

    /// Like [`Self::evaluate`], for a file that may not be in memory. With a `page_prefetcher`, the
    /// disk reads of a batch overlap as its cache misses do.
    pub fn evaluate_paged(
        &self,
        requests: &[u8],
        replies: &mut Vec<u8>,
        page_prefetcher: Option<PagePrefetcher>,
    ) -> Result<(), IndexError> {
        let initial_length = replies.len();
        SCRATCH
            .with_borrow_mut(|scratch| {
                self.dispatch_requests(requests, replies, page_prefetcher, scratch)
            })
            .inspect_err(|_| replies.truncate(initial_length))
    }

    /// Checks every block of the file against its checksum.
    pub fn verify(&self) -> Result<(), IndexError> {
        verify_range(&self.layout, 0, self.as_bytes())
    }

    fn dispatch_requests<'a>(
        &'a self,
        mut requests: &'a [u8],
        replies: &mut Vec<u8>,
        page_prefetcher: Option<PagePrefetcher>,
        scratch: &mut Scratch,
    ) -> Result<(), IndexError> {
        let page_prefetcher = page_prefetcher.map(skip_repeated_pages);
        let file = BlockReader::new(self.as_bytes(), &mut scratch.blocks)
            .with_page_prefetcher(page_prefetcher.as_ref().map(|prefetcher| prefetcher as _));
        let view = &mut SegmentView { file, layout: &self.layout, hash: &self.hash };
        let text = &self.as_bytes()[self.layout.text_blocks.clone()];
        let mut batch = SmallVec::<[Request; BATCH_REQUESTS]>::new();
        while !requests.is_empty() {
            batch.push(Request::parse(&mut requests)?);
            if batch.len() == BATCH_REQUESTS || requests.is_empty() {
                evaluate_batch(view, text, &batch, &mut scratch.evaluators, replies)?;
                batch.clear();
            }
        }
        Ok(())
    }
}

/// Checks the blocks in `bytes`, which are at `file_offset` of a file with `layout`. Both ends must be
/// multiples of 512, or the end of the file.
pub fn verify_range(layout: &Layout, file_offset: usize, bytes: &[u8]) -> Result<(), IndexError> {
    let text_start = layout.text_blocks.start;
    let (blocks, text) = bytes.split_at(text_start.saturating_sub(file_offset).min(bytes.len()));
    verify_blocks(blocks, file_offset / BLOCK_BYTES)?;
    let indexes = file_offset.saturating_sub(text_start) / FILE_BLOCK_BYTES..;
    let mut text_blocks = text.as_chunks().0.iter().zip(indexes);
    text_blocks.try_for_each(|(block, index)| check_text_block(block, index).map(drop))
}

fn evaluate_batch(
    view: &mut SegmentView,
    text: &[u8],
    requests: &[Request],
    Evaluators { scan, probe }: &mut Evaluators,
    replies: &mut Vec<u8>,
) -> Result<(), IndexError> {
    let mut scans = SmallVec::<[_; BATCH_REQUESTS]>::new();
    let mut probes = SmallVec::<[_; BATCH_REQUESTS]>::new();
    for request in requests {
        match request {
            Request::Scan(request) => scans.push(request),
            Request::Probe(request) => probes.push(request),
            Request::Read(_) | Request::ReadText(_) => {
                let range = locate_read(view.layout, request)?;
                view.file.prefetch_range(range.start, range.len());
            }
            Request::Summary => {}
        }
    }
    if !scans.is_empty() {
        scan.find_survivors(view, &scans)?;
    }
    if !probes.is_empty() {
        probe.read_buckets(view, &probes)?;
    }
    let mut scan_index = 0;
    for request in requests {
        match request {
            Request::Scan(_) => {
                scan.write_reply(view, scan_index, replies)?;
                scan_index += 1;
            }
            Request::Probe(request) => probe.write_reply(request, replies),
            Request::ReadText(indexes) if !text.is_empty() => {
                for index in indexes.clone() {
                    replies.extend_from_slice(check_text_block(&text.as_chunks().0[index], index)?);
                }
            }
            Request::Read(_) | Request::ReadText(_) => {
                let range = locate_read(view.layout, request)?;
                replies.extend_from_slice(view.file.read_bytes(range.start, range.len())?);
            }
            Request::Summary => read_summary(view, replies)?,
        }
        check_reply_length(replies.len())?;
    }
    Ok(())
}

/// Returns the payload that the read `request` covers, if all of the file were payload.
fn locate_read(layout: &Layout, request: &Request) -> Result<Range<usize>, MalformedMessage> {
    let convert_offset = |file_offset: usize| file_offset / BLOCK_BYTES * PAYLOAD_BYTES;
    let (region, range, unit_bytes) = match request {
        Request::ReadText(indexes) if layout.text_blocks.is_empty() => {
            (layout.format_8_text_blocks.clone(), indexes, FORMAT_8_BLOCK_BYTES)
        }
        Request::ReadText(indexes) => {
            let Range { start, end } = layout.text_blocks;
            (convert_offset(start)..convert_offset(end), indexes, convert_offset(FILE_BLOCK_BYTES))
        }
        Request::Read(range) => (layout.attachment.clone(), range, 1),
        _ => unreachable!("the request is a read"),
    };
    if range.end * unit_bytes > region.len() || range.len() * unit_bytes > MAX_READ_BYTES {
        return Err(MalformedMessage("a read exceeds its region or 16 MiB"));
    }
    Ok(region.start + range.start * unit_bytes..region.start + range.end * unit_bytes)
}

fn read_summary(view: &mut SegmentView, reply: &mut Vec<u8>) -> Result<(), IndexError> {
    let summary = &view.layout.summary;
    write_varint(summary.len() as u32, reply);
    reply.extend_from_slice(view.file.read_bytes(summary.start, summary.len())?);
    Ok(())
}
