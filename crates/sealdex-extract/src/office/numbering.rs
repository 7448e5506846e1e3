//! The numbers of list items and clauses in a DOC or DOCX, which Word computes and does not store.

use std::collections::{HashMap, HashSet};

use quick_xml::events::{BytesStart, Event};

use super::element::{get_attribute, get_number};
use super::numerals::{format_number, is_language_dependent};

pub(super) const LEVEL_COUNT: usize = 9;
const MAX_STYLE_DEPTH: usize = 16;
pub(super) const MAX_PATTERN_BYTES: usize = 200;

/// The numbering properties of a paragraph, or of a paragraph style.
#[derive(Default, Clone)]
pub(super) struct ListReference {
    /// The style of a paragraph, or the parent of a style.
    pub style: Option<String>,
    pub list_id: Option<u32>,
    pub level: Option<u32>,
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
    pub start: u32,
    format: String,
    /// Such as `Section %1.%2`.
    pattern: String,
    /// Whether the numbers of all levels are shown as digits.
    pub is_legal: bool,
    /// The number of outer levels whose items restart this one. By default, all do.
    pub restarting_level_count: Option<usize>,
    /// Whether the next item takes `start` regardless of earlier lists.
    pub is_restart_pending: bool,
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
    /// By version and definition. Lists of one definition continue each other.
    counters: HashMap<(Version, u32), Counters>,
    /// The version, list and level of each restart that has occurred.
    restarts: HashSet<(Version, u32, usize)>,
    /// The default language of the document, if it declares one.
    pub language: Option<String>,
}

/// The text after or before its tracked changes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Version {
    Current,
    Earlier,
}

/// A numbered paragraph of OpenDocument.
#[derive(Clone)]
pub(super) struct ListItem {
    pub style: String,
    /// Of its list's counters. A deleted paragraph has none, and continues the latest list of `style`.
    pub counter_index: Option<usize>,
    pub level: usize,
    pub restart: Option<u32>,
}

/// Such as `4.2` or `(iii)`.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Label {
    pub text: String,
    /// Whether a number is not in the format that the document displays.
    pub is_approximate: bool,
}

impl Numbering {
    pub(super) fn define_style(&mut self, name: String, reference: ListReference) {
        self.styles.insert(name, reference);
    }

    pub(super) fn define_list(
        &mut self,
        id: u32,
        definition_id: u32,
        levels: [Level; LEVEL_COUNT],
    ) {
        self.lists.insert(id, List { definition_id, linked_style: None, levels });
    }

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
                "lvlRestart" => level.restarting_level_count = Some(read_number("val") as usize),
                "lang" if style_id.is_none() && self.language.is_none() => {
                    self.language = get_attribute(&element, "val")
                }
                "isLgl" => level.is_legal = true,
                _ => style_id.iter().for_each(|id| {
                    self.styles.entry(id.clone()).or_default().read_property(&element)
                }),
            }
        }
    }

    /// Returns the list and the level of `paragraph`, which can inherit them from its styles.
    pub(super) fn resolve_reference(&self, paragraph: &ListReference) -> Option<(u32, usize)> {
        let get_parent = |child: &&ListReference| self.styles.get(child.style.as_ref()?);
        let mut ancestry = std::iter::successors(Some(paragraph), get_parent).take(MAX_STYLE_DEPTH);
        let list_id = ancestry.clone().find_map(|reference| reference.list_id)?;
        Some((list_id, ancestry.find_map(|reference| reference.level).unwrap_or(0) as usize))
    }

    pub(super) fn has_list(&self, list_id: u32) -> bool {
        self.lists.contains_key(&list_id)
    }

    /// Counts `paragraph` in `version` if it is numbered, and returns its label.
    pub(super) fn count_paragraph(
        &mut self,
        paragraph: &ListReference,
        version: Version,
    ) -> Option<Label> {
        let (list_id, index) = self.resolve_reference(paragraph)?;
        let linked_style = self.lists.get(&list_id)?.linked_style.as_ref();
        let list_id =
            linked_style.and_then(|style| self.styles.get(style)?.list_id).unwrap_or(list_id);
        let list = self.lists.get(&list_id)?;
        let level = list.levels.get(index).filter(|level| level.format != "bullet")?;
        let counters = self.counters.entry((version, list.definition_id)).or_default();
        let is_restart =
            level.is_restart_pending && self.restarts.insert((version, list_id, index));
        let mut label =
            count_item(&list.levels, counters, index, is_restart.then_some(level.start));
        label.is_approximate |= is_language_dependent(&level.format)
            && self.language.as_ref().is_some_and(|language| !language.starts_with("en"));
        Some(label)
    }
}

/// Counts an item at the level `index`, and returns its label. `restart` overrides its number.
pub(super) fn count_item(
    levels: &[Level; LEVEL_COUNT],
    counters: &mut Counters,
    index: usize,
    restart: Option<u32>,
) -> Label {
    let next = counters[index].map_or(levels[index].start, |previous| previous.saturating_add(1));
    counters[index] = restart.or(Some(next));
    for (counter, level) in counters.iter_mut().zip(levels).skip(index + 1) {
        counter.take_if(|_| level.restarting_level_count.is_none_or(|count| index < count));
    }
    let mut label = Label { text: levels[index].pattern.clone(), is_approximate: false };
    let is_legal = levels[index].is_legal;
    for (index, level) in levels[..=index].iter().enumerate() {
        let format =
            if is_legal && level.format != "decimalZero" { "decimal" } else { &level.format };
        let number = *counters[index].get_or_insert(level.start);
        let placeholder = format!("%{}", index + 1);
        let numeral = format_number(number, format);
        label.is_approximate |= numeral.is_none() && label.text.contains(&placeholder);
        label.text =
            label.text.replace(&placeholder, &numeral.unwrap_or_else(|| number.to_string()));
    }
    label
}
