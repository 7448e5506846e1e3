//! DOC, XLS, XLSX, PPT and PPTX, through `office_oxide`.

use std::io::Cursor;
use std::mem;

use indexmap::IndexSet;
use office_oxide::cfb::CfbReader;
use office_oxide::ir::{DocumentIR, Element, InlineContent, List, Section, VerticalAlign};
use office_oxide::options::ParseOptions;
use office_oxide::{Document, DocumentFormat};

use super::pictures::find_pictures;
use super::revisions::{self, Revisions};
use super::spreadsheet;
use crate::appearance::{Appearance, hash_property};
use crate::error::{ExtractError, Result};
use crate::format::OfficeFormat;
use crate::output::Output;
use crate::readings::Readings;
use sealdex_text::PART_SEPARATOR;

/// Part of the library's notice that its table model of a sheet is truncated. That model is not used.
const PADDING_NOTICE: &str = "rows are padded to the sheet's width";

pub(crate) fn extract_early_excel(bytes: &[u8], output: &mut Output) -> Result {
    output.add_warning(
        "numbers and dates in files of Excel 2 to 4 are indexed without their formats",
    );
    extract_text(bytes, OfficeFormat::Xls, &[], output)
}

/// `other_readings` come from the caller's own pass over the file. What the library omitted of
/// them is indexed too.
pub(crate) fn extract_text(
    bytes: &[u8],
    format: OfficeFormat,
    other_readings: &[&str],
    output: &mut Output,
) -> Result {
    let document = open_document(bytes, format, false)?;
    let losses = document.damage().into_iter().filter(|damage| damage.is_loss());
    for damage in losses.filter(|damage| !damage.to_string().contains(PADDING_NOTICE)) {
        output.add_warning(ExtractError::damaged(format.get_name(), damage));
    }
    if matches!(document.format(), DocumentFormat::Xls | DocumentFormat::Xlsx) {
        spreadsheet::extract_workbook(bytes, &document, other_readings, output);
        return Ok(());
    }
    let model = document.to_ir();
    output.add_written_date(model.metadata.created.as_deref().unwrap_or_default());
    let joined_text = Parts::render_document(model.clone(), false).text;
    let mut parts = Parts::render_document(model, true);
    let earlier_versions = match format {
        OfficeFormat::Doc => render_earlier_versions(bytes).unwrap_or_else(|error| {
            output.add_warning(format!("tracked deletions are not indexed: {error}"));
            String::new()
        }),
        _ => String::new(),
    };
    // The callers read the formatting of the other formats, of which the library omits some.
    let separated_text = if format == OfficeFormat::Ppt { &*parts.separated_text } else { "" };
    let alternatives =
        [other_readings, &[&joined_text, &earlier_versions, separated_text]].concat();
    output.add_text_with_alternatives(&parts.text, &alternatives);
    if format == OfficeFormat::Doc {
        parts.pictures.extend(find_stored_pictures(bytes));
    }
    // The pictures of a ZIP package are read as its members.
    if matches!(format, OfficeFormat::Doc | OfficeFormat::Ppt) {
        parts.pictures.iter().for_each(|picture| output.add_picture(picture));
    }
    Ok(())
}

/// Returns the text of a DOC before its tracked changes.
fn render_earlier_versions(bytes: &[u8]) -> Result<String> {
    let render_text = |bytes: &[u8], include_deletions| -> Result<String> {
        let model = open_document(bytes, OfficeFormat::Doc, include_deletions)?.to_ir();
        Ok(Parts::render_document(model.clone(), true).text
            + Parts::render_document(model, false).text.as_str())
    };
    let (mut text, copies) = match revisions::reject_changes(bytes) {
        Revisions::Rejected(copies) => (String::new(), copies),
        Revisions::Unknown(copies) => (render_text(bytes, true)?, copies),
    };
    for copy in copies {
        text += &render_text(&copy, false)?;
    }
    Ok(text)
}

/// The library returns only inline pictures. Those of floating shapes are outside the `Data` stream.
fn find_stored_pictures(bytes: &[u8]) -> Vec<Vec<u8>> {
    let Ok(mut file) = CfbReader::new(Cursor::new(bytes)) else { return Vec::new() };
    let names = ["WordDocument", "0Table", "1Table", "Data"];
    let streams = names.into_iter().filter_map(|name| file.open_stream(name).ok());
    streams.flat_map(|stream| find_pictures(&stream)).collect()
}

