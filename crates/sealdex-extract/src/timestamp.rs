//! Parses dates as mail programs and office suites write them, also in obsolete forms.

use std::sync::LazyLock;

use mail_parser::DateTime;
use regex::Regex;

use super::event::StatedZone;

const MONTHS: &str =
    "january february march april may june july august september october november december";
const IGNORED_WORDS: &str =
    "monday tuesday wednesday thursday friday saturday sunday st nd rd at of z";
/// Hours east of UTC. Any other zone is taken for UTC, which keeps the day as written.
const ZONES: [(&str, i32); 10] = [
    ("est", -5),
    ("edt", -4),
    ("cst", -6),
    ("cdt", -5),
    ("mst", -7),
    ("mdt", -6),
    ("pst", -8),
    ("pdt", -7),
    ("cet", 1),
    ("cest", 2),
];

static TIME_OF_DAY: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x-u) (?:^|[\st,]) (?<hour>\d\d?) : (?<minute>\d\d?) (?: : (?<second>\d\d?) (?:\.\d+)? )?
        \s* (?: (?<half>[ap]) \.?m\b\.? )? \s* (?<zone>[a-z]*) [a-z\s.\x22]*
        (?: (?<sign>[+-]) (?<zone_hour>\d\d?) (?: :? (?<zone_minute>\d\d) )? \b [a-z\s]* )?";
    Regex::new(pattern).expect("the pattern is valid")
});

static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\(.*?\)|[0-9]+|[a-z[^\x00-\x7f]]+").expect("the pattern is valid")
});

#[derive(Clone, Copy)]
pub(super) struct WrittenDate {
    pub time: DateTime,
    pub zone: StatedZone,
}

/// Returns `None` if `text` is not a date, or is ambiguous like `3/4/2031`.
pub(super) fn parse_timestamp(text: &str) -> Option<WrittenDate> {
    let text = text.to_lowercase();
    let mut date =
        parse_day(&TIME_OF_DAY.replace(&text, " ")).or_else(|| parse_leading_day(&text))?;
    let as_local_time = |time| Some(WrittenDate { time, zone: StatedZone::LocalTime });
    let Some(time) = TIME_OF_DAY.captures(&text) else { return as_local_time(date) };
    let get_text = |name| time.name(name).map_or("", |group| group.as_str());
    let get_number = |name| get_text(name).parse::<u8>().unwrap_or(0);
    date.hour = match get_text("half") {
        "" => get_number("hour"),
        half => get_number("hour") % 12 + if half == "p" { 12 } else { 0 },
    };
    date.minute = get_number("minute");
    date.second = get_number("second").min(59);
    // `24:00:00` is the end of the day. With any invalid time or zone, the day is as written.
    if date.hour > 23 || date.minute > 59 {
        (date.hour, date.minute, date.second) = (23, 59, 59);
    }
    if get_number("zone_hour") > 23 || get_number("zone_minute") > 59 {
        return as_local_time(date);
    }
    let zone = ZONES.iter().find(|zone| zone.0 == get_text("zone") && get_text("sign").is_empty());
    date.tz_before_gmt = zone.map_or(get_text("sign") == "-", |zone| zone.1 < 0);
    date.tz_hour = zone.map_or(get_number("zone_hour"), |zone| zone.1.unsigned_abs() as u8);
    date.tz_minute = get_number("zone_minute");
    let zone = match (get_text("zone"), get_text("sign"), date.tz_hour, date.tz_minute) {
        ("", "", ..) => StatedZone::LocalTime,
        // RFC 5322, section 3.3, and RFC 9557, section 2: the local zone is unknown.
        ("z", "", ..) | (_, "-", 0, 0) => StatedZone::Instant,
        _ => StatedZone::Offset,
    };
    Some(WrittenDate { time: date, zone })
}

/// Reads the first date of `text`, which a program has repeated or annotated. It ends with its time,
/// or with a year directly after that.
fn parse_leading_day(text: &str) -> Option<DateTime> {
    let time = TIME_OF_DAY.find(text)?;
    let (leading, remainder) = (&text[..time.start()], text[time.end()..].trim_start());
    let year =
        remainder.split(|next: char| !next.is_ascii_digit()).next().filter(|year| year.len() == 4);
    parse_day(leading).or_else(|| parse_day(&format!("{leading} {}", year?)))
}

fn parse_day(text: &str) -> Option<DateTime> {
    let mut numbers = Vec::new();
    let mut named_month = None;
    for token in TOKEN.find_iter(text).map(|token| token.as_str()) {
        let find_word = |words: &str| words.split(' ').position(|word| word.starts_with(token));
        if let Ok(number) = token.parse::<u16>() {
            numbers.push(number);
        } else if !token.starts_with('(') && find_word(IGNORED_WORDS).is_none() {
            named_month = Some(find_word(MONTHS).filter(|_| token.len() > 2)? as u16 + 1);
        }
    }
    let (year, month, day) = match (named_month, &numbers[..]) {
        (Some(month), &[year @ (32..), day] | &[day, year]) => (year, month, day),
        (None, &[year @ (1000..), month, day, ..]) => (year, month, day),
        (None, &[month, day @ (13..), year]) => (year, month, day),
        (None, &[day, month, year]) if day > 12 || day == month || text.contains('.') => {
            (year, month, day)
        }
        _ => return None,
    };
    // RFC 5322, section 4.3.
    let year = match year {
        0..50 => year + 2000,
        50..1000 => year + 1900,
        _ => year,
    };
    let month = u8::try_from(month).ok()?;
    let day = u8::try_from(day).ok()?;
    time::Date::from_calendar_date(year.into(), month.try_into().ok()?, day).ok()?;
    Some(DateTime { year, month, day, ..DateTime::from_timestamp(0) })
}
