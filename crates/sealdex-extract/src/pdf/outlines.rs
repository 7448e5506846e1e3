//! Finds letters that are drawn as paths, as in watermarks and logos, and renders them for OCR.

use foldhash::HashSet;
use hayro::vello_cpu::peniko::Fill;
use hayro::vello_cpu::{Pixmap, RenderContext, Resources};
use hayro_interpret::FillRule;
use hayro_interpret::kurbo::{Affine, BezPath, PathEl, Point, Rect, Shape, Vec2};
use image::{GrayImage, Luma};

use crate::scan::MAX_ENLARGED_SIDE_PIXELS;

/// The paths of a page that are compared with each other. With more, the whole page is recognized.
const MAX_PATHS: usize = 3000;
/// The passages of a page that are rendered separately. With more, the whole page is recognized.
const MAX_PASSAGES: usize = 16;
/// The distinct letter shapes in the shortest word. Bullets and check marks repeat one shape.
const MIN_WORD_SHAPES: usize = 2;
/// A rectangle has at most this many path elements.
const MAX_RECTANGLE_ELEMENTS: usize = 6;
const MIN_LETTER_POINTS: f64 = 2.0;
const MAX_LETTER_ASPECT_RATIO: f64 = 6.0;
/// A hole that fills more of the bounding box is that of a border, and not of a letter.
const MAX_HOLE_FRACTION: f64 = 0.8;
/// The turns of a convex contour add up to 2π.
const MIN_CONCAVE_RADIANS: f64 = 2.5 * std::f64::consts::PI;
/// The ratio of the variances along and across a single line of text.
const MIN_LINE_ELONGATION: f64 = 6.0;
const MIN_SLANT_DEGREES: f64 = 8.0;
const LETTER_PIXELS: f64 = 36.0;
const MAX_SIDE_PIXELS: f64 = 5000.0;

struct Outline {
    path: BezPath,
    fill_rule: FillRule,
    is_stroke: bool,
    bounds: Rect,
    /// The contours that are concave or holes, as most letters and few ornaments have.
    letter_contours: Vec<Contour>,
}

#[derive(Clone, Copy)]
struct Contour {
    element_count: usize,
    bounds: Rect,
}

/// Adjacent outlines, black on white.
pub(super) struct Passage {
    pub image: GrayImage,
    pub shape_count: usize,
}

#[derive(Default)]
pub(super) struct Outlines {
    outlines: Vec<Outline>,
    letter_path_count: usize,
    is_truncated: bool,
}

impl Outlines {
    /// `path` is in the coordinates of the page.
    pub(super) fn add_path(&mut self, path: BezPath, fill_rule: FillRule) {
        let letter_contours = find_letter_contours(&path);
        self.letter_path_count += usize::from(!letter_contours.is_empty());
        self.is_truncated |= self.outlines.len() == MAX_PATHS;
        if !self.is_truncated {
            let bounds = path.bounding_box();
            self.outlines.push(Outline {
                path,
                fill_rule,
                is_stroke: false,
                bounds,
                letter_contours,
            });
        }
    }

    /// Adds a closed path that is only stroked, as a hollow letter or the border of a filled one.
    pub(super) fn add_stroke(&mut self, mut path: BezPath) {
        let bounds = path.bounding_box();
        let is_bordered = |outline: &Outline| {
            outline.bounds.inflate(1.0, 1.0).contains_rect(bounds)
                && !outline.letter_contours.is_empty()
                && !outline.is_stroke
        };
        if self.is_truncated || self.outlines.iter().rev().any(is_bordered) {
            return;
        }
        // The holes of a letter can be paths of their own.
        let is_same_letter = |last: &mut Outline| {
            last.is_stroke
                && (last.bounds.contains_rect(bounds) || bounds.contains_rect(last.bounds))
        };
        if let Some(last) = self
            .outlines
            .pop_if(|last| last.path.elements().len() < MAX_PATHS && is_same_letter(last))
        {
            path = last.path.into_iter().chain(path).collect();
        }
        self.add_path(path, FillRule::EvenOdd);
        if let Some(last) = self.outlines.last_mut() {
            last.is_stroke = true;
        }
    }

