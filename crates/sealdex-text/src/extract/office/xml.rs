//! The text in the XML of OpenDocument, Office Open XML and PDF forms.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use mail_parser::decoders::base64::base64_decode;
use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesStart, Event};

use super::changes::TrackedChanges;
use super::element::{get_attribute, get_number};
use super::lists::{OpenDocumentLists, SlideList};
use super::numbering::{ListReference, Numbering};
use crate::extract::error::{ExtractError, Result};
use crate::extract::output::Output;
use crate::extract::plain_text::decode_file;
use crate::extract::readings::{Readings, RunStyle, TextBuilder};

#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(in crate::extract) enum Dialect {
    #[default]
    Ooxml,
    OpenDocument,
    /// The template and data of an XFA form.
    Xfa,
}

/// What an element's character data is.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Content {
    #[default]
    Markup,
    Text,
    CreationDate,
    Base64,
    /// Ignored, with all descendants.
    Skipped,
}

/// The state inside an element.
#[derive(Default, Clone, Copy)]
struct Scope {
    content: Content,
    style: RunStyle,
    is_in_master_page: bool,
    is_in_spreadsheet: bool,
    is_aside: bool,
    /// Whether the aside is the text of a tracked deletion in OpenDocument.
    is_deletion: bool,
    list_depth: usize,
    /// What the end tag adds to the primary and the alternative reading.
    suffix: (&'static str, &'static str),
}

#[derive(Default)]
pub(in crate::extract) struct XmlText {
    dialect: Dialect,
    text: TextBuilder,
    pub(super) creation_date: String,
    encoded_files: Vec<String>,
    numbering: Numbering,
    open_document_lists: OpenDocumentLists,
    slide_list: SlideList,
    changes: TrackedChanges,
    /// The properties of the current paragraph, run and drop-down field of a DOCX.
    list_reference: ListReference,
    is_script: bool,
    entries_before_selection: Option<u32>,
}

/// Reads a document that is saved as a single XML file.
pub(in crate::extract) fn extract_flat_document(bytes: &[u8], output: &mut Output) -> Result {
    let is_open_document = memchr::memmem::find(bytes, b"<office:document").is_some();
    let mut text =
        XmlText::new(if is_open_document { Dialect::OpenDocument } else { Dialect::Ooxml });
    let result = text.read_part(bytes);
    let encoded_files = std::mem::take(&mut text.encoded_files);
    output.add_written_date(&text.creation_date);
    output.add_readings(&text.into_readings());
    for file in encoded_files.iter().filter_map(|encoded| base64_decode(encoded.as_bytes())) {
        output.add_picture(&file);
    }
    result
}

impl XmlText {
    pub(in crate::extract) fn new(dialect: Dialect) -> Self {
        Self { dialect, ..Self::default() }
    }

    /// Appends the text of `xml` as a part. The text that precedes an error is kept.
    pub(in crate::extract) fn read_part(&mut self, xml: &[u8]) -> Result {
        let result = self.read_events(&decode_file(xml)?);
        std::mem::take(&mut self.changes).flush_deletions(&mut self.text);
        self.text.current.push_text(&crate::PART_SEPARATOR.to_string());
        match result {
            Ok(0) => Ok(()),
            Ok(_) => Err(ExtractError::damaged("XML", "the text is truncated")),
            Err(error) => Err(ExtractError::damaged("XML", error)),
        }
    }

    pub(super) fn read_numbering(&mut self, xml: &[u8]) -> Result {
        self.numbering
            .read_definitions(&decode_file(xml)?, |element| {
                self.open_document_lists.read_definition(element)
            })
            .map_err(|error| ExtractError::damaged("XML", error))
    }

    pub(in crate::extract) fn into_readings(self) -> Readings {
        self.text.into_readings()
    }

