//! The text layer of a PDF, with annotations and filled form fields.
//!
//! A PDF holds positioned glyphs, not words. hayro interprets each page, and [`PageText`] infers
//! the spaces and line ends from the positions.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hayro_interpret::font::{Glyph, GlyphRun};
use hayro_interpret::hayro_cmap::BfString;
use hayro_interpret::hayro_syntax::{LoadPdfError, Pdf};
use hayro_interpret::kurbo::{Affine, BezPath, Point, Rect};
use hayro_interpret::{
    BlendMode, ClipPath, Context, Device, DrawMode, DrawProps, Image, ImageDrawProps,
    InterpreterCache, InterpreterSettings, InterpreterWarning, SoftMask, interpret_page,
};

use super::{ExtractError, TextSink};

const HYPHENS: [char; 3] = ['-', '‐', '\u{ad}'];

/// Marks a gap between glyphs, as opposed to a space glyph.
const GAP: char = '\t';

// Distances in thousandths of the font size.
const MIN_WORD_GAP: f64 = 130.0;
const MIN_SUPERSCRIPT_OFFSET: f64 = 250.0;
const MIN_LINE_OFFSET: f64 = 700.0;

pub(super) fn extract_text(bytes: &[u8], sink: &mut dyn TextSink) -> Result<(), ExtractError> {
    let pdf = Pdf::new(bytes.to_vec()).map_err(|error| match error {
        LoadPdfError::Decryption(_) => ExtractError::PasswordProtected,
        _ => ExtractError::damaged("PDF", "no pages were found"),
    })?;
    let has_unsupported_font = Arc::new(AtomicBool::new(false));
    let flag = has_unsupported_font.clone();
    let warning_sink = Arc::new(move |warning| {
        flag.fetch_or(matches!(warning, InterpreterWarning::UnsupportedFont), Relaxed);
    });
    let settings = InterpreterSettings { warning_sink, ..InterpreterSettings::default() };
    let cache = InterpreterCache::new();
    let (mut unreadable_count, mut textless_count) = (0, 0);
    for page in pdf.pages().iter() {
        let (width, height) = page.render_dimensions();
        let bounds = Rect::new(0.0, 0.0, width.into(), height.into());
        let mut context =
            Context::new(Affine::IDENTITY, bounds, &cache, pdf.xref(), settings.clone());
        let mut page_text = PageText::default();
        interpret_page(page, &mut context, &mut page_text);
        let text = page_text.text;
        // A few glyphs without a Unicode value are normal: bullets and mathematical symbols.
        let unmapped_count = text.matches(char::REPLACEMENT_CHARACTER).count();
        if has_unsupported_font.swap(false, Relaxed) || unmapped_count * 20 > text.chars().count() {
            unreadable_count += 1;
        } else if !text.contains(char::is_alphanumeric) {
            textless_count += 1;
        }
        for reading in [&text, &join_hyphenated_words(&text), &join_spaced_letters(&text)] {
            sink.add_text(reading)?;
            sink.end_part()?;
        }
    }
    for (count, problem) in [
        (unreadable_count, "use a font that cannot be converted to text"),
        (textless_count, "have no text layer (scans need OCR)"),
    ] {
        if count > 0 {
            sink.add_warning(format!("{count} of {} pages {problem}", pdf.pages().len()))?;
        }
    }
    // hayro recovers what it can from a truncated file, without an error.
    if !bytes.windows(5).rev().take(1 << 16).any(|window| window == b"%%EOF") {
        return Err(ExtractError::damaged("PDF", "the file is truncated"));
    }
    Ok(())
}

/// Returns the words of `text` that are hyphenated at a line end, with and without the hyphen.
fn join_hyphenated_words(text: &str) -> String {
    let lines: Vec<&str> = text.lines().map(str::trim).filter(|line| !line.is_empty()).collect();
    let join_pair = |pair: &[&str]| {
        let head = pair[0].strip_suffix(HYPHENS)?.rsplit([' ', GAP]).next()?;
        let tail = pair[1].split([' ', GAP]).next()?;
        Some(format!("{head}{tail} {head}-{tail} "))
    };
    lines.windows(2).filter_map(join_pair).collect()
}

/// Returns the words of `text` that have a gap after each letter, as headings often do.
fn join_spaced_letters(text: &str) -> String {
    text.split([' ', '\n'])
        .filter(|word| word.split(GAP).all(|part| part.chars().count() <= 1))
        .map(|word| word.replace(GAP, "") + " ")
        .collect()
}

#[derive(Default)]
struct PageText {
    text: String,
    /// The transform from the page into the previous glyph's space, and that glyph's width.
    previous_glyph: Option<(Affine, f64)>,
}

impl PageText {
    /// Measures in the previous glyph's own space, which makes rotation and scale irrelevant.
    fn infer_separator(&self, origin: Point) -> Option<char> {
        let (to_previous, previous_width) = self.previous_glyph?;
        let Point { x, y } = to_previous * origin;
        if y.abs() > MIN_LINE_OFFSET || x < -MIN_LINE_OFFSET {
            Some('\n')
        } else {
            (y.abs() > MIN_SUPERSCRIPT_OFFSET || x - previous_width > MIN_WORD_GAP).then_some(GAP)
        }
    }
}

impl Device<'_> for PageText {
    fn draw_glyph_run(&mut self, run: &GlyphRun, properties: DrawProps, _: &DrawMode) {
        for glyph in run.glyphs() {
            let transform = properties.transform * glyph.transform();
            self.text.extend(self.infer_separator(transform * Point::ZERO));
            match glyph.as_unicode() {
                Some(BfString::Char(character)) => self.text.push(character),
                Some(BfString::String(characters)) => self.text.push_str(&characters),
                None => self.text.push(char::REPLACEMENT_CHARACTER),
            }
            let width = match &**glyph {
                Glyph::Outline(glyph) => glyph.advance_width(),
                Glyph::Type3(glyph) => glyph.advance_width(),
            };
            self.previous_glyph = Some((transform.inverse(), width.unwrap_or(1000.0).into()));
        }
    }

    // Graphics carry no text.
    fn draw_path(&mut self, _: &BezPath, _: DrawProps, _: &DrawMode) {}
    fn draw_image(&mut self, _: Image, _: ImageDrawProps) {}
    fn push_clip_path(&mut self, _: &ClipPath) {}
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
