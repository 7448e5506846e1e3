//! The numbers of list items and clauses in a DOCX, which Word computes and does not store.

use std::collections::HashMap;

use quick_xml::events::{BytesStart, Event};

use super::element::{get_attribute, get_number};

pub(super) const LEVEL_COUNT: usize = 9;
const MAX_STYLE_DEPTH: usize = 16;
pub(super) const MAX_PATTERN_BYTES: usize = 200;
const CARDINALS: &str = "One Two Three Four Five Six Seven Eight Nine Ten Eleven Twelve Thirteen \
    Fourteen Fifteen Sixteen Seventeen Eighteen Nineteen Twenty";
const ORDINALS: &str = "First Second Third Fourth Fifth Sixth Seventh Eighth Ninth Tenth Eleventh \
    Twelfth Thirteenth Fourteenth Fifteenth Sixteenth Seventeenth Eighteenth Nineteenth Twentieth";
const ROMAN_NUMERALS: [(u32, &str); 13] = [
    (1000, "m"),
    (900, "cm"),
    (500, "d"),
    (400, "cd"),
    (100, "c"),
    (90, "xc"),
    (50, "l"),
    (40, "xl"),
    (10, "x"),
    (9, "ix"),
    (5, "v"),
    (4, "iv"),
    (1, "i"),
];

/// The numbering properties of a paragraph, or of a paragraph style.
#[derive(Default)]
pub(super) struct ListReference {
    /// The style of a paragraph, or the parent of a style.
    style: Option<String>,
    list_id: Option<u32>,
    level: Option<u32>,
}

impl ListReference {
    pub(super) fn read_property(&mut self, element: &BytesStart) {
        match element.local_name().into_inner() {
            "pStyle" | "basedOn" => self.style = get_attribute(element, "val"),
            "numId" => self.list_id = get_number(element, "val"),
            "ilvl" => self.level = get_number(element, "val"),
            _ => {}
        }
    }
}

/// The latest number at each level.
pub(super) type Counters = [Option<u32>; LEVEL_COUNT];

#[derive(Default, Clone, PartialEq, Eq)]
pub(super) struct Level {
    start: u32,
    format: String,
    /// Such as `Section %1.%2`.
    pattern: String,
    /// Whether the numbers of all levels are shown as digits.
    is_legal: bool,
    /// Whether the next item takes `start` regardless of earlier lists.
    is_restart_pending: bool,
}

impl Level {
    pub(super) fn new(start: Option<u32>, format: &str, pattern: String) -> Self {
        Self { start: start.unwrap_or(1), format: format.to_owned(), pattern, ..Self::default() }
    }
}

#[derive(Default, Clone)]
struct List {
    definition_id: u32,
    /// The list style that has the levels instead.
    linked_style: Option<String>,
    levels: [Level; LEVEL_COUNT],
}

#[derive(Default)]
pub(super) struct Numbering {
    styles: HashMap<String, ListReference>,
    definitions: HashMap<u32, List>,
    lists: HashMap<u32, List>,
    /// Lists of one definition continue each other.
    counters: HashMap<u32, Counters>,
}

impl Numbering {
    /// Reads `styles.xml` or `numbering.xml`, and also passes each element to `visit`.
    pub(super) fn read_definitions(
        &mut self,
        xml: &str,
        mut visit: impl FnMut(&BytesStart),
    ) -> quick_xml::Result<()> {
        let mut reader = quick_xml::Reader::from_str(xml);
        let mut list = List::default();
        let mut list_id = 0;
        let mut level_index = 0;
        let mut style_id = None;
        loop {
            let element = match reader.read_event()? {
                Event::Start(element) | Event::Empty(element) => element,
                Event::End(element) => {
                    match element.local_name().into_inner() {
                        "abstractNum" => {
                            self.definitions.insert(list.definition_id, std::mem::take(&mut list))
                        }
                        "num" => self.lists.insert(list_id, std::mem::take(&mut list)),
                        _ => None,
                    };
                    continue;
                }
                Event::Eof => return Ok(()),
                _ => continue,
            };
            visit(&element);
            let read_number = |name| get_number(&element, name).unwrap_or_default();
            let read_value = || {
                get_attribute(&element, "val")
                    .filter(|value| value.len() <= MAX_PATTERN_BYTES)
                    .unwrap_or_default()
            };
            let level = &mut list.levels[level_index];
            match element.local_name().into_inner() {
                "style" => style_id = get_attribute(&element, "styleId"),
                "abstractNum" => list.definition_id = read_number("abstractNumId"),
                "num" => list_id = read_number("numId"),
                "abstractNumId" => {
                    list = self.definitions.get(&read_number("val")).cloned().unwrap_or_default()
                }
                "lvl" | "lvlOverride" => {
                    level_index = (read_number("ilvl") as usize).min(LEVEL_COUNT - 1)
                }
                "start" => level.start = read_number("val"),
                "startOverride" => {
                    (level.start, level.is_restart_pending) = (read_number("val"), true)
                }
                "numFmt" => level.format = read_value(),
                "lvlText" => level.pattern = read_value(),
                "numStyleLink" => list.linked_style = Some(read_value()),
                "isLgl" => level.is_legal = true,
                _ => style_id.iter().for_each(|id| {
                    self.styles.entry(id.clone()).or_default().read_property(&element)
                }),
            }
        }
    }