fn open_document(bytes: &[u8], format: OfficeFormat, include_deletions: bool) -> Result<Document> {
    let library_format =
        DocumentFormat::from_extension(format.get_name()).ok_or(ExtractError::Unsupported)?;
    let mut options = ParseOptions::default();
    options.include_hidden_text = true;
    options.include_deleted_text = include_deletions;
    let input = Cursor::new(bytes.to_vec());
    Document::from_reader_with(input, library_format, &options).map_err(|error| {
        // Each format has its own error type, and some report encryption only in their message.
        if error.to_string().contains("encrypted") {
            ExtractError::Encrypted { format: format.get_name() }
        } else {
            ExtractError::damaged(format.get_name(), error)
        }
    })
}

/// Renders the running text, followed by each header, note and text box as a part of its own.
#[derive(Default)]
struct Parts {
    text: String,
    asides: Vec<Vec<Element>>,
    pictures: IndexSet<Vec<u8>>,
    /// Whether superscripts and subscripts become words of their own.
    separates_scripts: bool,
    /// The paragraphs in which the appearance changes inside a word, with a space there.
    separated_text: String,
}

impl Parts {
    fn render_document(model: DocumentIR, separates_scripts: bool) -> Self {
        let mut parts = Self { separates_scripts, ..Self::default() };
        parts.render_sections(
            model.sections,
            matches!(model.metadata.format, DocumentFormat::Ppt | DocumentFormat::Pptx),
        );
        parts
    }

    fn render_sections(&mut self, sections: Vec<Section>, are_slides: bool) {
        for section in sections {
            let margins = [
                section.header,
                section.footer,
                section.first_page_header,
                section.first_page_footer,
                section.even_page_header,
                section.even_page_footer,
            ];
            self.asides.extend(margins.into_iter().flatten().map(|margin| margin.content));
            self.render_elements(section.elements);
            self.asides.extend(section.speaker_notes);
            self.text.push('\n');
            if are_slides {
                self.render_asides();
            }
        }
        self.render_asides();
    }

    fn render_asides(&mut self) {
        let mut rendered = IndexSet::new();
        while !self.asides.is_empty() {
            for aside in mem::take(&mut self.asides) {
                let start = self.text.len();
                self.text.push(PART_SEPARATOR);
                self.render_elements(aside);
                // Each section repeats its headers and footers.
                if !rendered.insert(self.text[start..].to_owned()) {
                    self.text.truncate(start);
                }
            }
        }
        self.text.push(PART_SEPARATOR);
    }

    fn render_elements(&mut self, mut elements: Vec<Element>) {
        self.detach_asides(&mut elements);
        let sections = vec![Section { elements, ..Section::default() }];
        self.text += &DocumentIR { metadata: Default::default(), sections }.plain_text();
    }

    fn detach_asides(&mut self, elements: &mut Vec<Element>) {
        elements.retain_mut(|element| {
            match element {
                Element::Heading(heading) if self.separates_scripts => {
                    self.separate_runs(&mut heading.content)
                }
                Element::Paragraph(paragraph) if self.separates_scripts => {
                    self.separate_runs(&mut paragraph.content)
                }
                Element::Table(table) => {
                    let cells = table.rows.iter_mut().flat_map(|row| &mut row.cells);
                    cells.for_each(|cell| self.detach_asides(&mut cell.content));
                }
                Element::List(list) => self.detach_list_asides(list),
                Element::TextBox(text_box) => self.asides.push(mem::take(&mut text_box.content)),
                Element::Footnote(note) | Element::Endnote(note) => {
                    self.asides.push(mem::take(&mut note.content));
                    return false;
                }
                Element::Image(image) => {
                    self.pictures.extend(image.data.take());
                    return false;
                }
                _ => {}
            }
            true
        });
    }

    fn separate_runs(&mut self, content: &mut [InlineContent]) {
        separate_scripts(content);
        let mut paragraph = Readings::default();
        for inline in content {
            let InlineContent::Text(span) = inline else {
                paragraph.push_text(" ");
                continue;
            };
            let color = span.color.filter(|&color| color != [0; 3]).map_or(0, hash_property);
            let is_underlined = span.underline.is_some();
            paragraph.push_formatted(
                &span.text,
                Appearance { color, is_underlined, ..Appearance::default() },
            );
        }
        self.separated_text.extend(
            paragraph
                .list_format_readings()
                .into_iter()
                .map(|text| format!("{text}{PART_SEPARATOR}")),
        );
    }

    fn detach_list_asides(&mut self, list: &mut List) {
        for item in &mut list.items {
            self.detach_asides(&mut item.content);
            item.nested.iter_mut().for_each(|nested| self.detach_list_asides(nested));
        }
    }
}

fn separate_scripts(content: &mut [InlineContent]) {
    for inline in content {
        if let InlineContent::Text(span) = inline
            && matches!(
                span.vertical_align,
                Some(VerticalAlign::Superscript | VerticalAlign::Subscript)
            )
        {
            span.text = format!(" {} ", span.text);
        }
    }
}
