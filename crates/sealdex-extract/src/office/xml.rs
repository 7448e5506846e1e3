//! The text in the XML of OpenDocument, Office Open XML and PDF forms.

use std::collections::HashSet;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use mail_parser::decoders::base64::base64_decode;
use quick_xml::events::{BytesStart, Event};

use super::bindings::BoundValues;
use super::changes::{DeletedParagraphs, TrackedChanges};
use super::element::{get_attribute, get_number, resolve_reference};
use super::fields::{
    decode_private_symbols, decode_symbol, decode_symbols, get_displayed_text, is_symbol_font,
};
use super::lists::{OpenDocumentLists, SlideList};
use super::numbering::{Label, ListItem, Numbering};
use super::paragraphs::{APPROXIMATE_NUMBERS_WARNING, Paragraph, ParagraphCounter};
use super::records::decode_header_codes;
use super::run_styles::RunStyles;
use super::spreadsheet::UNCALCULATED_FORMULA_WARNING;
use crate::appearance::Appearance;
use crate::error::{ExtractError, Result};
use crate::output::Output;
use crate::plain_text::decode_file;
use crate::readings::{Readings, RunStyle, TextBuilder};

#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Dialect {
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
    FieldInstruction,
    /// The page header or footer of a chart sheet.
    HeaderCodes,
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
    is_in_changes: bool,
    has_symbol_style: bool,
    is_aside: bool,
    is_in_run: bool,
    /// The properties of a paragraph, and those before a tracked change of them.
    is_in_properties: bool,
    is_in_earlier_properties: bool,
    /// The properties of a content control.
    is_in_control_properties: bool,
    /// Whether this is in a tracked deletion of OpenDocument, but not in one of its paragraphs.
    is_in_deletion: bool,
    /// Whether the aside is such a paragraph.
    is_deletion: bool,
    list_depth: usize,
    /// What the end tag adds to the primary and the alternative reading.
    suffix: (&'static str, &'static str),
}

#[derive(Default)]
pub(crate) struct XmlText {
    dialect: Dialect,
    text: TextBuilder,
    creation_date: String,
    encoded_files: Vec<String>,
    numbering: Numbering,
    open_document_lists: OpenDocumentLists,
    /// The lists in tracked deletions, which are stored before the body.
    deleted_lists: OpenDocumentLists,
    slide_list: SlideList,
    changes: TrackedChanges,
    /// What numbers the deleted paragraph that is being read.
    deleted_item: Option<ListItem>,
    /// The properties of the current paragraph, run and drop-down field of a DOCX.
    paragraph: Paragraph,
    is_script: bool,
    appearance: Appearance,
    run_styles: RunStyles,
    has_symbol_font: bool,
    entries_before_selection: Option<u32>,
    /// The paragraphs that contain the current aside.
    outer_paragraphs: Vec<Paragraph>,
    /// The instruction of each open field, until its result begins.
    field_instructions: Vec<String>,
    /// What the current field displays, unless a stored result follows.
    field_text: Option<String>,
    /// The OpenDocument style that is being defined, and those with the Symbol font.
    style_name: String,
    symbol_styles: HashSet<String>,
    header_codes: String,
    /// If it has values, they replace the stored text of content controls.
    pub(super) bound_values: BoundValues,
    bound_value: Option<String>,
    has_approximate_numbers: bool,
    /// Whether the current cell of an ODS has a formula, and so far no result.
    is_result_missing: bool,
    has_uncalculated_formula: bool,
}

/// Reads a document that is saved as a single XML file.
pub(crate) fn extract_flat_document(bytes: &[u8], output: &mut Output) -> Result {
    let is_open_document = memchr::memmem::find(bytes, b"<office:document").is_some();
    let mut text =
        XmlText::new(if is_open_document { Dialect::OpenDocument } else { Dialect::Ooxml });
    let result = text.read_part(bytes);
    let encoded_files = std::mem::take(&mut text.encoded_files);
    text.report_properties(output);
    output.add_readings(&text.into_readings());
    for file in encoded_files.iter().filter_map(|encoded| base64_decode(encoded.as_bytes())) {
        output.add_picture(&file);
    }
    result
}

impl XmlText {
    pub(crate) fn new(dialect: Dialect) -> Self {
        Self { dialect, ..Self::default() }
    }

    /// Appends the text of `xml` as a part. The text that precedes an error is kept.
    pub(crate) fn read_part(&mut self, xml: &[u8]) -> Result {
        self.has_symbol_font = false;
        let result = self.read_events(&decode_file(xml)?);
        std::mem::take(&mut self.changes).flush_deletions(&mut self.text);
        self.text.current.push_text(&sealdex_text::PART_SEPARATOR.to_string());
        match result {
            Ok(0) => Ok(()),
            Ok(_) => Err(ExtractError::damaged("XML", "the text is truncated")),
            Err(error) => Err(ExtractError::damaged("XML", error)),
        }
    }

