//! Corrects what makes tesseract drop text silently: skew, and one threshold for a whole page.

use image::imageops::interpolate_bilinear;
use image::{GrayImage, Luma};

/// The side of a square whose pixels share their ink and background levels.
const TILE_PIXELS: usize = 4;
/// A smaller difference between gray levels is noise, or shows through from the back of the sheet.
const MIN_CONTRAST: u8 = 36;
/// Dark areas wider than this number of tiles on each side are background, such as a highlight.
const STROKE_RADIUS_TILES: usize = 2;
/// About the ink of a short word.
const MIN_HIDDEN_PIXELS: usize = 150;
const MAX_SKEW_DEGREES: f32 = 45.0;
/// tesseract corrects less skew by itself.
const MIN_SKEW_DEGREES: f32 = 1.0;
const SKEW_STEP_DEGREES: f32 = 0.25;
const SKEW_SAMPLE_COUNT: usize = 20_000;

/// One gray level for each tile of a page.
struct Tiles {
    column_count: usize,
    values: Vec<u8>,
}

impl Tiles {
    fn reduce_page(page: &GrayImage, select: impl Fn(u8, u8) -> u8) -> Self {
        let width = page.width() as usize;
        let mut values = Vec::new();
        for band in page.chunks(width * TILE_PIXELS) {
            let mut merged = band[..width].to_vec();
            for row in band.chunks(width) {
                merged
                    .iter_mut()
                    .zip(row)
                    .for_each(|(value, &other)| *value = select(*value, other));
            }
            values.extend(
                merged.chunks(TILE_PIXELS).filter_map(|tile| tile.iter().copied().reduce(&select)),
            );
        }
        Self { column_count: width.div_ceil(TILE_PIXELS), values }
    }

    /// Replaces each value by the one that `select` prefers within `radius` tiles.
    fn filter_values(mut self, radius: usize, select: impl Fn(u8, u8) -> u8) -> Self {
        for _ in 0..radius {
            for (length, stride) in [(self.column_count, 1), (self.values.len(), self.column_count)]
            {
                for values in self.values.chunks_mut(length) {
                    let previous = values.to_vec();
                    for index in stride..length {
                        values[index] = select(values[index], previous[index - stride]);
                        values[index - stride] = select(values[index - stride], previous[index]);
                    }
                }
            }
        }
        self
    }

    fn get_value(&self, x: u32, y: u32) -> u8 {
        self.values[y as usize / TILE_PIXELS * self.column_count + x as usize / TILE_PIXELS]
    }
}

/// Returns the local gray level of the ink, and that of the background (a morphological closing).
fn estimate_levels(page: &GrayImage) -> (Tiles, Tiles) {
    let background = Tiles::reduce_page(page, u8::max).filter_values(STROKE_RADIUS_TILES, u8::max);
    (
        Tiles::reduce_page(page, u8::min).filter_values(STROKE_RADIUS_TILES, u8::min),
        background.filter_values(STROKE_RADIUS_TILES, u8::min),
    )
}

/// Makes the local background white and the local ink black.
pub(super) fn normalize_contrast(page: &GrayImage) -> GrayImage {
    let (ink, background) = estimate_levels(page);
    GrayImage::from_fn(page.width(), page.height(), |x, y| {
        let ink = ink.get_value(x, y);
        Luma([match background.get_value(x, y).saturating_sub(ink) {
            ..MIN_CONTRAST => u8::MAX,
            contrast => {
                (u32::from(page[(x, y)][0] - ink) * 255 / u32::from(contrast)).min(255) as u8
            }
        }])
    })
}

/// Whether tesseract's global threshold fails to separate some ink from its background.
pub(super) fn has_hidden_ink(page: &GrayImage, normalized: &GrayImage) -> bool {
    let threshold = compute_threshold(page);
    let (ink, background) = estimate_levels(page);
    let mut hidden = list_ink_pixels(normalized).filter(|&(x, y)| {
        let ink = ink.get_value(x, y);
        let background = background.get_value(x, y);
        let margin = (background - ink) / 4;
        !(ink + margin..background - margin).contains(&threshold)
    });
    hidden.nth(MIN_HIDDEN_PIXELS).is_some()
}