    /// Counts `paragraph` if it is numbered, and returns its label, such as `4.2` or `(iii)`.
    pub(super) fn count_paragraph(&mut self, paragraph: &ListReference) -> Option<String> {
        let get_parent = |child: &&ListReference| self.styles.get(child.style.as_ref()?);
        let mut ancestry = std::iter::successors(Some(paragraph), get_parent).take(MAX_STYLE_DEPTH);
        let list_id = ancestry.clone().find_map(|reference| reference.list_id)?;
        let linked_id = self
            .lists
            .get(&list_id)?
            .linked_style
            .as_ref()
            .and_then(|style| self.styles.get(style)?.list_id);
        let list = self.lists.get_mut(&linked_id.unwrap_or(list_id))?;
        let index = ancestry.find_map(|reference| reference.level).unwrap_or(0) as usize;
        let level = list.levels.get_mut(index).filter(|level| level.format != "bullet")?;
        let counters = self.counters.entry(list.definition_id).or_default();
        let restart = std::mem::take(&mut level.is_restart_pending).then_some(level.start);
        Some(count_item(&list.levels, counters, index, restart))
    }
}

/// Counts an item at the level `index`, and returns its label. `restart` overrides its number.
pub(super) fn count_item(
    levels: &[Level; LEVEL_COUNT],
    counters: &mut Counters,
    index: usize,
    restart: Option<u32>,
) -> String {
    let next = counters[index].map_or(levels[index].start, |previous| previous.saturating_add(1));
    counters[index] = restart.or(Some(next));
    counters[index + 1..].fill(None);
    let mut label = levels[index].pattern.clone();
    let is_legal = levels[index].is_legal;
    for (index, level) in levels[..=index].iter().enumerate() {
        let format =
            if is_legal && level.format != "decimalZero" { "decimal" } else { &level.format };
        let number = format_number(*counters[index].get_or_insert(level.start), format);
        label = label.replace(&format!("%{}", index + 1), &number);
    }
    label
}

fn format_number(number: u32, format: &str) -> String {
    match format {
        "none" | "bullet" => String::new(),
        "decimalZero" => format!("{number:02}"),
        _ if !(1..4000).contains(&number) => number.to_string(),
        "ordinal" => match (number / 10 % 10, number % 10) {
            (1, _) | (_, 0 | 4..) => format!("{number}th"),
            (_, digit) => format!("{number}{}", ["st", "nd", "rd"][digit as usize - 1]),
        },
        "cardinalText" | "ordinalText" => {
            let mut words = if format == "cardinalText" { CARDINALS } else { ORDINALS }.split(' ');
            words.nth(number as usize - 1).map_or_else(|| number.to_string(), str::to_owned)
        }
        "lowerRoman" => format_roman(number),
        "upperRoman" => format_roman(number).to_uppercase(),
        "lowerLetter" => format_letters(number),
        "upperLetter" => format_letters(number).to_uppercase(),
        _ => number.to_string(),
    }
}

fn format_roman(mut number: u32) -> String {
    let mut text = String::new();
    for (value, numeral) in ROMAN_NUMERALS {
        text += &numeral.repeat((number / value) as usize);
        number %= value;
    }
    text
}

/// After `z` come `aa` and `bb`.
fn format_letters(number: u32) -> String {
    let letter = char::from(b'a' + ((number - 1) % 26) as u8);
    letter.to_string().repeat(number.div_ceil(26) as usize)
}
