//! Decodes plain text in constant memory.

use std::borrow::Cow;
use std::io::{self, BufRead, BufReader, Read};

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{
    Encoding, ISO_8859_2, KOI8_R, MACINTOSH, UTF_16BE, UTF_16LE, WINDOWS_1250, WINDOWS_1251,
    WINDOWS_1252, WINDOWS_1253, WINDOWS_1254, WINDOWS_1255, WINDOWS_1256, WINDOWS_1257,
};
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::charset::{Charset, parse_charset};
use super::office::code_page::decode_code_page;
use sealdex_text::PART_SEPARATOR;

const CHUNK_BYTES: u64 = 1 << 20;
const DETECTION_BYTES: usize = 16 << 10;
/// Fewer non-ASCII characters in a truncated line can be a legacy encoding that resembles UTF-8.
const MIN_UTF8_CHARACTERS: usize = 16;
/// By how many the invalid bytes of damaged UTF-8 can exceed its non-ASCII characters.
const MAX_STRAY_BYTES: usize = 32;
/// The top-level domains that make the detector favor Windows-1250, -1254, -1257, or no encoding.
const ALTERNATIVE_DOMAINS: [Option<&[u8]>; 4] = [Some(b"cz"), Some(b"tr"), Some(b"lt"), None];
/// The usual encodings of Cyrillic, Greek, Hebrew and Arabic.
const OTHER_SCRIPT_ENCODINGS: [&Encoding; 5] =
    [WINDOWS_1251, KOI8_R, WINDOWS_1253, WINDOWS_1255, WINDOWS_1256];
/// With fewer non-ASCII bytes, the detector's statistics do not rule an encoding out.
const MIN_DECISIVE_BYTES: usize = 200;
/// The same for the choice between scripts.
const MIN_DECISIVE_SCRIPT_BYTES: usize = 32;

/// Passes the text of `input` to `consume` in chunks that split no word, each with its bytes.
pub(super) fn decode_stream(
    input: impl Read,
    mut consume: impl FnMut(&str, &[u8]),
) -> io::Result<()> {
    let mut reader = transcode_utf16(input)?;
    let mut chunk = Vec::new();
    while reader.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk)? as u64 == CHUNK_BYTES {
        // The last word may continue in the next chunk, so it stays in the buffer.
        let end = (chunk.iter().rposition(u8::is_ascii_whitespace))
            .or_else(|| {
                chunk
                    .iter()
                    .rposition(|byte| byte.is_ascii_punctuation() && !b"\\&#".contains(byte))
            })
            .map(|index| index + 1)
            .or_else(|| decode_utf8(&chunk).map(str::len))
            .unwrap_or(chunk.len());
        consume(&decode_chunk(&chunk[..end]), &chunk[..end]);
        chunk.drain(..end);
    }
    consume(&decode_chunk(&chunk), &chunk);
    Ok(())
}

/// Decodes a file that is already in memory.
pub(super) fn decode_file(bytes: &[u8]) -> io::Result<String> {
    let mut transcoded = Vec::new();
    transcode_utf16(bytes)?.read_to_end(&mut transcoded)?;
    Ok(decode_chunk(&transcoded).into_owned())
}

/// Decodes `bytes` in the declared `charset`, unless they contradict the declaration.
pub(super) fn decode_labeled(bytes: &[u8], charset: Option<&str>) -> io::Result<String> {
    let is_utf8 = !bytes.is_ascii() && str::from_utf8(bytes).is_ok();
    match parse_charset(charset) {
        _ if is_utf8 => decode_file(bytes),
        Charset::Web(encoding) => Ok(encoding.decode(bytes).0.into_owned()),
        Charset::Mail(decode) => Ok(decode(bytes)),
        Charset::CodePage(number) => Ok(decode_code_page(bytes, number).unwrap_or_default()),
        Charset::Detected | Charset::Unsupported => decode_file(bytes),
    }
}