    /// Returns the number of elements that are left open.
    fn read_events(&mut self, xml: &str) -> quick_xml::Result<usize> {
        let mut reader = quick_xml::Reader::from_str(xml);
        reader.config_mut().expand_empty_elements = true;
        let mut scopes: Vec<Scope> = Vec::new();
        loop {
            let scope = scopes.last().copied().unwrap_or_default();
            match reader.read_event()? {
                Event::Start(element) => {
                    // A drop cap is a paragraph of its own, whose word continues in the next.
                    if let [.., paragraph, _] = &mut scopes[..]
                        && element.local_name().into_inner() == "framePr"
                        && get_attribute(&element, "dropCap").is_some_and(|value| value != "none")
                    {
                        paragraph.suffix = ("", " ");
                    }
                    scopes.push(self.open_element(&element, scope));
                }
                Event::End(element) => {
                    if element.local_name().into_inner() == "pPr"
                        && scope.content != Content::Skipped
                    {
                        let paragraph = std::mem::take(&mut self.list_reference);
                        let label = self.numbering.count_paragraph(&paragraph);
                        self.push_label(label);
                    }
                    self.text.current.push_choice(scope.suffix.0, scope.suffix.1);
                    if scope.is_deletion {
                        self.changes.store_deletion(&self.text.take_aside().unwrap_or_default());
                    } else if scope.is_aside {
                        self.text.end_aside();
                    }
                    scopes.pop();
                }
                Event::Text(content) => self.push_content(&content, scope),
                Event::CData(content) => self.push_content(&content, scope),
                Event::GeneralRef(reference) => match reference.resolve_char_ref()? {
                    Some(character) => self.push_content(character.encode_utf8(&mut [0; 4]), scope),
                    None => self
                        .push_content(resolve_predefined_entity(&reference).unwrap_or(" "), scope),
                },
                Event::Eof => return Ok(scopes.len()),
                _ => {}
            }
        }
    }

    fn push_content(&mut self, content: &str, scope: Scope) {
        match (scope.content, self.encoded_files.last_mut()) {
            (Content::Text, _) => {
                let style = RunStyle { is_script: self.is_script, ..scope.style };
                self.text.push_run(content, self.changes.apply_style(style))
            }
            (Content::CreationDate, _) => self.creation_date.push_str(content),
            (Content::Base64, Some(encoded)) => encoded.push_str(content),
            _ => {}
        }
    }

    fn open_element(&mut self, element: &BytesStart, parent: Scope) -> Scope {
        let mut scope = Scope { is_aside: false, is_deletion: false, suffix: ("", ""), ..parent };
        match self.dialect {
            _ if parent.content == Content::Skipped => {}
            Dialect::Ooxml => self.open_ooxml_element(element, &mut scope),
            Dialect::OpenDocument => self.open_odf_element(element, &mut scope),
            Dialect::Xfa => open_xfa_element(element, &mut scope),
        }
        if scope.content == Content::CreationDate && !self.creation_date.is_empty() {
            scope.content = Content::Skipped;
        }
        if scope.content == Content::Base64 {
            self.encoded_files.push(String::new());
        }
        if scope.is_aside {
            self.text.begin_aside();
        }
        scope
    }

    fn push_label(&mut self, label: Option<String>) {
        if let Some(label) = label.filter(|label| label.contains(char::is_alphanumeric)) {
            self.text.current.push_text(&(label + " "));
        }
    }

    fn open_ooxml_element(&mut self, element: &BytesStart, scope: &mut Scope) {
        let label = self.slide_list.read_element(element);
        self.push_label(label);
        match element.local_name().into_inner() {
            "t" | "delText" => scope.content = Content::Text,
            // A value in a chart, and a comment on a slide or a cell.
            "v" | "text" => (scope.content, scope.suffix) = (Content::Text, ("\n", "\n")),
            "p" => scope.suffix = ("\n", "\n"),
            "tbl" | "br" | "cr" => self.text.current.push_text("\n"),
            "tab" | "ptab" | "sym" => self.text.current.push_text(" "),
            "noBreakHyphen" => self.text.push_run("-", scope.style),
            "footnoteReference" | "endnoteReference" => self.text.current.push_text(" "),
            "ins" | "moveTo" => scope.style.is_inserted = true,
            "del" | "moveFrom" => {
                scope.style.is_deleted = true;
                scope.style.deletion_group =
                    FixedState::default().hash_one(get_attribute(element, "author"));
            }
            "rt" | "txbxContent" | "footnote" | "endnote" | "comment" | "hdr" | "ftr" => {
                scope.is_aside = true
            }
            // A copy for old readers, and the properties before a tracked change.
            "Fallback" | "pPrChange" | "rPrChange" => scope.content = Content::Skipped,
            "pStyle" | "numId" | "ilvl" => self.list_reference.read_property(element),
            "r" => self.is_script = false,
            "vertAlign" => {
                self.is_script =
                    get_attribute(element, "val").is_some_and(|value| value != "baseline")
            }
            // A character style or a raised position may make a superscript. The others are operands in a formula.
            "rStyle" | "position" | "e" | "sub" | "sup" | "num" | "den" => {
                self.text.current.push_choice("", " ")
            }
            "ddList" => self.entries_before_selection = Some(0),
            "result" => self.entries_before_selection = get_number(element, "val"),
            "listEntry" => {
                if self.entries_before_selection == Some(0) {
                    self.text
                        .push_run(&get_attribute(element, "val").unwrap_or_default(), scope.style);
                }
                self.entries_before_selection =
                    self.entries_before_selection.and_then(|count| count.checked_sub(1));
            }
            "textpath" => self.push_attribute(element, "string"),
            "created" | "Created" => scope.content = Content::CreationDate,
            "binData" | "binaryData" => scope.content = Content::Base64,
            _ => {}
        }
    }

