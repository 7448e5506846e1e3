//! Records the glyphs that a page draws, and whether it draws anything else that may be text.

use std::mem;

use foldhash::{HashMap, HashSet};
use hayro_interpret::font::{self, GlyphRun, PositionedGlyph};
use hayro_interpret::hayro_cmap::{BfString, WritingMode};
use hayro_interpret::hayro_syntax::object::{self, Dict};
use hayro_interpret::hayro_syntax::page::Page;
use hayro_interpret::kurbo::{Affine, BezPath, PathEl, Point, Rect, Shape, Vec2};
use hayro_interpret::pattern::{Pattern, TilingPattern};
use hayro_interpret::util::TransformExt;
use hayro_interpret::{
    BlendMode, CacheKey, ClipPath, Context, Device, DrawMode, DrawProps, Image, ImageDrawProps,
    InterpreterCache, InterpreterSettings, Paint, SoftMask, interpret_page,
};

use super::decorations::Decorations;
use super::lines::build_lines;
use super::objects::decode_string;
use super::ocr_layer::OcrLayer;
use super::outlines::Outlines;
use super::words::Glyph;
use crate::appearance::Appearance;
use crate::limits::MIN_PICTURE_PIXELS;
use crate::scan::is_legible;

const GLYPH_UNITS_PER_EM: f64 = 1000.0;
/// Images that cover a smaller fraction of a page with text are recognized without the page.
const MIN_IMAGE_COVERAGE: f64 = 0.03;
/// A picture that covers a smaller fraction of a page may be a stamp, with an orientation of its own.
const MAX_STAMP_COVERAGE: f64 = 0.1;
/// A thicker shape is not a rule.
const MAX_RULE_POINTS: f64 = 2.0;
/// The rules of a page among which that of the footnotes is sought.
const MAX_RULES: usize = 1000;
/// Filled curve segments in about 30 letters that were converted to outlines.
const MIN_OUTLINE_CURVES: usize = 300;
/// Side of a cell, in points, of the grid in which overprinted glyphs are found.
const GRID_POINTS: f64 = 3.0;

/// An image that has room for a word.
#[derive(Clone, Copy)]
pub(super) struct Picture {
    key: u128,
    pub bounds: Rect,
    pub pixel_count: u64,
}

#[derive(Default)]
pub(super) struct PageContent {
    /// In drawing order, without spaces.
    pub glyphs: Vec<Glyph>,
    /// The text in the cells of tiling patterns.
    pub pattern_lines: Vec<String>,
    /// Horizontal lines.
    pub rules: Vec<Rect>,
    pub outlines: Outlines,
    decorations: Decorations,
    pictures: Vec<Picture>,
    /// For each tiling pattern, the pixels of the pictures in its cell, if that may show a word.
    pattern_pixels: HashMap<u128, Option<u64>>,
    follows_space: bool,
    /// The index of a glyph by its first character and grid cell.
    grid: HashMap<(char, i32, i32), usize>,
    /// For each open marked-content sequence, its first glyph and its `ActualText`.
    marked_content: Vec<(usize, Option<String>)>,
    previous_aspect_ratio: f64,
    pub layer: OcrLayer,
    curve_count: usize,
    image_pixels: u64,
    image_area: f64,
    page_area: f64,
}

