//! The labels of a text: its client, matter, custodian, type, year and date.

use std::fmt;
use std::ops::Range;

use super::random::KeyedRng;

const CLIENT_COUNT: usize = 20_000;
const CUSTODIAN_COUNT: usize = 20_000;
const LAST_YEAR: u32 = 2025;
const YEAR_COUNT: usize = 25;
/// The documents of a matter in size class `c` lie in a window of `2^(c + WINDOW_BITS)` numbers.
const WINDOW_BITS: usize = 11;
/// Each class has an equal share of the documents, so matters have 20 to 300,000 of them.
const SIZE_CLASS_COUNT: usize = 13;
const MATTERS_PER_WINDOW: usize = 4;

/// The name, the share in percent and the median length in words of each type.
const TYPES: [(&str, usize, f64); 9] = [
    ("email", 44, 400.0),
    ("letter", 16, 620.0),
    ("memo", 12, 950.0),
    ("note", 8, 300.0),
    ("pleading", 7, 1500.0),
    ("contract", 6, 2700.0),
    ("invoice", 4, 340.0),
    ("opinion", 2, 2500.0),
    ("transcript", 1, 4000.0),
];

/// The name of a label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[expect(missing_docs)]
pub enum Field {
    Client,
    Matter,
    Custodian,
    Type,
    Year,
    Date,
}

/// A label, such as `matter:17`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Label {
    /// The part before the colon.
    pub field: Field,
    value: u32,
}

/// One label for each [`Field`], in that order.
pub type Labels = [Label; 6];

/// Samples the matter of document `number`. Matters open and close as the numbers grow.
pub(super) fn sample_matter(number: u32, rng: &mut KeyedRng) -> u32 {
    let size_class = rng.sample_below(SIZE_CLASS_COUNT);
    let window = number as usize >> (size_class + WINDOW_BITS);
    let slot = rng.sample_bounded_rank(2.0, MATTERS_PER_WINDOW);
    ((window * SIZE_CLASS_COUNT + size_class) * MATTERS_PER_WINDOW + slot) as u32
}

/// Returns the numbers among which the first drafts of `matter` are.
pub(super) fn get_matter_window(matter: Label) -> Range<u32> {
    let index = matter.value as usize / MATTERS_PER_WINDOW;
    let bits = index % SIZE_CLASS_COUNT + WINDOW_BITS;
    let start = ((index / SIZE_CLASS_COUNT) << bits) as u32;
    start..start.saturating_add(1 << bits)
}

/// Samples the labels of a text in `matter`, and its length in words.
pub(super) fn sample_labels(matter: u32, matter_key: u64, rng: &mut KeyedRng) -> (Labels, usize) {
    let mut matter_rng = KeyedRng::new(matter_key, u64::MAX);
    let client_scale = matter_rng.choose_uniform(&[5.0, 100.0, 2000.0]);
    let client = matter_rng.sample_bounded_rank(client_scale, CLIENT_COUNT);
    let age =
        matter_rng.sample_bounded_rank(12.0, YEAR_COUNT - 3) + rng.sample_bounded_rank(1.5, 4);
    let year = LAST_YEAR - age as u32;
    let day = (1 + rng.sample_below(12)) * 100 + 1 + rng.sample_below(28);
    let mut team_member = KeyedRng::new(!matter_key, rng.sample_rank(2.0));
    let custodian = team_member.sample_bounded_rank(2000.0, CUSTODIAN_COUNT);
    let mut percentile = rng.sample_below(100);
    let type_index = TYPES.iter().position(|&(_, percent, _)| {
        let is_selected = percentile < percent;
        percentile = percentile.wrapping_sub(percent);
        is_selected
    });
    let type_index = type_index.expect("the shares of TYPES add up to 100");
    let labels = [
        (Field::Client, client as u32),
        (Field::Matter, matter),
        (Field::Custodian, custodian as u32),
        (Field::Type, type_index as u32),
        (Field::Year, year),
        (Field::Date, year * 10_000 + day as u32),
    ];
    let length = rng.sample_log_normal(TYPES[type_index].2, 0.7).clamp(20.0, 50_000.0);
    (labels.map(|(field, value)| Label { field, value }), length as usize)
}

impl Field {
    /// Returns the name as it is written in a label.
    pub fn get_name(self) -> &'static str {
        ["client", "matter", "custodian", "type", "year", "date"][self as usize]
    }
}

impl fmt::Display for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { field, value } = *self;
        write!(formatter, "{}:", field.get_name())?;
        match field {
            Field::Type => formatter.write_str(TYPES[value as usize].0),
            Field::Date => {
                write!(formatter, "{}-{:02}-{:02}", value / 10_000, value / 100 % 100, value % 100)
            }
            _ => write!(formatter, "{value}"),
        }
    }
}
