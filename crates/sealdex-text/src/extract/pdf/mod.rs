//! The text of a PDF.
//!
//! A page holds positioned glyphs, not words. hayro interprets it into a [`page::PageContent`],
//! [`lines`] groups the glyphs into lines, and [`flow`] joins the lines. A page with text that is
//! not in its text layer is rendered for OCR. [`objects`] reads what is stored outside the pages.

mod flow;
mod lines;
mod margins;
mod objects;
mod ocr_layer;
mod page;
mod words;

use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::HashSet;
use hayro::vello_cpu::color::palette::css::WHITE;
use hayro::{PixmapSettings, RenderCache, RenderSettings};
use hayro_interpret::hayro_syntax::page::Page;
use hayro_interpret::hayro_syntax::{LoadPdfError, Pdf};
use hayro_interpret::kurbo::Rect;
use hayro_interpret::{InterpreterCache, InterpreterSettings, InterpreterWarning};
use image::{GenericImageView, GrayImage, Luma, imageops};

use super::error::{ExtractError, Result};
use super::event::ImageRole;
use super::output::Output;
use super::scan::encode_page;
use flow::TextFlow;
use page::PageContent;

const OCR_PIXELS_PER_POINT: f32 = 300.0 / 72.0;
const MAX_RENDERED_SIDE_PIXELS: f32 = 5000.0;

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
    output.add_date(objects::get_creation_date(&pdf));
    extract_pages(&pdf, output);
    objects::extract_objects(&pdf, output);
    // hayro recovers what it can from a truncated file, without an error.
    if !bytes.windows(5).rev().take(1 << 16).any(|window| window == b"%%EOF") {
        return Err(ExtractError::damaged("PDF", "the file is truncated"));
    }
    Ok(())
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
    let mut unreadable_count = 0;
    let mut textless_count = 0;
    let mut unrecognized_count = 0;
    for (index, page) in pdf.pages().iter().enumerate() {
        output.read_section(&format!("page {}", index + 1), |output| {
            let content = PageContent::interpret(page, &cache, &settings);
            let rendering = LazyCell::new(|| render_page(page));
            let has_ocr_layer = content.layer.covers_graphics(|| &*rendering);
            let is_unreadable =
                has_unsupported_font.swap(false, Relaxed) || content.has_unmapped_words();
            let needs_ocr = is_unreadable || !has_ocr_layer && content.has_unread_graphics();
            let is_scan = is_unreadable
                || content.is_mostly_image() && content.glyphs.len() < MIN_BODY_GLYPHS
                || content.glyphs.is_empty();
            let pictures = match has_ocr_layer {
                true => Vec::new(),
                false => content.find_new_pictures(&mut seen_pictures),
            };
            unreadable_count += usize::from(is_unreadable);
            textless_count += usize::from(content.glyphs.is_empty() && !needs_ocr);
            flow.add_page(
                lines::build_lines(content.glyphs),
                page.render_dimensions().1.into(),
                output,
            );
            if !needs_ocr && pictures.is_empty() {
                return Ok(());
            }
            if !output.has_ocr {
                unrecognized_count += 1;
                return Ok(());
            }
            let (image, scale) = &*rendering;
            let (file, role) = match (needs_ocr, is_scan) {
                (false, _) => (
                    encode_page(&crop_pictures(image, *scale, &pictures), true),
                    ImageRole::SmallPicture,
                ),
                (true, false) => (encode_page(image, true), ImageRole::PageWithText),
                (true, true) => (encode_page(image, true), ImageRole::Scan),
            };
            output.request_ocr(file, role)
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

/// Returns the image of the page, and its pixels per point.
fn render_page(page: &Page) -> (GrayImage, f64) {
    let (width, height) = page.render_dimensions();
    let scale = OCR_PIXELS_PER_POINT.min(MAX_RENDERED_SIDE_PIXELS / width.max(height));
    let pixmap = hayro::render(
        page,
        &RenderCache::new(),
        &InterpreterSettings::default(),
        &RenderSettings { force_image_interpolation: true, ..RenderSettings::default() },
        &PixmapSettings { x_scale: scale, y_scale: scale, bg_color: WHITE },
    );
    let mut image = GrayImage::new(pixmap.width().into(), pixmap.height().into());
    for (value, pixel) in image.iter_mut().zip(pixmap.data()) {
        *value =
            ((u16::from(pixel.r) * 5 + u16::from(pixel.g) * 9 + u16::from(pixel.b) * 2) / 16) as u8;
    }
    (image, scale.into())
}

/// Returns the smallest area of `page` that contains `pictures`, with all else in it erased.
fn crop_pictures(page: &GrayImage, scale: f64, pictures: &[Rect]) -> GrayImage {
    let page_bounds = Rect::new(0.0, 0.0, page.width().into(), page.height().into());
    let areas = (pictures.iter())
        .map(|bounds| bounds.scale_from_origin(scale).round().intersect(page_bounds))
        .filter(|area| area.area() > 0.0);
    let union =
        areas.clone().reduce(|left, right| left.union(right)).unwrap_or_default().inflate(8.0, 8.0);
    let mut cropped =
        GrayImage::from_pixel(union.width() as u32, union.height() as u32, Luma([u8::MAX]));
    for area in areas {
        let picture =
            page.view(area.x0 as u32, area.y0 as u32, area.width() as u32, area.height() as u32);
        imageops::replace(
            &mut cropped,
            &*picture,
            (area.x0 - union.x0) as i64,
            (area.y0 - union.y0) as i64,
        );
    }
    cropped
}
