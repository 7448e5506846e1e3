//! The bounds of one extraction. `docs/reference/limits.md` lists the main ones.

/// Size of a file that a parser holds in memory. Plain text is streamed and has no limit.
pub(super) const MAX_FILE_BYTES: u64 = 1 << 30;
/// Decompressed size of one archive member, and size of one image.
pub(super) const MAX_MEMBER_BYTES: u64 = 256 << 20;
/// Decompressed size of all archive members, at every level.
pub(super) const MAX_DECOMPRESSED_BYTES: u64 = 4 << 30;
/// Text in one event. With the escapes of JSON, it must fit into a line of the worker's output.
pub(super) const MAX_EVENT_TEXT_BYTES: usize = 32 << 20;
/// Decompressed size of the sheets of an XLSX above which `office_oxide` refuses or may exhaust the memory.
pub(super) const MAX_WORKBOOK_BYTES: u64 = 512 << 20;
/// Levels of archives, attachments, embedded objects and MIME parts.
pub(super) const MAX_NESTING_DEPTH: usize = 32;
/// Memory of one parser or OCR process.
pub(super) const MAX_MEMORY_BYTES: u64 = 4 << 30;
/// Distinct senders, recipients and dates.
pub(super) const MAX_FIELD_VALUES: usize = 30_000;
pub(super) const MAX_FIELD_BYTES: usize = 1000;
pub(super) const MAX_WARNINGS: usize = 20;
pub(super) const MAX_WARNING_BYTES: usize = 500;
/// A smaller picture in a document or a message body is probably a logo.
pub(super) const MIN_PICTURE_PIXELS: u64 = 60_000;
/// The height of the smallest text that OCR can read.
pub(super) const MIN_LEGIBLE_SIDE_PIXELS: u32 = 8;
/// Concurrent OCR processes for one file.
pub(super) const MAX_OCR_PROCESSES: usize = 4;
/// CPU time for the OCR of one image.
pub(super) const MAX_IMAGE_OCR_TIME: std::time::Duration = std::time::Duration::from_secs(600);
/// What each image for OCR adds to the parser's timeout. It covers the search for struck text in a
/// page, or the drawing of one of its versions.
pub(super) const PARSER_TIME_PER_IMAGE: std::time::Duration = std::time::Duration::from_millis(100);
/// Members of one container, at every level.
pub(super) const MAX_CONTAINER_MEMBERS: usize = 1_000_000;
/// What each member of a container, and each chunk of one, adds to the timeout of splitting it.
pub(super) const SPLIT_TIME_PER_EVENT: std::time::Duration = std::time::Duration::from_millis(5);
/// Labels of Gmail that one message keeps.
pub(super) const MAX_MEMBER_FOLDERS: usize = 100;
/// The members of a large container may exceed [`MAX_DECOMPRESSED_BYTES`] up to this ratio.
pub(super) const MEMBER_BYTES_PER_CONTAINER_BYTE: u64 = 8;
/// The size of a container extends the timeout of splitting it at this rate.
pub(super) const MIN_SPLIT_BYTES_PER_SECOND: u64 = 4 << 20;
/// The files in one member whose fingerprints are compared.
pub(super) const MAX_FINGERPRINTED_PARTS: usize = 100_000;
/// To compare those, this many bytes are decompressed, and as many more for each byte of the member.
pub(super) const MIN_PART_BYTES: u64 = 16 << 20;
pub(super) const PART_BYTES_PER_FILE_BYTE: u64 = 100;
/// The headers that the expanded attachments of one message may inherit in all, or this many bytes for
/// each byte of the message.
pub(super) const MIN_INHERITED_BYTES: usize = 4 << 20;
pub(super) const INHERITED_BYTES_PER_MESSAGE_BYTE: usize = 16;
