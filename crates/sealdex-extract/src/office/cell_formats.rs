//! The number formats of a workbook.
//!
//! `office_oxide` writes every date as `2031-03-04`. People search for what the cell shows, so
//! numbers are also indexed in their own format, such as `March 4, 2031`.

use std::collections::HashMap;

use indexmap::IndexSet;
use pure_rust_locales::locale_match;
use ssfmt::ast::{DatePart, FormatPart};
use ssfmt::{DateSystem, FormatOptions, Locale, NumberFormat};

use sealdex_text::PART_SEPARATOR;

struct CellFormat {
    format: NumberFormat,
    locales: Vec<Locale>,
    /// Whether it displays a time or a duration, and no date.
    is_time: bool,
}

pub(super) struct CellFormats<'a> {
    get_code: Box<dyn Fn(u32) -> Option<&'a str> + 'a>,
    options: FormatOptions,
    formats: HashMap<u32, Option<CellFormat>>,
    /// Each distinct pair of the bits of a value and a style index.
    numbers: IndexSet<(u64, u32)>,
}

impl<'a> CellFormats<'a> {
    pub(super) fn new(is_1904: bool, get_code: impl Fn(u32) -> Option<&'a str> + 'a) -> Self {
        let date_system = if is_1904 { DateSystem::Date1904 } else { DateSystem::Date1900 };
        Self {
            get_code: Box::new(get_code),
            options: FormatOptions { date_system, locale: Locale::default() },
            formats: HashMap::new(),
            numbers: IndexSet::new(),
        }
    }

    fn load_format(&mut self, style: u32) -> Option<(&CellFormat, &FormatOptions)> {
        let parse = || parse_format((self.get_code)(style).unwrap_or("General"));
        Some((self.formats.entry(style).or_insert_with(parse).as_ref()?, &self.options))
    }

    /// Keeps `value` for [`Self::format_numbers`]. Returns its text if it is a time, which the
    /// library would write with a date in 1900.
    pub(super) fn read_number(&mut self, value: f64, style: u32) -> Option<String> {
        self.numbers.insert((value.to_bits(), style));
        let (format, options) = self.load_format(style)?;
        format.is_time.then(|| format.format.format(value, options))
    }

    /// Applies a format such as `"Exhibit "@`, if it adds to the words of `value`.
    pub(super) fn format_text(&mut self, value: &str, style: u32) -> Option<String> {
        let (CellFormat { format, .. }, _) =
            self.load_format(style).filter(|_| !value.is_empty())?;
        let section = format.sections().last().filter(|section| section.has_text_placeholder())?;
        let text = String::from_iter(section.parts.iter().map(|part| match part {
            FormatPart::TextPlaceholder => value,
            FormatPart::Literal(text) | FormatPart::EscapedLiteral(text) => text,
            _ => "",
        }));
        // A value that the format joins to a word is also a word of its own.
        (text.trim() != value.trim()).then(|| {
            let is_separate = text.split_once(value).is_some_and(|(prefix, suffix)| {
                !prefix.ends_with(char::is_alphanumeric)
                    && !suffix.starts_with(char::is_alphanumeric)
            });
            match is_separate {
                true => text,
                false => format!("{text} {value}"),
            }
        })
    }

    /// Formats each distinct number as a part of its own.
    pub(super) fn format_numbers(mut self) -> String {
        let mut text = String::new();
        for (bits, style) in std::mem::take(&mut self.numbers) {
            let value = f64::from_bits(bits);
            let format = self.load_format(style);
            // Excel keeps 15 significant digits, so 4349.999999999999 is 4350.
            let rounded = format!("{value:.14e}").parse().unwrap_or(value);
            if rounded != value && format.is_none_or(|(format, _)| !format.format.is_date_format())
            {
                text += &format!("{rounded}{PART_SEPARATOR}");
            }
            let Some((format, &FormatOptions { date_system, .. })) = format else { continue };
            for locale in format.locales.iter().cloned() {
                text += &format.format.format(rounded, &FormatOptions { date_system, locale });
                text.push(PART_SEPARATOR);
            }
        }
        text
    }
}

fn parse_format(code: &str) -> Option<CellFormat> {
    let is_system_date = code.starts_with("[$-F800]") || code.starts_with("[$-x-sysdate]");
    let code = if is_system_date { "dddd, mmmm d, yyyy" } else { code };
    let format = NumberFormat::parse(code).ok()?;
    let locales = find_locales(code).filter(|_| format.is_date_format());
    let has_date = format.sections().iter().flat_map(|section| &section.parts).any(|part| {
        use DatePart::{Hour, Hour2, Minute, Minute2, Second, Second2, SubSecond};
        match part {
            FormatPart::DatePart(
                Hour | Hour2 | Minute | Minute2 | Second | Second2 | SubSecond(_),
            ) => false,
            other => matches!(other, FormatPart::DatePart(_)),
        }
    });
    let is_time = format.is_date_format() && !has_date;
    Some(CellFormat {
        format,
        locales: locales.unwrap_or_else(|| vec![Locale::default()]),
        is_time,
    })
}

/// Formats that depend on the system are those of the United States.
pub(super) fn get_built_in_code(format_id: u32) -> Option<&'static str> {
    match format_id {
        5 | 6 | 42 => Some("$#,##0"),
        7 | 8 | 44 => Some("$#,##0.00"),
        14 => Some("m/d/yyyy"),
        22 => Some("m/d/yyyy h:mm"),
        41 => Some("#,##0"),
        43 => Some("#,##0.00"),
        _ => ssfmt::format_code_from_id(format_id),
    }
}

/// Returns the names of months and days for a `code` with a language, such as `[$-407]mmmm`.
/// Some languages have two sets, because they inflect a month after a day.
fn find_locales(code: &str) -> Option<Vec<Locale>> {
    let tag = code.split_once("[$-")?.1.split([']', ',']).next()?;
    let name = match u32::from_str_radix(tag, 16) {
        Ok(identifier) => <&lcid::LanguageId>::try_from(identifier & 0xffff).ok()?.name,
        Err(_) => tag.split("-x-").next()?,
    };
    let language = pure_rust_locales::Locale::try_from(name.replace('-', "_").as_str()).ok()?;
    let months = [
        Some(locale_match!(language => LC_TIME::MON)),
        locale_match!(language => LC_TIME::ALT_MON),
    ];
    let create_locale = |months: &[&'static str]| {
        Some(Locale {
            month_names_full: months.try_into().ok()?,
            month_names_short: locale_match!(language => LC_TIME::ABMON).try_into().ok()?,
            day_names_full: locale_match!(language => LC_TIME::DAY).try_into().ok()?,
            day_names_short: locale_match!(language => LC_TIME::ABDAY).try_into().ok()?,
            ..Locale::default()
        })
    };
    months.into_iter().flatten().map(create_locale).collect()
}