    pub(super) fn has_letters(&self) -> bool {
        self.letter_path_count > 0
    }

    /// Returns `None` if there are too many outlines to read them apart from the page.
    pub(super) fn render_passages(&self) -> Option<Vec<Passage>> {
        if self.is_truncated && self.has_letters() {
            return None;
        }
        let mut groups: Vec<(Rect, Vec<&Outline>)> = Vec::new();
        for (index, outline) in self.outlines.iter().enumerate() {
            if outline.letter_contours.is_empty() || self.is_background(index) {
                continue;
            }
            let size = measure_letter_size(&[outline]);
            let (mut area, mut members) = (outline.bounds.inflate(size, size), vec![outline]);
            groups.retain_mut(|(other_area, others)| {
                let is_adjacent = other_area.overlaps(area);
                if is_adjacent {
                    area = area.union(*other_area);
                    members.append(others);
                }
                !is_adjacent
            });
            groups.push((area, members));
        }
        groups.retain(|(_, letters)| count_shapes(letters) >= MIN_WORD_SHAPES);
        let passages = groups.into_iter().map(|(area, letters)| self.render_passage(area, letters));
        (passages.len() <= MAX_PASSAGES).then(|| passages.collect())
    }

    /// Whether other letters are drawn on the outline at `index`, as on a seal or a banner.
    fn is_background(&self, index: usize) -> bool {
        let outer = self.outlines[index].bounds;
        self.outlines[index + 1..].iter().any(|Outline { bounds, letter_contours, .. }| {
            !letter_contours.is_empty()
                && outer.contains_rect(*bounds)
                && 2.0 * bounds.area() < outer.area()
        })
    }

    fn render_passage<'a>(&'a self, area: Rect, mut outlines: Vec<&'a Outline>) -> Passage {
        let (size, shape_count) = (measure_letter_size(&outlines), count_shapes(&outlines));
        let rotation = Affine::rotate(-measure_slant(&outlines));
        // Such as the letters I and l, and dots.
        let stems = self.outlines.iter().enumerate().filter(|&(index, outline)| {
            outline.letter_contours.is_empty()
                && outline.bounds.size().max_side() < 2.0 * size
                && area.overlaps(outline.bounds)
                && !self.is_background(index)
        });
        outlines.extend(stems.map(|(_, outline)| outline));
        let boxes = outlines.iter().map(|outline| (rotation * &outline.path).bounding_box());
        let bounds = boxes.reduce(|left, right| left.union(right)).unwrap_or_default();
        let scale = (LETTER_PIXELS / size).min(MAX_SIDE_PIXELS / bounds.size().max_side());
        // The margin keeps the image from being enlarged.
        let margin = f64::from(MAX_ENLARGED_SIDE_PIXELS) / 2.0 / scale;
        let bounds = bounds.inflate(margin, margin);
        let [width, height] =
            [bounds.width(), bounds.height()].map(|side| (side * scale) as u16 + 1);
        let mut context = RenderContext::new(width, height);
        let translation = Affine::translate(-bounds.origin().to_vec2());
        context.set_transform(Affine::scale(scale) * translation * rotation);
        for outline in outlines {
            context.set_fill_rule(match outline.fill_rule {
                FillRule::NonZero => Fill::NonZero,
                FillRule::EvenOdd => Fill::EvenOdd,
            });
            context.fill_path(&outline.path);
        }
        context.flush();
        let mut pixmap = Pixmap::new(width, height);
        context.render(&mut pixmap, &mut Resources::default());
        let image = GrayImage::from_fn(width.into(), height.into(), |x, y| {
            Luma([u8::MAX - pixmap.data()[y as usize * usize::from(width) + x as usize].a])
        });
        Passage { image, shape_count }
    }
}

