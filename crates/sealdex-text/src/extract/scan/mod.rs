//! Prepares images for OCR, inside the parser's sandbox.

mod cleanup;
pub(super) mod tiff;

use std::io::Cursor;

use image::imageops::{self, FilterType};
use image::{DynamicImage, GrayImage, ImageReader, Luma};

use super::event::ImageRole;
use super::limits::MIN_LEGIBLE_SIDE_PIXELS;

/// An image with a shorter side is at the resolution of a screen, which tesseract reads poorly.
const MAX_ENLARGED_SIDE_PIXELS: u32 = 300;

/// PGM has no field for the resolution, so a comment states it.
pub(super) const RENDERED_PAGE_START: &[u8] = b"P5\n# 300 dpi\n";

/// Returns the images that tesseract has to read for one page. The first holds the displayed text.
pub(super) fn prepare_page(bytes: Vec<u8>, role: ImageRole) -> Vec<(Vec<u8>, ImageRole)> {
    // tesseract has more decoders, and reports an image that it cannot read either.
    let Ok(mut page) = image::load_from_memory(&bytes).map(convert_to_gray) else {
        return vec![(bytes, role)];
    };
    let (width, height) = page.dimensions();
    if role != ImageRole::Scan && page.iter().all(|&value| value == page.as_raw()[0]) {
        return Vec::new();
    }
    let is_rendered = bytes.starts_with(RENDERED_PAGE_START);
    let encode_page = |page: &GrayImage| encode_page(page, is_rendered);
    let mut original = bytes;
    if width.min(height) < MAX_ENLARGED_SIDE_PIXELS
        && width.max(height) < 4 * MAX_ENLARGED_SIDE_PIXELS
    {
        page = imageops::resize(&page, 3 * width, 3 * height, FilterType::CatmullRom);
        original = encode_page(&page);
    }
    let mut normalized = cleanup::normalize_contrast(&page);
    let has_hidden_ink = cleanup::has_hidden_ink(&page, &normalized);
    if let Some(angle) = cleanup::measure_skew(&normalized) {
        page = cleanup::rotate_page(&page, angle);
        original = encode_page(&page);
        normalized = cleanup::rotate_page(&normalized, angle);
    }
    let second_role = if role == ImageRole::SmallPicture { role } else { ImageRole::PageWithText };
    let second_pass = has_hidden_ink.then(|| (encode_page(&normalized), second_role));
    let light_text = cleanup::isolate_light_text(&page)
        .map(|text| (encode_page(&text), ImageRole::SmallPicture));
    [(original, role)].into_iter().chain(second_pass).chain(light_text).collect()
}

pub(super) fn get_dimensions(bytes: &[u8]) -> Option<(u32, u32)> {
    ImageReader::new(Cursor::new(bytes)).with_guessed_format().ok()?.into_dimensions().ok()
}

/// Whether an image has room for a word. Spacers, rules and icons do not.
pub(super) fn is_legible(width: u32, height: u32) -> bool {
    width.min(height) >= MIN_LEGIBLE_SIDE_PIXELS && width.max(height) > 4 * MIN_LEGIBLE_SIDE_PIXELS
}

/// Returns `page` in PGM format. `is_rendered` says that it has the resolution of a rendered page.
pub(super) fn encode_page(page: &GrayImage, is_rendered: bool) -> Vec<u8> {
    let start = if is_rendered { RENDERED_PAGE_START } else { b"P5\n" };
    [start, format!("{} {}\n255\n", page.width(), page.height()).as_bytes(), page.as_raw()].concat()
}

/// Puts transparent pixels on a white background.
fn convert_to_gray(image: DynamicImage) -> GrayImage {
    if !image.has_alpha() {
        return image.into_luma8();
    }
    let image = image.into_luma_alpha8();
    GrayImage::from_fn(image.width(), image.height(), |x, y| {
        let [value, alpha] = image[(x, y)].0.map(u32::from);
        Luma([(255 - (255 - value) * alpha / 255) as u8])
    })
}
