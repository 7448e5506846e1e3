//! The frames of an animated GIF, PNG or WebP image, of which tesseract reads only the first.

use std::hash::BuildHasher;
use std::io::Cursor;

use foldhash::HashSet;
use image::codecs::gif::GifDecoder;
use image::codecs::png::PngDecoder;
use image::codecs::webp::WebPDecoder;
use image::{AnimationDecoder, DynamicImage, Frames, ImageFormat};

use crate::error::{ExtractError, Result};

/// The distinct frames after the first that are recognized.
const MAX_LATER_FRAMES: usize = 24;

/// Returns each distinct frame after the first as a PNG file, and an error if any is left out.
pub(crate) fn list_later_frames(file: &[u8]) -> impl Iterator<Item = Result<Vec<u8>>> {
    let mut frames = decode_frames(file).into_iter().flatten();
    let mut hashes = HashSet::default();
    let mut is_finished = false;
    std::iter::from_fn(move || {
        while !is_finished {
            let frame = frames.next()?;
            let Ok(image) = frame.map(|frame| frame.into_buffer()) else {
                is_finished = true;
                // The OCR of the first frame reports its own failure.
                return (!hashes.is_empty())
                    .then(|| Err(ExtractError::damaged("image", "a frame cannot be decoded")));
            };
            if !hashes.insert(hashes.hasher().hash_one(image.as_raw())) || hashes.len() == 1 {
                continue;
            }
            if hashes.len() > MAX_LATER_FRAMES + 1 {
                is_finished = true;
                return Some(Err(ExtractError::TooManyFrames { limit: MAX_LATER_FRAMES + 1 }));
            }
            let mut png = Cursor::new(Vec::new());
            let result = DynamicImage::from(image).write_to(&mut png, ImageFormat::Png);
            let result = result.map_err(|error| ExtractError::damaged("image", error));
            return Some(result.map(|()| png.into_inner()));
        }
        None
    })
}

fn decode_frames(file: &[u8]) -> Option<Frames<'_>> {
    let reader = Cursor::new(file);
    match image::guess_format(file).ok()? {
        ImageFormat::Gif => Some(GifDecoder::new(reader).ok()?.into_frames()),
        ImageFormat::Png => {
            let decoder = PngDecoder::new(reader).ok()?;
            decoder.is_apng().ok()?.then(|| Some(decoder.apng().ok()?.into_frames()))?
        }
        ImageFormat::WebP => {
            let decoder = WebPDecoder::new(reader).ok().filter(WebPDecoder::has_animation)?;
            Some(decoder.into_frames())
        }
        _ => None,
    }
}
