//! The text of a PDF.
//!
//! A page holds positioned glyphs, not words. hayro interprets it into a [`page::PageContent`],
//! [`lines`] groups the glyphs into lines, and [`flow`] joins the lines. A page with text that is
//! not in its text layer is rendered for OCR. [`objects`] reads what is stored outside the pages.

mod columns;
mod dates;
mod decorations;
mod flow;
mod footnotes;
mod integrity;
mod lines;
mod margins;
mod numbered_rows;
mod objects;
mod ocr_layer;
mod outlines;
mod page;
mod pictures;
mod words;

use std::cell::LazyCell;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::HashSet;
use hayro_interpret::hayro_syntax::{LoadPdfError, Pdf};
use hayro_interpret::{InterpreterCache, InterpreterSettings, InterpreterWarning};

use super::error::{ExtractError, Result};
use super::event::ImageRole;
use super::output::Output;
use super::scan::encode_page;
use flow::TextFlow;
use page::PageContent;
use pictures::{crop_pictures, group_pictures, render_page, select_new_passages};

/// A page with fewer glyphs over an image is a scan with a stamp or a header.
const MIN_BODY_GLYPHS: usize = 300;

pub(super) fn extract_text(bytes: &[u8], output: &mut Output) -> Result {
    let pdf = Pdf::new(bytes.to_vec()).map_err(|error| match error {
        LoadPdfError::Decryption(_) => ExtractError::Encrypted { format: "PDF" },
        _ if memchr::memmem::find(bytes, b"/Encrypt").is_some() => {
            ExtractError::Encrypted { format: "PDF" }
        }
        _ => ExtractError::damaged("PDF", "no pages were found"),
    })?;
    dates::add_creation_date(&pdf, bytes, output);
    extract_pages(&pdf, output);
    objects::extract_objects(&pdf, output);
    // hayro recovers what it can from a truncated file, without an error.
    if !bytes.windows(5).rev().take(1 << 16).any(|window| window == b"%%EOF") {
        return Err(ExtractError::damaged("PDF", "the file is truncated"));
    }
    integrity::check_integrity(&pdf)
}

fn extract_pages(pdf: &Pdf, output: &mut Output) {
    let has_unsupported_font = Arc::new(AtomicBool::new(false));
    let flag = has_unsupported_font.clone();
    let warning_sink = Arc::new(move |warning| {
        flag.fetch_or(matches!(warning, InterpreterWarning::UnsupportedFont), Relaxed);
    });
    let settings = InterpreterSettings { warning_sink, ..InterpreterSettings::default() };
    let cache = InterpreterCache::new();
    let mut flow = TextFlow::default();
    let mut seen_pictures = HashSet::default();
    let mut seen_outlines = HashSet::default();
    let mut unreadable_count = 0;
    let mut textless_count = 0;
    let mut unrecognized_count = 0;
    for (index, page) in pdf.pages().iter().enumerate() {
        output.read_section(&format!("page {}", index + 1), |output| {
            let has_invalid_image = Arc::new(AtomicBool::new(false));
            let mut content = PageContent::interpret(page, &cache, &settings);
            let rendering = LazyCell::new(|| render_page(page, &has_invalid_image));
            let has_ocr_layer = content.layer.covers_graphics(|| &*rendering);
            if content.layer.is_over_graphics() {
                output.mark_ocr_text();
            }
            let (has_unmapped_word, has_unmapped_font) = content.find_unmapped_words();
            let is_unreadable = has_unsupported_font.swap(false, Relaxed) || has_unmapped_font;
            // Without other text, the page's own OCR reads the outlines.
            let passages = match content.glyphs.is_empty() {
                true => Some(Vec::new()),
                false => content.outlines.render_passages(),
            };
            let needs_ocr = is_unreadable
                || has_unmapped_word
                || !has_ocr_layer && (content.has_unread_graphics() || passages.is_none());
            let is_scan = is_unreadable
                || content.is_mostly_image() && content.glyphs.len() < MIN_BODY_GLYPHS
                || content.glyphs.is_empty();
            let passages = select_new_passages(passages.unwrap_or_default(), &mut seen_outlines);
            let pictures = match has_ocr_layer {
                true => Vec::new(),
                false => content.find_new_pictures(&mut seen_pictures),
            };
            unreadable_count += usize::from(is_unreadable);
            textless_count += usize::from(content.glyphs.is_empty() && !needs_ocr);
            let has_glyphs = !content.glyphs.is_empty();
            let lines = lines::build_lines(mem::take(&mut content.glyphs));
            flow.add_page(lines, &content.rules, page.render_dimensions().1.into(), output);
            if !(is_scan && needs_ocr) && has_glyphs {
                output.add_text_page(flow.format_last_body());
            }
            for line in content.pattern_lines {
                output.add_alternative(&line);
            }
            if !needs_ocr && pictures.is_empty() && passages.is_empty() {
                return Ok(());
            }
            if !output.has_ocr {
                unrecognized_count += 1;
                return Ok(());
            }
            if needs_ocr {
                let role = if is_scan { ImageRole::Scan } else { ImageRole::PageWithText };
                output.request_ocr(encode_page(&rendering.0, true), role)?;
            }
            let crops = group_pictures(&pictures)
                .into_iter()
                .map(|(areas, role)| (crop_pictures(&rendering.0, rendering.1, &areas), role));
            for (image, role) in crops.chain(passages) {
                // The page's own OCR already reports uncertain words.
                let role = if needs_ocr { role.omit_warning() } else { role };
                output.request_ocr(encode_page(&image, true), role)?;
            }
            match has_invalid_image.load(Relaxed) {
                true => Err(ExtractError::damaged("PDF", "a picture cannot be decoded")),
                false => Ok(()),
            }
        });
    }
    for (count, problem) in [
        (unreadable_count, "use a font that cannot be converted to text"),
        (
            unrecognized_count,
            "have no text layer for some or all of their content, and tesseract is not installed for OCR",
        ),
        (textless_count, "have no text layer and no image"),
    ] {
        if count > 0 {
            output.add_warning(format!("{count} of {} pages {problem}", pdf.pages().len()));
        }
    }
}