/// Whether `text`, the result of [`decode_labeled`], may lack words of `bytes`.
pub(super) fn is_misdecoded(bytes: &[u8], charset: Option<&str>, text: &str) -> bool {
    let is_utf8 = str::from_utf8(bytes).is_ok();
    match parse_charset(charset) {
        _ if is_utf8 && !bytes.is_ascii() => false,
        Charset::Detected => false,
        // ISO 2022 and HZ encode all text as ASCII, after a shift sequence.
        Charset::Unsupported => !is_utf8 || text.contains(['\x0e', '\x1b']) || text.contains("~{"),
        _ => text.contains(char::REPLACEMENT_CHARACTER),
    }
}

/// Whether [`decode_labeled`] has to guess the encoding of `bytes`.
pub(super) fn is_guessed(bytes: &[u8], charset: Option<&str>) -> bool {
    let mut transcoded = Vec::new();
    str::from_utf8(bytes).is_err()
        && matches!(parse_charset(charset), Charset::Detected)
        && transcode_utf16(bytes).and_then(|mut input| input.read_to_end(&mut transcoded)).is_ok()
        && str::from_utf8(&transcoded).is_err()
        && !is_truncated_utf8(&transcoded)
}

pub(super) fn decode_utf16(bytes: &[u8]) -> String {
    UTF_16LE.decode_without_bom_handling(bytes).0.into_owned()
}

/// Converts UTF-16 to UTF-8 and drops a byte order mark. Other bytes pass unchanged.
pub(super) fn transcode_utf16(input: impl Read) -> io::Result<impl Read> {
    let mut input = BufReader::new(input);
    let unmarked_encoding = match input.fill_buf()? {
        [1..=255, 0, 1..=255, 0, ..] => Some(UTF_16LE),
        [0, 1..=255, 0, 1..=255, ..] => Some(UTF_16BE),
        _ => None,
    };
    let mut builder = DecodeReaderBytesBuilder::new();
    Ok(builder.encoding(unmarked_encoding).utf8_passthru(true).strip_bom(true).build(input))
}

/// Decodes lines as UTF-8 where they are valid, and otherwise in the detected legacy encoding.
fn decode_chunk(bytes: &[u8]) -> Cow<'_, str> {
    if let Ok(text) = str::from_utf8(bytes) {
        return Cow::Borrowed(text);
    }
    if let Some(text) = decode_truncated_utf8(bytes).filter(|text| is_split_character(text, bytes))
    {
        return Cow::Borrowed(text);
    }
    Cow::Owned(decode_lines(bytes, guess_encoding(&create_detector(bytes))))
}

/// Whether the bytes after their prefix `text` are no letter of a legacy encoding. Markup does not
/// end in a letter, and a word in lower case does not end in a capital such as `Ã`.
fn is_split_character(text: &str, bytes: &[u8]) -> bool {
    text.starts_with('<') && text.contains("</")
        || text.starts_with("<?xml")
        || text.ends_with(|character: char| character.is_ascii_lowercase())
            && matches!(bytes[text.len()..], [0xc2..=0xde])
}

/// Whether `bytes` may be UTF-8 that ends inside a character, unlike `café` in Windows-1252.
pub(super) fn is_truncated_utf8(bytes: &[u8]) -> bool {
    decode_truncated_utf8(bytes).is_some_and(|text| {
        let is_legacy_word = text.is_ascii()
            && matches!(
                bytes[text.len().saturating_sub(1)..],
                [b'a'..=b'z', 0xdf..=0xff] | [b'A'..=b'Z', 0xc4..=0xff]
            );
        !is_legacy_word
    })
}

fn guess_encoding(detector: &EncodingDetector) -> &'static Encoding {
    // A Western domain resolves ties in favor of Windows-1252: see journal/decisions/files/file-extraction.md.
    detector.guess(Some(b"fr"), Utf8Detection::Deny)
}

