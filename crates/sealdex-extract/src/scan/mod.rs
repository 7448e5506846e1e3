//! Prepares images for OCR, inside the parser's sandbox.

mod cleanup;
pub(super) mod frames;
mod redline;
pub(super) mod tiff;

use std::io::Cursor;

use image::imageops::{self, FilterType};
use image::{DynamicImage, GrayImage, ImageReader, Luma};

use super::event::ImageRole;
use super::limits::MIN_LEGIBLE_SIDE_PIXELS;

/// An image with a shorter side is at the resolution of a screen, which tesseract reads poorly.
pub(super) const MAX_ENLARGED_SIDE_PIXELS: u32 = 300;

/// Lighter ink is illegible on a white background.
const MIN_LIGHT_INK_LEVEL: u8 = 200;
/// A row of pixels crosses this many strokes of a short word.
const MIN_WORD_STROKES: usize = 4;

/// PGM has no field for the resolution, so a comment states it.
pub(super) const RENDERED_PAGE_START: &[u8] = b"P5\n# 300 dpi\n";

/// Returns the images that tesseract has to read for one page. The first holds the displayed text,
/// and the versions of a redline are last.
pub(super) fn prepare_page(bytes: Vec<u8>, role: ImageRole) -> Vec<(Vec<u8>, ImageRole)> {
    // tesseract has more decoders, and reports an image that it cannot read either.
    let Ok(image) = image::load_from_memory(&bytes) else {
        return vec![(bytes, role)];
    };
    let light_ink = isolate_light_ink(&image);
    let mut passes = list_passes(convert_to_gray(image), bytes, role);
    if let Some(page) = light_ink {
        let role = if passes.is_empty() { role } else { ImageRole::SmallPicture };
        let bytes = encode_page(&page, false);
        passes.extend(list_passes(page, bytes, role));
    }
    passes.sort_by_key(|(_, role)| role.is_redline_version());
    passes
}

/// `page` is the decoded form of `bytes`.
fn list_passes(mut page: GrayImage, bytes: Vec<u8>, role: ImageRole) -> Vec<(Vec<u8>, ImageRole)> {
    let (width, height) = page.dimensions();
    if role != ImageRole::Scan && page.iter().all(|&value| value == page.as_raw()[0]) {
        return Vec::new();
    }
    let is_rendered = bytes.starts_with(RENDERED_PAGE_START);
    let encode_page = |page: &GrayImage| encode_page(page, is_rendered);
    // Only PGM can be rotated after the worker process.
    let mut original = if role.is_single_block() { encode_page(&page) } else { bytes };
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
    // These are black on white, so a second pass would read only noise.
    if matches!(role, ImageRole::Outlines { .. }) {
        return vec![(original, role)];
    }
    let second_role =
        if role.is_single_block() { ImageRole::SmallPicture } else { ImageRole::PageWithText };
    let second_pass = has_hidden_ink.then(|| (encode_page(&normalized), second_role));
    let light_text =
        cleanup::isolate_light_text(&page).map(|text| (encode_page(&text), ImageRole::LightText));
    let version_role = ImageRole::RedlineVersion { is_single_block: role.is_single_block() };
    let versions = redline::draw_versions(&normalized).into_iter().flatten();
    let versions = versions.map(|version| (encode_page(&version), version_role));
    [(original, role)].into_iter().chain(second_pass).chain(light_text).chain(versions).collect()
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

/// Returns the other three orientations of `file`, if [`encode_page`] wrote it.
pub(super) fn list_rotations(file: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let is_rendered = file.starts_with(RENDERED_PAGE_START);
    // This runs outside the sandbox, so it uses no general decoder.
    let decode_page = move || {
        let body = file.strip_prefix(RENDERED_PAGE_START).or(file.strip_prefix(b"P5\n"))?;
        let mut lines = body.splitn(3, |&byte| byte == b'\n');
        let (width, height) = str::from_utf8(lines.next()?).ok()?.split_once(' ')?;
        let (width, height) = (width.parse().ok()?, height.parse().ok()?);
        GrayImage::from_raw(width, height, lines.nth(1)?.to_vec())
            .filter(|_| is_legible(width, height))
    };
    let rotations: [fn(&GrayImage) -> GrayImage; 3] =
        [imageops::rotate180, imageops::rotate90, imageops::rotate270];
    rotations
        .into_iter()
        .map_while(move |rotate| Some(encode_page(&rotate(&decode_page()?), is_rendered)))
}

/// If `image` has light strokes on transparency, as for a dark slide, returns them as black on white.
fn isolate_light_ink(image: &DynamicImage) -> Option<GrayImage> {
    let image = image.has_alpha().then(|| image.to_luma_alpha8())?;
    let page = GrayImage::from_fn(image.width(), image.height(), |x, y| {
        let [value, alpha] = image[(x, y)].0.map(u32::from);
        Luma([(255 - value * alpha / 255) as u8])
    });
    // The edges of an opaque white background are too few: a row of text has many.
    let count_strokes = |y| {
        let is_clear = |x| image[(x, y)][1] < u8::MAX / 4;
        let is_light = |x| !is_clear(x) && image[(x, y)][0] >= MIN_LIGHT_INK_LEVEL;
        (1..image.width()).filter(|&x| is_clear(x - 1) && is_light(x)).count()
    };
    (0..image.height()).any(|y| count_strokes(y) >= MIN_WORD_STROKES).then_some(page)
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