    fn open_odf_element(&mut self, element: &BytesStart, scope: &mut Scope) {
        let label = self.open_document_lists.read_element(element, scope.list_depth);
        self.push_label(label);
        self.changes.read_element(element, &mut self.text);
        match element.local_name().into_inner() {
            "p" | "h" => (scope.content, scope.suffix) = (Content::Text, ("\n", "\n")),
            // Only its style says whether a span is a superscript or continues the word.
            "span" => {
                self.text.current.push_choice("", " ");
                scope.suffix = ("", " ");
            }
            "list" => scope.list_depth += 1,
            // A stored copy of the label.
            "number" if element.name().into_inner() == "text:number" => {
                scope.content = Content::Skipped
            }
            "s" | "tab" => self.text.push_run(" ", self.changes.apply_style(scope.style)),
            "line-break" => self.text.current.push_text("\n"),
            "master-page" => scope.is_in_master_page = true,
            "frame" if scope.is_in_master_page && is_placeholder(element) => {
                scope.content = Content::Skipped
            }
            "desc" | "title" if element.name().into_inner().starts_with("svg:") => {
                scope.content = Content::Skipped
            }
            // The tokens of a formula.
            "mi" | "mn" | "mtext" => (scope.content, scope.suffix) = (Content::Text, (" ", " ")),
            "note-citation" | "change-info" | "sheet-name" => scope.content = Content::Skipped,
            "ruby-text" => scope.is_aside = true,
            "deletion" if element.name().into_inner() == "text:deletion" => {
                (scope.content, scope.is_aside, scope.is_deletion) = (Content::Markup, true, true);
            }
            "note" | "annotation" | "frame" | "custom-shape" | "deletion" | "page" | "header"
            | "footer" => {
                (scope.content, scope.is_aside) = (Content::Markup, true);
            }
            "spreadsheet" => scope.is_in_spreadsheet = true,
            "table" if scope.is_in_spreadsheet => {
                self.push_attribute(element, "name");
                scope.is_aside = true;
            }
            "creation-date" if scope.content != Content::Text => {
                scope.content = Content::CreationDate
            }
            "binary-data" => scope.content = Content::Base64,
            "text" | "textarea" | "combobox" => self.push_attribute(element, "current-value"),
            _ => {}
        }
    }

    fn push_attribute(&mut self, element: &BytesStart, name: &str) {
        if let Some(value) = get_attribute(element, name) {
            self.text.begin_aside();
            self.text.current.push_text(&value);
            self.text.end_aside();
        }
    }
}

fn open_xfa_element(element: &BytesStart, scope: &mut Scope) {
    scope.suffix = ("\n", "\n");
    match element.local_name().into_inner() {
        "data" | "text" | "exData" => scope.content = Content::Text,
        "config" | "localeSet" | "xmpmeta" | "script" | "image" => scope.content = Content::Skipped,
        "span" => scope.suffix = ("", " "),
        _ if scope.content != Content::Text => scope.suffix = ("", ""),
        _ => {}
    }
}

/// Whether a frame of a master slide holds a prompt such as "Click to edit the title".
fn is_placeholder(frame: &BytesStart) -> bool {
    get_attribute(frame, "class").is_some_and(|class| class != "header" && class != "footer")
}