/// Returns other decodings of `bytes`, if the encoding of `text` is a guess. The detector cannot
/// tell Windows-1250, -1254 and -1257 from Windows-1252 reliably.
pub(super) fn decode_alternative(bytes: &[u8], text: &str) -> Option<String> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    if str::from_utf8(bytes).is_ok() || decode_chunk(bytes) != text {
        return None;
    }
    if decode_truncated_utf8(bytes).is_some_and(|prefix| is_split_character(prefix, bytes)) {
        return None;
    }
    let detector = create_detector(bytes);
    let guesses = ALTERNATIVE_DOMAINS.map(|domain| detector.guess(domain, Utf8Detection::Deny));
    let mut encodings = indexmap::IndexSet::from(guesses);
    if encodings.contains(WINDOWS_1252) || encodings.contains(ISO_8859_2) {
        encodings.insert(WINDOWS_1250);
    }
    let sample = select_legacy_lines(bytes);
    let legacy_count = sample.iter().filter(|byte| !byte.is_ascii()).count();
    if legacy_count < MIN_DECISIVE_BYTES {
        let is_latin = |pair: &[u8]| pair.iter().any(u8::is_ascii_alphabetic) && !pair.is_ascii();
        if sample.windows(2).any(is_latin) || encodings.contains(WINDOWS_1252) {
            encodings.extend([WINDOWS_1250, WINDOWS_1254, WINDOWS_1257]);
        }
        if legacy_count < MIN_DECISIVE_SCRIPT_BYTES
            && sample.windows(3).any(|run| run.iter().all(|&byte| byte > 0xa0))
        {
            encodings.extend(OTHER_SCRIPT_ENCODINGS);
        }
    }
    // The detector knows neither the code pages of DOS nor that of classic Mac OS.
    let is_latin =
        sample.iter().filter(|byte| byte.is_ascii_alphabetic()).count() > 2 * legacy_count;
    let has_dos_letter = is_latin && sample.windows(3).any(is_dos_letter);
    encodings.extend(has_dos_letter.then_some(MACINTOSH));
    let dos_reading = has_dos_letter.then(|| decode_code_page(&sample, 850)).flatten();
    let readings = encodings.into_iter().map(|encoding| decode_lines(bytes, encoding));
    readings
        .chain(dos_reading)
        .chain(decode_damaged_utf8(bytes, guess_encoding(&detector)))
        .filter(|reading| reading != text)
        .reduce(|first, second| format!("{first}{PART_SEPARATOR}{second}"))
}

/// Whether the middle byte is a letter in DOS or Mac OS, where Windows-1252 has a rare character.
fn is_dos_letter(bytes: &[u8]) -> bool {
    let [before, after] = [bytes[0], bytes[2]].map(|byte| byte.is_ascii_alphabetic());
    match bytes[1] {
        // The euro sign, an ellipsis, an apostrophe, a bullet, dashes and a no-break space.
        0x80 | 0x85 | 0x92 | 0x95..=0x97 | 0xa0 => false,
        // Quotation marks, the trade mark sign and currency signs.
        0x91 | 0x93 | 0x94 | 0x99 | 0xa1..=0xa5 => before && after,
        0x81..=0x9f | 0xa7 => before || after,
        _ => false,
    }
}

/// Returns the text that may be UTF-8 which is truncated, or has stray bytes of another encoding.
/// Most text in an Asian or Cyrillic `encoding` has some byte pairs that are valid UTF-8 by chance.
fn decode_damaged_utf8(bytes: &[u8], encoding: &'static Encoding) -> Option<String> {
    let legacy_lines = select_legacy_lines(bytes);
    let (valid_count, invalid_count) = count_utf8_characters(&legacy_lines);
    if valid_count == 0 {
        return None;
    }
    if invalid_count <= count_utf8_characters(bytes).0 + MAX_STRAY_BYTES {
        return Some(decode_mixed_utf8(bytes));
    }
    // A short word of a multi-byte encoding is often valid as a whole, so there the line decides.
    let is_separator =
        |byte: &u8| encoding.is_single_byte() && byte.is_ascii() && !byte.is_ascii_alphanumeric();
    let has_utf8_word = |line: &&[u8]| {
        let mut counts = line.split(is_separator).map(count_utf8_characters);
        counts.any(|(valid_count, invalid_count)| valid_count >= invalid_count.max(1))
    };
    let lines = legacy_lines.split_inclusive(|&byte| byte == b'\n').filter(has_utf8_word);
    let lines = Vec::from_iter(lines.map(decode_mixed_utf8));
    (!lines.is_empty()).then(|| lines.join(&PART_SEPARATOR.to_string()))
}