/// Returns only the light text on shaded bands, such as table headings, as black on white.
pub(super) fn isolate_light_text(page: &GrayImage) -> Option<GrayImage> {
    const RADIUS_TILES: usize = 3;
    // An opening removes the light strokes, and a closing then removes all but large dark areas.
    let shading = Tiles::reduce_page(page, u8::max)
        .filter_values(RADIUS_TILES, u8::min)
        .filter_values(2 * RADIUS_TILES, u8::max)
        .filter_values(RADIUS_TILES, u8::min);
    let text = GrayImage::from_fn(page.width(), page.height(), |x, y| {
        let level = shading.get_value(x, y);
        let is_ink =
            page[(x, y)][0] > level.saturating_add(MIN_CONTRAST).max(level.midpoint(u8::MAX));
        Luma([if is_ink { 0 } else { u8::MAX }])
    });
    let has_word = list_ink_pixels(&text).nth(MIN_HIDDEN_PIXELS).is_some();
    has_word.then_some(text)
}

/// Returns the level midway between the means of the darker and the lighter pixels (Otsu's method).
fn compute_threshold(page: &GrayImage) -> u8 {
    let mut histogram = [0.0_f64; 256];
    page.iter().for_each(|&value| histogram[usize::from(value)] += 1.0);
    let splits = (1..256).map(|split| {
        let [(dark_count, dark), (light_count, light)] = [0..split, split..256].map(|levels| {
            let count: f64 = histogram[levels.clone()].iter().sum();
            (
                count,
                levels.map(|level| level as f64 * histogram[level]).sum::<f64>() / count.max(1.0),
            )
        });
        (dark_count * light_count * (light - dark).powi(2), dark.midpoint(light) as u8)
    });
    splits.max_by(|left, right| left.0.total_cmp(&right.0)).map_or(0, |split| split.1)
}

fn list_ink_pixels(page: &GrayImage) -> impl Iterator<Item = (u32, u32)> + Clone {
    page.enumerate_pixels().filter(|(_, _, pixel)| pixel[0] < 128).map(|(x, y, _)| (x, y))
}

/// Returns the angle in radians at which the ink forms the most distinct rows or columns, if that
/// is clearly not the angle of the page's edges.
pub(super) fn measure_skew(page: &GrayImage) -> Option<f32> {
    let ink = list_ink_pixels(page);
    let points: Vec<_> = ink.clone().step_by(ink.count() / SKEW_SAMPLE_COUNT + 1).collect();
    let extent = (page.width() + page.height()) as usize;
    let score_direction = |degrees: f32| -> i64 {
        let (sine, cosine) = degrees.to_radians().sin_cos();
        let mut counts = vec![0_i64; 2 * extent / TILE_PIXELS + 1];
        for &(x, y) in &points {
            counts[(y as f32 * cosine - x as f32 * sine + extent as f32) as usize / TILE_PIXELS] +=
                1;
        }
        counts.windows(2).map(|pair| (pair[0] - pair[1]).pow(2)).sum()
    };
    let score_angle = |degrees| score_direction(degrees).max(score_direction(degrees + 90.0));
    let step_count = (MAX_SKEW_DEGREES / SKEW_STEP_DEGREES) as i32;
    let angles = (1 - step_count..step_count).map(|step| step as f32 * SKEW_STEP_DEGREES);
    let best = angles.max_by_key(|&degrees| score_angle(degrees))?;
    (best.abs() >= MIN_SKEW_DEGREES && score_angle(best) > 2 * score_angle(0.0))
        .then(|| best.to_radians())
}

/// Rotates `page` by `-angle`, on a canvas that holds all of it.
pub(super) fn rotate_page(page: &GrayImage, angle: f32) -> GrayImage {
    let (sine, cosine) = angle.sin_cos();
    let [width, height] = [page.width(), page.height()].map(|side| side as f32);
    let new_width = width * cosine + height * sine.abs();
    let new_height = height * cosine + width * sine.abs();
    GrayImage::from_fn(new_width as u32, new_height as u32, |x, y| {
        let x = x as f32 - new_width / 2.0;
        let y = y as f32 - new_height / 2.0;
        let source_x = x * cosine - y * sine + width / 2.0;
        let source_y = x * sine + y * cosine + height / 2.0;
        interpolate_bilinear(page, source_x, source_y).unwrap_or(Luma([u8::MAX]))
    })
}
