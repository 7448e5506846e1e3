//! The automatic numbers of list items and headings in OpenDocument files and on PPTX slides.

use std::collections::HashMap;

use quick_xml::events::BytesStart;

use super::element::{get_attribute, get_number};
use super::numbering::{
    Counters, LEVEL_COUNT, Label, Level, ListItem, MAX_PATTERN_BYTES, Version, count_item,
};
use super::numerals::convert_open_document_format;
use super::paragraphs::{Paragraph, ParagraphCounter};

/// The key of the headings' style and counters. No list has an empty style name.
const OUTLINE_KEY: &str = "";

#[derive(Default)]
pub(super) struct OpenDocumentLists {
    styles: HashMap<String, [Level; LEVEL_COUNT]>,
    /// The list style whose levels are being read.
    defined_style: String,
    /// By list identifier, and by style name for the latest list of a style.
    counter_indexes: HashMap<String, usize>,
    /// After and before the tracked changes.
    counters: Vec<[Counters; 2]>,
    /// The style name and the index in `counters` of the current list at each depth.
    open_lists: Vec<(String, usize)>,
    /// The `start-value` of the list item that awaits its first paragraph. It is empty by default.
    pending_item: Option<String>,
}

impl OpenDocumentLists {
    pub(super) fn read_definition(&mut self, element: &BytesStart) {
        let get_text = |name| {
            let value = get_attribute(element, name);
            value.filter(|value| value.len() <= MAX_PATTERN_BYTES).unwrap_or_default()
        };
        match element.local_name().into_inner() {
            "list-style" => {
                self.defined_style = get_text("name");
                self.styles.remove(&self.defined_style);
            }
            "outline-style" => self.defined_style = OUTLINE_KEY.to_owned(),
            "list-level-style-number" | "outline-level-style" => {
                let index = get_level_index(element, "level");
                let first = index.saturating_sub(get_level_index(element, "display-levels"));
                let numbers: Vec<_> =
                    (first..=index).map(|index| format!("%{}", index + 1)).collect();
                let name = get_text("num-format");
                let format =
                    convert_open_document_format(&name, get_text("num-letter-sync") == "true");
                let pattern = get_text("num-prefix") + &numbers.join(".") + &get_text("num-suffix");
                self.styles.entry(self.defined_style.clone()).or_default()[index] =
                    Level::new(get_number(element, "start-value"), format, pattern);
            }
            _ => {}
        }
    }

    /// Reads an `element` inside `depth` lists. Returns the item if it is a numbered paragraph.
    pub(super) fn read_element(&mut self, element: &BytesStart, depth: usize) -> Option<ListItem> {
        let is_set = |name| get_attribute(element, name).is_some_and(|value| value == "true");
        match element.local_name().into_inner() {
            "list" => {
                self.open_lists.truncate(depth);
                let style = get_attribute(element, "style-name");
                let list = match self.open_lists.last().cloned() {
                    Some((outer_style, index)) => (style.unwrap_or(outer_style), index),
                    None => {
                        let style = style?;
                        let continued = get_attribute(element, "continue-list")
                            .or_else(|| is_set("continue-numbering").then(|| style.clone()));
                        let index = self.select_counters(continued.as_deref(), &style);
                        self.counter_indexes.extend(get_attribute(element, "id").zip(Some(index)));
                        (style, index)
                    }
                };
                self.open_lists.push(list);
            }
            "list-header" => self.pending_item = None,
            "list-item" => {
                self.pending_item = Some(get_attribute(element, "start-value").unwrap_or_default())
            }
            "h" if depth == 0 && !is_set("is-list-header") => {
                let index = self.select_counters(Some(OUTLINE_KEY), OUTLINE_KEY);
                let level = get_level_index(element, "outline-level");
                let restart = get_number(element, "start-value");
                let style = OUTLINE_KEY.to_owned();
                return Some(ListItem { style, counter_index: Some(index), level, restart });
            }
            // An item that holds only a nested list has no number of its own.
            "p" | "h" => {
                let restart = self.pending_item.take()?.parse().ok();
                let level = depth.checked_sub(1).filter(|&level| level < LEVEL_COUNT)?;
                let (style, index) = self.open_lists.get(level)?.clone();
                return Some(ListItem { style, counter_index: Some(index), level, restart });
            }
            _ => self.read_definition(element),
        }
        None
    }

    /// Returns the index of the counters of the `continued` list, or of new ones.
    fn select_counters(&mut self, continued: Option<&str>, style: &str) -> usize {
        let index = continued.and_then(|key| self.counter_indexes.get(key).copied());
        let index = index.unwrap_or_else(|| {
            self.counters.push(Default::default());
            self.counters.len() - 1
        });
        self.counter_indexes.insert(style.to_owned(), index);
        index
    }
}

impl ParagraphCounter for OpenDocumentLists {
    fn count_in_version(&mut self, paragraph: &Paragraph, version: Version) -> Option<Label> {
        let ListItem { style, counter_index, level, restart } = paragraph.list_item.as_ref()?;
        let index = counter_index.unwrap_or_else(|| self.select_counters(Some(style), style));
        let counters = &mut self.counters[index][usize::from(matches!(version, Version::Earlier))];
        Some(count_item(self.styles.get(style)?, counters, *level, *restart))
    }
}

/// Converts an attribute that counts from 1.
fn get_level_index(element: &BytesStart, name: &str) -> usize {
    (get_number(element, name).unwrap_or(1) as usize).clamp(1, LEVEL_COUNT) - 1
}

/// The numbered paragraphs of one text body on a slide.
#[derive(Default)]
pub(super) struct SlideList {
    levels: [Level; LEVEL_COUNT],
    counters: Counters,
    /// The level of the current paragraph, until it is counted.
    level_index: Option<usize>,
}

impl SlideList {
    /// Returns the label if `element` numbers the current paragraph.
    pub(super) fn read_element(&mut self, element: &BytesStart) -> Option<Label> {
        match element.local_name().into_inner() {
            "txBody" => *self = Self::default(),
            "p" | "pPr" => {
                let level = get_number(element, "lvl").unwrap_or(0) as usize;
                self.level_index = Some(level.min(LEVEL_COUNT - 1));
            }
            // Text without a number ends the lists at its level and below.
            "t" => self.counters[self.level_index.take()?..].fill(None),
            "buAutoNum" => {
                let index = self.level_index.take()?;
                let scheme = get_attribute(element, "type")?;
                let format = match scheme.get(..7) {
                    Some("alphaLc") => "lowerLetter",
                    Some("alphaUc") => "upperLetter",
                    Some("romanLc") => "lowerRoman",
                    Some("romanUc") => "upperRoman",
                    Some("arabic1") => "arabicAlpha",
                    Some("arabic2") => "arabicAbjad",
                    Some("hebrew2") => "hebrew2",
                    Some("thaiAlp") => "thaiLetters",
                    Some("thaiNum") => "thaiNumbers",
                    Some("hindiNu") => "hindiNumbers",
                    _ if scheme.starts_with("ea1") => "chineseCounting",
                    _ if scheme.starts_with("arabic") || scheme.starts_with("circleNum") => {
                        "decimal"
                    }
                    _ => &scheme,
                };
                let level =
                    Level::new(get_number(element, "startAt"), format, format!("%{}.", index + 1));
                if self.levels[index] != level {
                    self.levels[index] = level;
                    self.counters[index] = None;
                }
                return Some(count_item(&self.levels, &mut self.counters, index, None));
            }
            _ => {}
        }
        None
    }
}
