//! The members of ZIP and gzip archives.

use std::io::{Cursor, Read, Seek};

use flate2::read::MultiGzDecoder;
use zip::ZipArchive;

use super::error::{ExtractError, Result};
use super::format::Format;
use super::limits::MAX_MEMBER_BYTES;
use super::office::package::{self, Archive, open_member};
use super::output::{Output, format_label};
use super::plain_text::decode_file;
use super::zip_directory::{self, LOCAL_SIGNATURE};
use sealdex_text::limits::MAX_TEXT_BYTES;

/// The bytes that are decompressed, and the levels that are opened, to order an archive's members.
const MAX_MEASURED_BYTES: u64 = 1 << 30;
const MAX_MEASURED_DEPTH: usize = 3;

pub(super) fn extract_zip(bytes: &[u8], output: &mut Output) -> Result {
    let archives = zip_directory::split_archives(bytes);
    if archives.len() == 1 {
        return extract_archive(bytes, output);
    }
    for (index, archive) in archives.into_iter().enumerate() {
        output.begin_member();
        output.read_nested(&format!("archive {}", index + 1), |output| {
            extract_archive(archive, output)
        });
    }
    Ok(())
}

fn open_archive(bytes: &[u8]) -> Result<Archive<'_>> {
    ZipArchive::new(Cursor::new(bytes)).map_err(|error| {
        let is_docx = memchr::memmem::find(bytes, b"word/").is_some();
        ExtractError::damaged(if is_docx { "DOCX" } else { "ZIP" }, error)
    })
}

fn extract_archive(bytes: &[u8], output: &mut Output) -> Result {
    let mut archive = open_archive(bytes)?;
    let names = list_members(&mut archive, output)?;
    let start = archive.central_directory_start();
    let omitted_entries =
        zip_directory::find_omitted_entries(&bytes[start as usize..], start, &archive.metadata());
    let member_range = archive.offset() as usize..archive.central_directory_start() as usize;
    let has_unlisted_members = member_range.start > 0 && bytes.starts_with(LOCAL_SIGNATURE);
    if has_unlisted_members {
        output.add_warning(ExtractError::damaged("ZIP", "its directory omits the first members"));
    }
    if let Some(format) = package::detect_format(&mut archive, &names) {
        if !omitted_entries.is_empty() {
            output.add_warning("of several parts with one name, only the last was read");
        }
        return package::extract_text(bytes, archive, &names, format, output);
    }
    if !omitted_entries.is_empty() {
        let mut copy = bytes[member_range.clone()].to_vec();
        for entry in omitted_entries {
            copy.truncate(member_range.len());
            copy.extend(zip_directory::build_directory(entry, member_range.len() as u64));
            let result = open_archive(&copy).and_then(|mut single| {
                let names = list_members(&mut single, output)?;
                extract_members(single, &names, output);
                Ok(())
            });
            if let Err(error) = result {
                output.begin_member();
                output.add_warning(error);
            }
        }
    }
    extract_members(archive, &names, output);
    if has_unlisted_members {
        output.add_unread_members();
    }
    Ok(())
}

fn extract_members(mut archive: Archive, names: &[String], output: &mut Output) {
    let mut members =
        Vec::from_iter(names.iter().enumerate().filter(|(_, name)| is_user_file(name)));
    // A large member comes last, because it can exhaust the file's limits on words and phrases.
    let mut budget_bytes = MAX_MEASURED_BYTES;
    members.sort_by_cached_key(|&(index, _)| {
        let size = measure_member(&mut archive, index, MAX_MEASURED_DEPTH, &mut budget_bytes);
        (size > MAX_TEXT_BYTES as u64).then_some(size)
    });
    for (index, name) in members {
        output.begin_member();
        output.add_part(name);
        output.read_nested(&format_label("member", name), |output| {
            extract_member(open_member(&mut archive, index)?, name, output)
        });
    }
}

/// Returns the size of a member, after the decompression of the archives in it.
fn measure_member(
    archive: &mut Archive,
    index: usize,
    depth: usize,
    budget_bytes: &mut u64,
) -> u64 {
    let size = archive.by_index_raw(index).map_or(0, |member| member.size());
    let member = open_member(archive, index).ok().filter(|_| size <= MAX_TEXT_BYTES as u64);
    member.map_or(0, |member| measure_archive(member, depth, budget_bytes)).max(size)
}