fn find_letter_contours(path: &BezPath) -> Vec<Contour> {
    let subpaths = path.elements().chunk_by(|_, next| !matches!(next, PathEl::MoveTo(_)));
    let mut previous = Rect::ZERO;
    let select_letter = |elements: &[PathEl]| {
        if elements.len() < 3 || !matches!(elements[0], PathEl::MoveTo(_)) {
            return None;
        }
        let bounds = elements.bounding_box();
        let other = std::mem::replace(&mut previous, bounds);
        let is_border =
            other.area().min(bounds.area()) > MAX_HOLE_FRACTION * other.area().max(bounds.area());
        let is_nested = !is_border && other.area() > 0.0 && {
            other.contains_rect(bounds) || bounds.contains_rect(other)
        };
        let is_curved = elements.iter().any(|element| matches!(element, PathEl::CurveTo(..)));
        let size = bounds.size();
        let is_letter = (is_curved || elements.len() > MAX_RECTANGLE_ELEMENTS)
            && (MIN_LETTER_POINTS..MAX_LETTER_ASPECT_RATIO * size.min_side())
                .contains(&size.max_side())
            && (is_nested || measure_turning(elements) > MIN_CONCAVE_RADIANS);
        let bounds = if is_nested { bounds.union(other) } else { bounds };
        is_letter.then_some(Contour { element_count: elements.len(), bounds })
    };
    subpaths.filter_map(select_letter).collect()
}

/// Returns the sum of the absolute angles at the vertices of a closed contour.
fn measure_turning(elements: &[PathEl]) -> f64 {
    let points = Vec::from_iter(elements.iter().filter_map(PathEl::end_point));
    let edges = points.iter().zip(points.iter().cycle().skip(1)).map(|(start, end)| *end - *start);
    let edges = Vec::from_iter(edges.filter(|edge| edge.hypot() > 1e-3));
    let corners = edges.iter().zip(edges.iter().cycle().skip(1));
    corners.map(|(edge, next)| edge.cross(*next).atan2(edge.dot(*next)).abs()).sum()
}

fn list_contours<'a>(letters: &'a [&Outline]) -> impl Iterator<Item = &'a Contour> {
    letters.iter().flat_map(|outline| &outline.letter_contours)
}

fn count_shapes(letters: &[&Outline]) -> usize {
    let get_shape = |Contour { element_count, bounds }: &Contour| {
        (*element_count, bounds.width().round() as i64, bounds.height().round() as i64)
    };
    HashSet::from_iter(list_contours(letters).map(get_shape)).len()
}

/// Returns the median size, in points, of `letters`, which is not empty.
fn measure_letter_size(letters: &[&Outline]) -> f64 {
    let contours = list_contours(letters);
    let mut sizes = Vec::from_iter(contours.map(|contour| contour.bounds.size().max_side()));
    sizes.sort_by(f64::total_cmp);
    sizes[sizes.len() / 2]
}

/// Returns the angle in radians of the line on which `letters` lie, or 0 if they form a block.
fn measure_slant(letters: &[&Outline]) -> f64 {
    let centers: Vec<Point> = list_contours(letters).map(|item| item.bounds.center()).collect();
    let mean = centers.iter().map(|center| center.to_vec2()).sum::<Vec2>() / centers.len() as f64;
    // With doubled angles, the offsets on both sides of the mean add up.
    let (mut axis, mut variance) = (Vec2::ZERO, 0.0);
    for offset in centers.iter().map(|center| center.to_vec2() - mean) {
        axis += Vec2::from_angle(2.0 * offset.atan2()) * offset.hypot2();
        variance += offset.hypot2();
    }
    let angle = axis.atan2() / 2.0;
    let is_line = variance + axis.hypot() > MIN_LINE_ELONGATION * (variance - axis.hypot());
    if is_line && angle.abs().to_degrees() > MIN_SLANT_DEGREES { angle } else { 0.0 }
}