impl PageContent {
    pub(super) fn interpret<'a>(
        page: &Page<'a>,
        cache: &InterpreterCache<'a>,
        settings: &InterpreterSettings,
    ) -> Self {
        let (width, height) = page.render_dimensions();
        let bounds = Rect::new(0.0, 0.0, width.into(), height.into());
        let transform = page.initial_transform(true).to_kurbo();
        let mut context = Context::new(transform, bounds, cache, page.xref(), settings.clone());
        let mut content = Self { page_area: bounds.area(), ..Self::default() };
        interpret_page(page, &mut context, &mut content);
        mem::take(&mut content.decorations).mark_glyphs(&mut content.glyphs);
        if content.curve_count >= MIN_OUTLINE_CURVES {
            content.layer.add_graphic(bounds);
        }
        content
    }

    /// Returns whether any word has a glyph without a Unicode value, and whether many have.
    /// Isolated ones are normal: bullets and mathematical symbols.
    pub(super) fn find_unmapped_words(&self) -> (bool, bool) {
        let is_unmapped = |glyph: &Glyph| {
            glyph.text.starts_with(
                |character| matches!(character, '\0'..' ' | '\u{e000}'..'\u{f900}' | '\u{fffd}'),
            )
        };
        let words =
            self.glyphs.chunk_by(|left, right| !right.follows_space && left.is_adjacent_to(right));
        let damaged_count =
            words.clone().filter(|word| word.len() > 2 && word.iter().any(is_unmapped)).count();
        let unmapped_count = self.glyphs.iter().filter(|glyph| is_unmapped(glyph)).count();
        let is_letter = |glyph: &Glyph| glyph.text.starts_with(char::is_alphanumeric);
        let is_damaged = |word: &[Glyph]| {
            word.iter().any(is_unmapped) && (word.len() > 2 || word.iter().any(is_letter))
        };
        (
            words.clone().any(is_damaged),
            damaged_count * 100 > words.count() || unmapped_count * 5 > self.glyphs.len(),
        )
    }

    /// Whether images or outlines may show text that the text layer lacks.
    pub(super) fn has_unread_graphics(&self) -> bool {
        if self.glyphs.is_empty() {
            return self.image_pixels > 0 || self.curve_count > 0 || self.outlines.has_letters();
        }
        let has_picture = self.image_pixels >= MIN_PICTURE_PIXELS
            && self.image_area >= MIN_IMAGE_COVERAGE * self.page_area;
        has_picture || self.is_mostly_image() || self.curve_count >= MIN_OUTLINE_CURVES
    }

    /// Returns the pictures that are not in `seen`, and that the OCR of the page may not read.
    pub(super) fn find_new_pictures(&self, seen: &mut HashSet<u128>) -> Vec<Picture> {
        let is_small = |picture: &&Picture| {
            !self.has_unread_graphics()
                || picture.bounds.area() < MAX_STAMP_COVERAGE * self.page_area
        };
        let pictures = self.pictures.iter().filter(is_small);
        pictures.filter(|picture| seen.insert(picture.key)).copied().collect()
    }

    /// Treats a pattern that fills `bounds` as a picture, if its cell has a picture or outlines.
    fn add_pattern(&mut self, pattern: &TilingPattern, bounds: Rect) {
        let key = pattern.cache_key();
        let pixel_count = *self.pattern_pixels.entry(key).or_insert_with(|| {
            let mut cell = Self::default();
            pattern.interpret(&mut cell, pattern.matrix);
            let lines = build_lines(cell.glyphs).lines.into_iter().map(|line| line.text.primary);
            let text = Vec::from_iter(lines).join(" ");
            self.pattern_lines.extend(cell.pattern_lines);
            self.pattern_lines.extend(Some(text).filter(|text| !text.is_empty()));
            let has_word = cell.outlines.render_passages().is_none_or(|found| !found.is_empty());
            (has_word || !cell.pictures.is_empty()).then_some(cell.image_pixels)
        });
        if let Some(pixel_count) = pixel_count {
            self.layer.add_graphic(bounds);
            self.pictures.push(Picture { key, bounds, pixel_count });
            self.image_pixels += pixel_count;
            self.image_area += bounds.area();
        }
    }

    pub(super) fn is_mostly_image(&self) -> bool {
        self.image_area > self.page_area / 2.0
    }

    fn push_glyph(&mut self, mut glyph: Glyph) {
        if glyph.text.chars().all(char::is_whitespace) && !glyph.text.is_empty() {
            self.follows_space = true;
        } else if !self.check_overprint(&glyph) {
            glyph.follows_space = mem::take(&mut self.follows_space);
            self.glyphs.push(glyph);
        }
    }

    /// Whether `glyph` repeats an earlier one for a bold or shadow effect. Registers it otherwise.
    fn check_overprint(&mut self, glyph: &Glyph) -> bool {
        let character = glyph.text.chars().next().unwrap_or_default();
        let get_key = |x_offset: f64, y_offset: f64| {
            let column = (glyph.start / GRID_POINTS + x_offset).floor() as i32;
            (character, column, (glyph.baseline / GRID_POINTS + y_offset).floor() as i32)
        };
        let tolerance = (0.12 * glyph.size).min(0.5 * (glyph.end - glyph.start));
        let is_duplicate =
            [(-0.5, -0.5), (-0.5, 0.5), (0.5, -0.5), (0.5, 0.5)].into_iter().any(|(x, y)| {
                self.grid.get(&get_key(x, y)).and_then(|&index| self.glyphs.get(index)).is_some_and(
                    |other| {
                        other.text == glyph.text
                            && other.direction == glyph.direction
                            && (other.start - glyph.start)
                                .abs()
                                .max((other.baseline - glyph.baseline).abs())
                                <= tolerance
                    },
                )
            });
        if !is_duplicate {
            self.grid.insert(get_key(0.0, 0.0), self.glyphs.len());
        }
        is_duplicate
    }
}

