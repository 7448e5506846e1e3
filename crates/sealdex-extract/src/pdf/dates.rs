//! The creation date of a PDF. hayro reads only the standard form, and guesses invalid fields.

use std::sync::LazyLock;

use hayro_interpret::hayro_syntax::Pdf;
use hayro_interpret::hayro_syntax::object::{self, Dict, ObjectIdentifier, Stream};
use memchr::memmem;
use regex::{Regex, bytes};

use super::objects::decode_string;
use crate::output::Output;
use crate::timestamp::parse_timestamp;

static INFO_REFERENCE: LazyLock<bytes::Regex> = LazyLock::new(|| {
    bytes::Regex::new(r"(?-u)^/Info\s+(\d+)\s+(\d+)\s+R").expect("the pattern is valid")
});

/// ISO 32000, section 7.9.4. Old versions of Distiller wrote the year 2000 as 19100.
static STANDARD_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x) ^ (?<year>191[0-9]{2}|[0-9]{4}) (?: $ | (?<month>[0-9]{2}) (?: $ | (?<day>[0-9]{2})
        [T\s]? (?<hour>[0-9]{2})? :? (?<minute>[0-9]{2})? :? (?<second>[0-9]{2})? (?:\.[0-9]+)? \s*
        (?: (?<sign>[+-]) (?<zone_hour>[0-9]{1,2}) [':]? (?<zone_minute>[0-9]{2})? | $ | [^0-9] ) ) )";
    Regex::new(pattern).expect("the pattern is valid")
});

static XMP_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"[<\s]\w+:CreateDate(?:\s*=\s*["']|(?:\s[^<>]*)?>)([^<"']*)"#;
    Regex::new(pattern).expect("the pattern is valid")
});

/// Adds the date of the information dictionary, or else that of the XMP metadata, or a warning.
pub(super) fn add_creation_date(pdf: &Pdf, file: &[u8], output: &mut Output) {
    let dates = [read_info_date(pdf, file), read_xmp_date(pdf)];
    let dates = Vec::from_iter(dates.iter().flatten().map(|text| normalize_date(text)));
    let is_valid = |text: &&String| parse_timestamp(text).is_some_and(|date| date.time.is_valid());
    if let Some(text) = dates.iter().find(is_valid).or(dates.first()) {
        output.add_written_date(text);
    }
}

/// hayro does not expose the trailer, which is never compressed or encrypted.
fn read_info_date(pdf: &Pdf, file: &[u8]) -> Option<String> {
    let read_date = |offset: usize| {
        let (_, numbers) = INFO_REFERENCE.captures(&file[offset..])?.extract();
        let [number, generation] = numbers.map(String::from_utf8_lossy);
        let id = ObjectIdentifier::new(number.parse().ok()?, generation.parse().ok()?);
        let info = pdf.xref().get::<Dict>(id)?;
        // An attached PDF has a trailer too, whose reference may be that of an annotation here.
        let date =
            info.get::<object::String>("CreationDate").filter(|_| !info.contains_key("Rect"));
        Some(decode_string(date?.as_bytes()))
    };
    memmem::rfind_iter(file, b"/Info").find_map(read_date).or_else(|| {
        let date = pdf.metadata().creation_date?;
        let object::DateTime { year, month, day, hour, minute, second, .. } = date;
        let zone = format!("{:+03}{:02}", date.utc_offset_hour, date.utc_offset_minute);
        Some(format!("{year}-{month}-{day} {hour}:{minute}:{second} {zone}"))
    })
}

fn read_xmp_date(pdf: &Pdf) -> Option<String> {
    let stream = pdf.xref().get::<Dict>(pdf.xref().root_id())?.get::<Stream>("Metadata")?;
    let metadata = stream.decoded().ok()?;
    Some(XMP_DATE.captures(&String::from_utf8_lossy(&metadata))?[1].to_owned())
}

/// Rewrites the standard form, with or without its prefix, for [`parse_timestamp`].
fn normalize_date(text: &str) -> String {
    let text = text.trim_matches([' ', '\0', '\r', '\n', '\t']).trim_start_matches("D:").trim();
    let Some(fields) = STANDARD_DATE.captures(text) else { return text.to_owned() };
    let get_field = |name, default| fields.name(name).map_or(default, |field| field.as_str());
    let year = match fields["year"].split_at(3) {
        ("191", last_digits) if last_digits.len() == 2 => format!("20{last_digits}"),
        // Some programs write zeros for no date.
        ("000", "0") => return String::new(),
        _ => fields["year"].to_owned(),
    };
    let [month, day] = ["month", "day"].map(|name| get_field(name, "01"));
    let [hour, minute, second, zone_hour, zone_minute] =
        ["hour", "minute", "second", "zone_hour", "zone_minute"].map(|name| get_field(name, "00"));
    let zone = match get_field("sign", "") {
        "" if fields[0].ends_with('Z') => "Z".to_owned(),
        "" => String::new(),
        sign => format!("{sign}{zone_hour}:{zone_minute}"),
    };
    format!("{year}-{month}-{day} {hour}:{minute}:{second} {zone}").trim_end().to_owned()
}