/// Returns the lines of `bytes` that are not valid UTF-8.
pub(super) fn select_legacy_lines(bytes: &[u8]) -> Vec<u8> {
    let lines = bytes.split_inclusive(|&byte| byte == b'\n');
    lines.filter(|line| decode_utf8(line).is_none()).flatten().copied().collect()
}

/// Returns `line` without a truncated last character, unless it may be in a legacy encoding.
fn decode_utf8(line: &[u8]) -> Option<&str> {
    let is_unambiguous = |text: &&str| {
        text.chars().filter(|character| !character.is_ascii()).count() >= MIN_UTF8_CHARACTERS
    };
    str::from_utf8(line).ok().or_else(|| decode_truncated_utf8(line).filter(is_unambiguous))
}

/// If `line` is UTF-8 that ends inside a character, returns the text before that character.
fn decode_truncated_utf8(line: &[u8]) -> Option<&str> {
    let error = str::from_utf8(line).err().filter(|error| error.error_len().is_none())?;
    str::from_utf8(&line[..error.valid_up_to()]).ok()
}

/// Returns the numbers of valid non-ASCII characters and of invalid bytes.
fn count_utf8_characters(bytes: &[u8]) -> (usize, usize) {
    bytes.utf8_chunks().fold((0, 0), |(valid_count, invalid_count), chunk| {
        let characters = chunk.valid().chars().filter(|character| !character.is_ascii());
        (valid_count + characters.count(), invalid_count + chunk.invalid().len())
    })
}

fn is_mostly_utf8(line: &[u8]) -> bool {
    let (valid_count, invalid_count) = count_utf8_characters(line);
    valid_count >= MIN_UTF8_CHARACTERS.max(8 * invalid_count)
}

/// Decodes UTF-8, and invalid bytes as Windows-1252, or as a space if they may be half a character.
fn decode_mixed_utf8(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        text.push_str(chunk.valid());
        match chunk.invalid() {
            [0xc2..=0xdf] | [_, _, ..] => text.push(' '),
            invalid => text.push_str(&WINDOWS_1252.decode_without_bom_handling(invalid).0),
        }
    }
    text
}

fn create_detector(bytes: &[u8]) -> EncodingDetector {
    let mut sample = select_legacy_lines(bytes);
    sample.truncate(DETECTION_BYTES);
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    detector.feed(&sample, false);
    detector
}

fn decode_lines(bytes: &[u8], encoding: &'static Encoding) -> String {
    let decode_line = |line| match decode_utf8(line) {
        Some(text) => Cow::Borrowed(text),
        None if is_mostly_utf8(line) => Cow::Owned(decode_mixed_utf8(line)),
        None => encoding.decode_without_bom_handling(line).0,
    };
    bytes.split_inclusive(|&byte| byte == b'\n').map(decode_line).collect()
}

/// Undoes what an editor does to a line-based format: a byte order mark, UTF-16, bare CR line ends.
pub(super) fn normalize_lines(bytes: &[u8]) -> io::Result<Cow<'_, [u8]>> {
    let mut bytes = Cow::Borrowed(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes));
    if matches!(*bytes, [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [0, ..] | [_, 0, ..]) {
        bytes = decode_file(&bytes)?.into_bytes().into();
    }
    if !bytes.contains(&b'\n') {
        bytes = bytes.iter().map(|&byte| if byte == b'\r' { b'\n' } else { byte }).collect();
    }
    Ok(bytes)
}