/// Returns the decompressed size of a ZIP or gzip file, and 0 for any other.
fn measure_archive(mut input: impl Read, depth: usize, budget_bytes: &mut u64) -> u64 {
    let mut read_bytes = |input: &mut dyn Read, limit: u64, bytes: &mut Vec<u8>| {
        // Damage is reported when the member is parsed.
        let start = bytes.len();
        _ = input.take(limit.min(*budget_bytes)).read_to_end(bytes);
        *budget_bytes -= (bytes.len() - start) as u64;
    };
    let mut bytes = Vec::new();
    read_bytes(&mut input, LOCAL_SIGNATURE.len() as u64, &mut bytes);
    let is_gzip = bytes.starts_with(&[0x1f, 0x8b]);
    if depth == 0 || !is_gzip && !bytes.starts_with(LOCAL_SIGNATURE) {
        return 0;
    }
    read_bytes(&mut input, MAX_TEXT_BYTES as u64, &mut bytes);
    if is_gzip {
        let mut content = Vec::new();
        read_bytes(&mut MultiGzDecoder::new(&*bytes), MAX_MEMBER_BYTES + 1, &mut content);
        return measure_archive(&*content, depth - 1, budget_bytes).max(content.len() as u64);
    }
    let Ok(mut archive) = open_archive(&bytes) else { return 0 };
    (0..archive.len())
        .map(|index| measure_member(&mut archive, index, depth - 1, budget_bytes))
        .fold(0, u64::saturating_add)
}

pub(super) fn extract_gzip(bytes: &[u8], output: &mut Output) -> Result {
    let decoder = MultiGzDecoder::new(bytes);
    let name =
        decode_file(decoder.header().and_then(|header| header.filename()).unwrap_or_default())?;
    output.read_nested("", |output| extract_member(decoder, &name, output));
    Ok(())
}

fn extract_member(decompressor: impl Read, name: &str, output: &mut Output) -> Result {
    let mut bytes = Vec::new();
    let decompression = output.decompress_member(decompressor, &mut bytes);
    // The bytes before a size limit or damage are parsed too.
    let result = decompression.and(output.parse_member(name, &bytes));
    if result.is_err()
        && matches!(
            Format::detect(&bytes, name),
            Format::Mbox | Format::Pst | Format::Zip | Format::Gzip
        )
    {
        output.add_unread_members();
    }
    result
}

/// Also returns the names that are not UTF-8, as lines.
pub(super) fn list_member_names(
    archive: &mut ZipArchive<impl Read + Seek>,
) -> Result<(Vec<String>, Vec<u8>)> {
    let mut names = Vec::new();
    let mut legacy_names = Vec::new();
    for index in 0..archive.len() {
        let member =
            archive.by_index_data(index).map_err(|error| ExtractError::damaged("ZIP", error))?;
        // Many programs write UTF-8 without setting its flag.
        names.push(str::from_utf8(member.name_raw()).map(str::to_owned).unwrap_or_else(|_| {
            legacy_names.extend([member.name_raw(), b"\n"].concat());
            member.name().unwrap_or_default().into_owned()
        }));
    }
    Ok((names, legacy_names))
}

fn list_members(archive: &mut Archive, output: &mut Output) -> Result<Vec<String>> {
    let (names, legacy_names) = list_member_names(archive)?;
    if !legacy_names.is_empty() {
        output.add_text_with_alternatives("", &[&decode_file(&legacy_names)?]);
        output
            .add_warning("the names of members are in an undeclared code page, and may be misread");
    }
    Ok(names)
}

/// Excludes directories and the metadata that file managers add.
pub(super) fn is_user_file(name: &str) -> bool {
    let base_name = name.rsplit('/').next().unwrap_or_default();
    let is_resource_fork = name.starts_with("__MACOSX/") && base_name.starts_with("._");
    !is_resource_fork && !["", ".DS_Store", "Thumbs.db"].contains(&base_name)
}
