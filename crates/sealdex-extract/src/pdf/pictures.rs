//! Renders a page, or the pictures and outlined letters on it, for OCR.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::HashSet;
use hayro::vello_cpu::color::palette::css::WHITE;
use hayro::{PixmapSettings, RenderCache, RenderSettings};
use hayro_interpret::hayro_syntax::page::Page;
use hayro_interpret::kurbo::Rect;
use hayro_interpret::{InterpreterSettings, InterpreterWarning};
use image::{GenericImageView, GrayImage, Luma, imageops};

use super::outlines::Passage;
use super::page::Picture;
use crate::event::ImageRole;
use crate::limits::MIN_PICTURE_PIXELS;

const OCR_PIXELS_PER_POINT: f32 = 300.0 / 72.0;
const MAX_RENDERED_SIDE_PIXELS: f32 = 5000.0;
/// The pictures of a page that are each recognized on their own, in any orientation.
const MAX_SEPARATE_PICTURES: usize = 8;
/// Outlines with fewer distinct letter shapes are probably a logo.
const MIN_TEXT_SHAPES: usize = 6;

/// Returns the image of the page, and its pixels per point.
pub(super) fn render_page(page: &Page, has_invalid_image: &Arc<AtomicBool>) -> (GrayImage, f64) {
    let (width, height) = page.render_dimensions();
    let scale = OCR_PIXELS_PER_POINT.min(MAX_RENDERED_SIDE_PIXELS / width.max(height));
    let flag = has_invalid_image.clone();
    let warning_sink = Arc::new(move |warning| {
        flag.fetch_or(matches!(warning, InterpreterWarning::ImageDecodeFailure), Relaxed);
    });
    let pixmap = hayro::render(
        page,
        &RenderCache::new(),
        &InterpreterSettings { warning_sink, ..InterpreterSettings::default() },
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

/// Returns the areas to recognize together. Pictures that touch may be strips of one.
pub(super) fn group_pictures(pictures: &[Picture]) -> Vec<(Vec<Rect>, ImageRole)> {
    let mut groups: Vec<Vec<Picture>> = Vec::new();
    for &picture in pictures {
        let area = picture.bounds.inflate(1.0, 1.0);
        let is_adjacent =
            |group: &Vec<Picture>| group.last().is_some_and(|last| last.bounds.overlaps(area));
        match groups.iter().rposition(is_adjacent) {
            Some(index) => groups[index].push(picture),
            None if groups.len() > MAX_SEPARATE_PICTURES => groups[0].push(picture),
            None => groups.push(vec![picture]),
        }
    }
    let describe_group = |group: Vec<Picture>| {
        let is_large = group.iter().any(|picture| picture.pixel_count >= MIN_PICTURE_PIXELS);
        let role = if is_large { ImageRole::Stamp } else { ImageRole::SmallPicture };
        (group.iter().map(|picture| picture.bounds).collect(), role)
    };
    groups.into_iter().map(describe_group).collect()
}

/// Returns the images of the `passages` that are not in `seen`. A watermark recurs on every page.
pub(super) fn select_new_passages(
    passages: Vec<Passage>,
    seen: &mut HashSet<u64>,
) -> Vec<(GrayImage, ImageRole)> {
    let select_passage = |Passage { image, shape_count }| {
        let role = ImageRole::Outlines { is_long: shape_count >= MIN_TEXT_SHAPES };
        seen.insert(seen.hasher().hash_one(image.as_raw())).then_some((image, role))
    };
    passages.into_iter().filter_map(select_passage).collect()
}

/// Returns the smallest area of `page` that contains `pictures`, with all else in it erased.
pub(super) fn crop_pictures(page: &GrayImage, scale: f64, pictures: &[Rect]) -> GrayImage {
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