fn get_scales(transform: Affine) -> (f64, f64) {
    let [a, b, ..] = transform.as_coeffs();
    let horizontal = a.hypot(b);
    (horizontal, transform.determinant().abs() / horizontal)
}

fn get_text(glyph: &PositionedGlyph) -> String {
    match glyph.as_unicode() {
        Some(BfString::Char(character)) => character.into(),
        Some(BfString::String(characters)) => characters,
        None => char::REPLACEMENT_CHARACTER.into(),
    }
}

impl Device<'_> for PageContent {
    fn draw_glyph_run(&mut self, run: &GlyphRun, properties: DrawProps, mode: &DrawMode) {
        let is_invisible = matches!(mode, DrawMode::Invisible);
        // hayro stretches each glyph of a substitute font to the declared width. That factor is in
        // the transform, but does not apply to the advance.
        let mut is_stretched = false;
        for (index, glyph) in run.glyphs().iter().enumerate() {
            let (horizontal, vertical) = get_scales(properties.transform * glyph.transform());
            let previous = mem::replace(&mut self.previous_aspect_ratio, horizontal / vertical);
            let is_comparable = index > 0 || run.glyphs().len() == 1 && !is_invisible;
            is_stretched |= is_comparable && (previous - self.previous_aspect_ratio).abs() > 1e-4;
        }
        let is_vertical = run.writing_mode() == WritingMode::Vertical;
        let color = match &properties.paint {
            Paint::Color(color) if !is_invisible => {
                u32::from_be_bytes(color.to_rgba().to_rgba8()) >> 8
            }
            _ => 0,
        };
        for glyph in run.glyphs() {
            let transform = properties.transform * glyph.transform();
            let (horizontal, vertical) = get_scales(transform);
            let [a, b, c, d, x, y] = transform.as_coeffs();
            let axis = if is_vertical { Vec2::new(-c, -d) } else { Vec2::new(a, b) }.normalize();
            let advance = match &**glyph {
                _ if is_vertical => None,
                font::Glyph::Outline(glyph) => glyph.advance_width(),
                font::Glyph::Type3(glyph) => glyph.advance_width(),
            };
            let scale = if is_stretched { vertical } else { horizontal };
            let width = advance.map_or(GLYPH_UNITS_PER_EM, f64::from).abs() * scale;
            let origin = Point::new(x, y).to_vec2();
            if !axis.is_finite() || !origin.is_finite() {
                continue;
            }
            let em_square = Rect::new(0.0, -0.25, width / horizontal / GLYPH_UNITS_PER_EM, 0.85);
            let bounds =
                transform.transform_rect_bbox(em_square.scale_from_origin(GLYPH_UNITS_PER_EM));
            self.layer.add_glyph(bounds, is_invisible);
            self.push_glyph(Glyph {
                text: get_text(glyph),
                direction: axis.atan2().to_degrees().round() as i16,
                start: axis.dot(origin),
                end: axis.dot(origin) + width,
                baseline: axis.cross(origin),
                // The em of a Type 3 font can be far smaller than its glyphs.
                size: (vertical * GLYPH_UNITS_PER_EM).max(if is_invisible {
                    0.0
                } else {
                    width * 0.9
                }),
                follows_space: false,
                appearance: Appearance { color, ..Appearance::default() },
            });
        }
    }

    fn begin_marked_content(&mut self, _: &[u8], properties: Option<&Dict>) {
        let text = properties.and_then(|properties| properties.get::<object::String>("ActualText"));
        self.marked_content
            .push((self.glyphs.len(), text.map(|text| decode_string(text.as_bytes()))));
    }

    /// Replaces the glyphs of the sequence by one that holds its `ActualText`.
    fn end_marked_content(&mut self) {
        let Some((start, Some(text))) = self.marked_content.pop() else { return };
        let glyphs = self.glyphs.get(start..).unwrap_or_default();
        // Empty replacement text hides visible words from screen readers, not from a search.
        let Some(first) = glyphs.first().filter(|_| !text.trim().is_empty()) else { return };
        let mut merged = Glyph { text, ..first.clone() };
        for glyph in glyphs {
            merged.start = merged.start.min(glyph.start);
            merged.end = merged.end.max(glyph.end);
        }
        self.glyphs.truncate(start);
        self.glyphs.push(merged);
    }

    fn draw_path(&mut self, path: &BezPath, properties: DrawProps, mode: &DrawMode) {
        let page_path = properties.transform * path;
        let bounds = page_path.bounding_box();
        self.decorations.add_path(bounds);
        if let Paint::Pattern(pattern) = &properties.paint
            && let Pattern::Tiling(pattern) = &**pattern
        {
            self.add_pattern(pattern, bounds);
        }
        match mode {
            _ if bounds.height() < MAX_RULE_POINTS && bounds.width() > 10.0 * MAX_RULE_POINTS => {
                self.rules.extend((self.rules.len() < MAX_RULES).then_some(bounds));
            }
            DrawMode::Fill(rule) | DrawMode::FillAndStroke(rule, _) => {
                self.outlines.add_path(page_path, *rule);
            }
            DrawMode::Stroke(_) if path.elements().last() == Some(&PathEl::ClosePath) => {
                self.outlines.add_stroke(page_path);
            }
            _ => {}
        }
        if matches!(mode, DrawMode::Fill(_)) {
            let is_curve =
                |element: &PathEl| matches!(element, PathEl::CurveTo(..) | PathEl::QuadTo(..));
            self.curve_count += path.iter().filter(is_curve).count();
        }
    }

    fn draw_image(&mut self, image: Image, properties: ImageDrawProps) {
        let pixels = u64::from(image.width()) * u64::from(image.height());
        let bounds = Rect::new(0.0, 0.0, image.width().into(), image.height().into());
        let bounds = properties.transform.transform_rect_bbox(bounds);
        self.layer.add_graphic(bounds);
        if is_legible(image.width(), image.height()) {
            self.pictures.push(Picture { key: image.cache_key(), bounds, pixel_count: pixels });
        }
        self.image_pixels += pixels;
        self.image_area += properties.transform.determinant().abs() * pixels as f64;
    }

    /// Letters with a gradient are a clip path.
    fn push_clip_path(&mut self, clip: &ClipPath) {
        self.outlines.add_path(clip.path.clone(), clip.fill);
    }

    fn push_clip_rect(&mut self, _: &Rect) {}
    fn pop_clip(&mut self) {}
    fn push_transparency_group(
        &mut self,
        _: f32,
        _: Option<SoftMask>,
        _: BlendMode,
        _: bool,
        _: bool,
    ) {
    }
    fn pop_transparency_group(&mut self) {}
}