    pub(super) fn read_numbering(&mut self, xml: &[u8]) -> Result {
        self.numbering
            .read_definitions(&decode_file(xml)?, |element| {
                self.run_styles.read_definition(element);
                self.open_document_lists.read_definition(element)
            })
            .map_err(|error| ExtractError::damaged("XML", error))
    }

    /// Adds the creation date, and a warning for each kind of text that is not indexed.
    pub(super) fn report_properties(&self, output: &mut Output) {
        output.add_written_date(&self.creation_date);
        if self.has_approximate_numbers {
            output.add_warning(APPROXIMATE_NUMBERS_WARNING);
        }
        if self.has_uncalculated_formula {
            output.add_warning(UNCALCULATED_FORMULA_WARNING);
        }
    }

    pub(crate) fn into_readings(self) -> Readings {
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
                    if scope.content != Content::Skipped {
                        self.close_element(element.local_name().into_inner(), scope);
                    }
                    self.text.current.push_choice(scope.suffix.0, scope.suffix.1);
                    if scope.is_deletion {
                        let text = self.text.take_aside().unwrap_or_default();
                        self.changes.store_paragraph(self.deleted_item.take(), text);
                    } else if scope.is_aside {
                        self.text.end_aside();
                    }
                    if scope.is_aside {
                        self.paragraph = self.outer_paragraphs.pop().unwrap_or_default();
                    }
                    scopes.pop();
                }
                Event::Text(content) => self.push_content(&content, scope),
                Event::CData(content) => self.push_content(&content, scope),
                Event::GeneralRef(reference) => {
                    self.push_content(&resolve_reference(&reference)?, scope)
                }
                Event::Eof => return Ok(scopes.len()),
                _ => {}
            }
        }
    }

    fn close_element(&mut self, name: &str, scope: Scope) {
        match name {
            "p" if self.dialect == Dialect::Ooxml => {
                self.has_approximate_numbers |=
                    self.paragraph.end_paragraph(&mut self.numbering, &mut self.text)
            }
            "p" | "h" if self.dialect == Dialect::OpenDocument => {
                self.end_odf_paragraph(self.changes.apply_style(scope.style))
            }
            "r" => (self.has_symbol_font, self.appearance) = (false, Appearance::default()),
            "fldSimple" => self.end_field(scope.style),
            "table-cell" => {
                self.has_uncalculated_formula |= std::mem::take(&mut self.is_result_missing)
            }
            _ if scope.content == Content::HeaderCodes => {
                let codes = std::mem::take(&mut self.header_codes);
                self.push_aside(&decode_header_codes(&codes))
            }
            _ => {}
        }
    }

    fn push_run(&mut self, content: &str, style: RunStyle) {
        self.field_text.take_if(|_| !content.trim().is_empty());
        let style = self.changes.apply_style(style);
        self.push_paragraph_label(style);
        let appearance = match self.dialect {
            Dialect::Ooxml => self.appearance,
            _ => style.appearance,
        };
        self.text.push_run(content, RunStyle { is_script: self.is_script, appearance, ..style });
    }

    fn push_paragraph_label(&mut self, style: RunStyle) {
        let counter: &mut dyn ParagraphCounter = match self.dialect {
            Dialect::OpenDocument => &mut self.open_document_lists,
            _ => &mut self.numbering,
        };
        self.has_approximate_numbers |= self.paragraph.push_label(style, counter, &mut self.text);
    }

    fn end_odf_paragraph(&mut self, mark_style: RunStyle) {
        self.paragraph.mark_style = mark_style;
        self.has_approximate_numbers |=
            self.paragraph.end_paragraph(&mut self.open_document_lists, &mut self.text);
    }

    /// Inserts deleted `paragraphs` with the numbers that they had.
    fn push_deletion(&mut self, paragraphs: DeletedParagraphs, is_inserted: bool) {
        let style = RunStyle { is_deleted: true, is_inserted, ..RunStyle::default() };
        let current_item = self.paragraph.list_item.clone();
        let last_index = paragraphs.len() - 1;
        for (index, (item, mut text)) in paragraphs.into_iter().enumerate() {
            if last_index > 0 {
                self.paragraph.list_item = item;
            }
            if index < last_index || !text.primary.is_empty() {
                self.push_paragraph_label(style);
            }
            if index < last_index {
                text.push_text("\n");
                self.end_odf_paragraph(style);
            }
            self.text.push_deletion(&text, is_inserted);
        }
        self.paragraph.list_item = current_item;
    }

    fn push_content(&mut self, content: &str, scope: Scope) {
        match (scope.content, self.encoded_files.last_mut()) {
            (Content::Text, _) if self.has_symbol_font => {
                self.push_run(&decode_symbols(content), scope.style)
            }
            (Content::Text, _) if scope.has_symbol_style => {
                self.push_run(&decode_private_symbols(content), scope.style)
            }
            (Content::Text, _) => self.push_run(content, scope.style),
            (Content::FieldInstruction, _) => self
                .field_instructions
                .last_mut()
                .into_iter()
                .for_each(|text| text.push_str(content)),
            (Content::HeaderCodes, _) => self.header_codes.push_str(content),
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
            self.outer_paragraphs.push(std::mem::take(&mut self.paragraph));
            self.text.begin_aside();
        }
        scope
    }

    fn push_label(&mut self, label: Option<Label>) {
        if let Some(label) = label.filter(|label| label.text.contains(char::is_alphanumeric)) {
            self.has_approximate_numbers |= label.is_approximate;
            self.text.current.push_text(&(label.text + " "));
        }
    }

    fn end_field(&mut self, style: RunStyle) {
        if let Some(text) = self.field_text.take() {
            self.push_run(&text, style);
        }
    }

    /// Reads an element of a field or a content control.
    fn open_field_element(&mut self, element: &BytesStart, scope: &mut Scope) {
        let get_text = |name| get_attribute(element, name);
        match element.local_name().into_inner() {
            "instrText" | "delInstrText" => scope.content = Content::FieldInstruction,
            "fldSimple" => {
                self.field_text = get_text("instr").as_deref().and_then(get_displayed_text)
            }
            "fldChar" => match get_text("fldCharType").as_deref() {
                Some("begin") => self.field_instructions.push(String::new()),
                kind => {
                    let instruction = self.field_instructions.last_mut().map(std::mem::take);
                    let text = instruction.as_deref().and_then(get_displayed_text);
                    self.field_text = text.or(self.field_text.take());
                    if kind == Some("end") {
                        self.field_instructions.pop();
                        self.end_field(scope.style);
                    }
                }
            },
            "dataBinding" => {
                let value = get_text("xpath").and_then(|path| self.bound_values.get_value(&path));
                self.bound_value = value.map(str::to_owned);
            }
            "listItem" if self.bound_value.is_some() && get_text("value") == self.bound_value => {
                self.bound_value = get_text("displayText").or(self.bound_value.take())
            }
            // These controls do not display their value as text.
            "sdt" | "picture" | "checkbox" => self.bound_value = None,
            "date" => {
                let day = self.bound_value.as_deref().and_then(|value| value.get(..10));
                let is_stored = day
                    .zip(get_text("fullDate"))
                    .is_some_and(|(day, stored)| stored.starts_with(day));
                self.bound_value = day.filter(|_| !is_stored).map(str::to_owned);
            }
            "sdtContent" => {
                if let Some(value) = self.bound_value.take() {
                    self.push_run(&value, scope.style);
                    // The control may enclose whole paragraphs, or a part of a word.
                    (scope.content, scope.suffix) = (Content::Skipped, (" ", ""));
                }
            }
            _ => {}
        }
    }

    fn open_ooxml_element(&mut self, element: &BytesStart, scope: &mut Scope) {
        let label = self.slide_list.read_element(element);
        self.push_label(label);
        self.open_field_element(element, scope);
        if scope.is_in_run {
            self.run_styles.read_property(element, &mut self.appearance);
        }
        match element.local_name().into_inner() {
            "sdtPr" => scope.is_in_control_properties = true,
            // The type of a control, which can be a field of its own or continue a word.
            "text" if scope.is_in_control_properties => self.text.current.push_choice("", " "),
            "pPr" => scope.is_in_properties = true,
            "pPrChange" => {
                scope.is_in_earlier_properties = true;
                self.paragraph.earlier_reference = Some(Default::default());
            }
            "pStyle" | "numId" | "ilvl" if scope.is_in_earlier_properties => {
                self.paragraph.earlier_reference.get_or_insert_default().read_property(element)
            }
            _ if scope.is_in_earlier_properties => {}
            // This `ins` is a change of the list, and not of the paragraph mark.
            "numPr" => scope.is_in_properties = false,
            "ins" | "moveTo" if scope.is_in_properties => {
                self.paragraph.mark_style.is_inserted = true
            }
            "del" | "moveFrom" if scope.is_in_properties => {
                self.paragraph.mark_style.is_deleted = true
            }
            "rFonts" if !scope.is_in_properties => {
                self.has_symbol_font =
                    get_attribute(element, "ascii").is_some_and(|name| is_symbol_font(&name))
            }
            "sym" if get_attribute(element, "font").is_some_and(|name| is_symbol_font(&name)) => {
                let code = get_attribute(element, "char")
                    .and_then(|code| u32::from_str_radix(&code, 16).ok());
                self.push_run(&code.map_or(' ', decode_symbol).to_string(), scope.style)
            }
            "oddHeader" | "oddFooter" | "evenHeader" | "evenFooter" | "firstHeader"
            | "firstFooter" => scope.content = Content::HeaderCodes,
            "t" | "delText" => scope.content = Content::Text,
            // A value in a chart, and a comment on a slide or a cell.
            "v" | "text" => (scope.content, scope.suffix) = (Content::Text, ("\n", "\n")),
            "p" => (scope.suffix, scope.is_in_run) = (("\n", "\n"), false),
            "tbl" | "br" | "cr" => self.text.current.push_text("\n"),
            "tab" | "ptab" | "sym" => self.text.current.push_text(" "),
            "noBreakHyphen" => self.push_run("-", scope.style),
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
            "Fallback" | "rPrChange" => scope.content = Content::Skipped,
            "pStyle" | "numId" | "ilvl" => self.paragraph.reference.read_property(element),
            "r" => {
                (self.is_script, self.has_symbol_font) = (false, false);
                (self.appearance, scope.is_in_run) = (Appearance::default(), true);
            }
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
                    self.push_run(&get_attribute(element, "val").unwrap_or_default(), scope.style);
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
        // Deleted text is stored before the body, whose numbers it does not advance.
        scope.is_in_changes |= element.local_name().into_inner() == "tracked-changes";
        let lists = match scope.is_in_changes {
            true => &mut self.deleted_lists,
            false => &mut self.open_document_lists,
        };
        let item = lists.read_element(element, scope.list_depth);
        if scope.content != Content::Text {
            self.run_styles.read_definition(element);
        }
        if matches!(element.local_name().into_inner(), "p" | "h" | "span") {
            let name = get_attribute(element, "style-name").unwrap_or_default();
            let appearance = self.run_styles.get_appearance(&name);
            if appearance != Appearance::default() || element.local_name().into_inner() != "span" {
                scope.style.appearance = appearance;
            }
        }
        if let Some((paragraphs, is_inserted)) = self.changes.read_element(element) {
            self.push_deletion(paragraphs, is_inserted);
        }
        match element.local_name().into_inner() {
            "p" | "h" if std::mem::take(&mut scope.is_in_deletion) => {
                (scope.content, scope.is_aside, scope.is_deletion) = (Content::Text, true, true);
                self.deleted_item = item;
            }
            "p" | "h" => {
                self.paragraph.list_item = item.filter(|_| !scope.is_in_changes);
                (scope.content, scope.suffix) = (Content::Text, ("\n", "\n"));
                self.is_result_missing = false;
            }
            "table-cell" => self.is_result_missing = get_attribute(element, "formula").is_some(),
            "header-decl" | "footer-decl" | "date-time-decl" => {
                (scope.content, scope.is_aside) = (Content::Text, true)
            }
            "rect" | "ellipse" | "circle" | "line" | "polyline" | "polygon" | "regular-polygon"
            | "path" | "connector" | "measure" | "caption"
                if element.name().into_inner().starts_with("draw:") =>
            {
                (scope.content, scope.is_aside) = (Content::Markup, true)
            }
            // Only its style says whether a span is a superscript or continues the word.
            "span" => {
                scope.has_symbol_style = get_attribute(element, "style-name")
                    .is_some_and(|name| self.symbol_styles.contains(&name));
                self.text.current.push_choice("", " ");
                scope.suffix = ("", " ");
            }
            "style" => self.style_name = get_attribute(element, "name").unwrap_or_default(),
            "text-properties"
                if get_attribute(element, "font-name").is_some_and(|name| {
                    is_symbol_font(name.trim_end_matches(char::is_numeric))
                }) =>
            {
                self.symbol_styles.insert(std::mem::take(&mut self.style_name));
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
                (scope.content, scope.is_in_deletion) = (Content::Markup, true);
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
            "text" | "textarea" | "combobox" | "formatted-text" | "date" | "time" | "number"
            | "file" => self.push_attribute(element, "current-value"),
            "button" | "fixed-text" | "checkbox" | "radio" => self.push_attribute(element, "label"),
            "option"
                if get_attribute(element, "current-selected")
                    .or_else(|| get_attribute(element, "selected"))
                    .is_some_and(|value| value == "true") =>
            {
                self.push_attribute(element, "label")
            }
            _ => {}
        }
    }

    fn push_attribute(&mut self, element: &BytesStart, name: &str) {
        if let Some(value) = get_attribute(element, name) {
            self.push_aside(&value);
        }
    }

    fn push_aside(&mut self, text: &str) {
        self.text.begin_aside();
        self.text.current.push_text(text);
        self.text.end_aside();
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
