//! Files that are embedded in a document as OLE 1 objects.

use crate::binary::{read_counted, read_u32};
use crate::output::Output;
use crate::plain_text::decode_file;

pub(crate) const LABEL: &str = "embedded object";

/// Reads a serialized object: a version, a format, three counted names and the native data.
pub(super) fn extract_serialized_object(bytes: &[u8], output: &mut Output) {
    let offset = (0..3).try_fold(8, |offset, _| Some(offset + 4 + read_u32(bytes, offset)?));
    let native_data = offset.and_then(|offset| read_counted(bytes, offset));
    extract_native_data(native_data.unwrap_or(bytes), output);
}

/// Reads native data, which is a file either by itself or inside a Packager record.
pub(crate) fn extract_native_data(bytes: &[u8], output: &mut Output) {
    let (name, content) = parse_packager_record(bytes).unwrap_or((b"", bytes));
    output.add_file(LABEL, &decode_file(name).unwrap_or_default(), content);
}

/// The record holds a name, a source path, flags, a counted temporary path and the counted content.
fn parse_packager_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut fields = bytes.strip_prefix(&[2, 0])?.splitn(3, |&byte| byte == 0);
    let name = fields.next()?;
    let remainder = fields.nth(1)?;
    Some((name, read_counted(remainder, 8 + read_u32(remainder, 4)?)?))
}
