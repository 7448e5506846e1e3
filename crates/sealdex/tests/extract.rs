//! `sealdex extract`, which runs parsers and tesseract in confined processes, as a gateway does.

use std::io::{Cursor, Write};
use std::process::Command;

use image::{GrayImage, ImageFormat, Luma, imageops};

const SCAN_PDF: &[u8] = include_bytes!("../../sealdex-text/tests/fixtures/scan.pdf");
const SCAN_TIFF: &[u8] = include_bytes!("../../sealdex-text/tests/fixtures/scan.tiff");
const FIRST_LINE: &str = "Notice of default";

/// Returns standard output and standard error.
fn extract_bytes(bytes: &[u8], environment: &[(&str, &str)]) -> (String, String) {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_sealdex"));
    command.args(["extract", "--all"]).arg(file.path()).envs(environment.iter().copied());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    (String::from_utf8(output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn scans_are_recognized_in_page_order() {
    for bytes in [SCAN_PDF, SCAN_TIFF] {
        let (text, warnings) = extract_bytes(bytes, &[]);
        assert_eq!(warnings, "");
        let words: Vec<_> = text.split_whitespace().collect();
        assert_eq!(words.join(" "), "Notice of default Cure within thirty days");
    }
}

#[test]
fn scans_are_reported_without_tesseract() {
    for bytes in [SCAN_PDF, SCAN_TIFF] {
        let (_, warnings) = extract_bytes(bytes, &[("PATH", "/nonexistent")]);
        assert!(warnings.contains("tesseract is not installed"), "{warnings}");
    }
}

fn load_first_line() -> GrayImage {
    image::load_from_memory(SCAN_TIFF).unwrap().into_luma8()
}

/// Recognizes a page with one line for each pair of ink and background levels.
fn recognize_lines(levels: &[(u8, u8)], skew_degrees: f32) -> (String, String) {
    let line = load_first_line();
    let (sine, cosine) = skew_degrees.to_radians().sin_cos();
    let side = line.width() + line.height() * levels.len() as u32;
    let page = GrayImage::from_fn(side, side, |x, y| {
        let x = x as f32 - (side - line.width()) as f32;
        let line_x = (x * cosine + y as f32 * sine) as u32;
        let line_y = (y as f32 * cosine - x * sine) as u32;
        let pixel = line.get_pixel_checked(line_x, line_y % line.height());
        Luma([match (pixel, levels.get((line_y / line.height()) as usize)) {
            (Some(Luma([..128])), Some(&(ink, _))) => ink,
            (Some(_), Some(&(_, background))) => background,
            _ => u8::MAX,
        }])
    });
    let mut file = Cursor::new(Vec::new());
    page.write_to(&mut file, ImageFormat::Png).unwrap();
    extract_bytes(file.get_ref(), &[])
}

/// Counts the lines of the last OCR pass.
fn count_recognized_lines(levels: &[(u8, u8)], skew_degrees: f32) -> usize {
    let (text, _) = recognize_lines(levels, skew_degrees);
    text.trim().rsplit("\n\n").next().unwrap().matches(FIRST_LINE).count()
}

#[test]
fn pale_shaded_and_skewed_lines_are_recognized() {
    assert_eq!(count_recognized_lines(&[(0, 255), (190, 255), (0, 255)], 0.0), 3);
    assert_eq!(count_recognized_lines(&[(0, 255), (0, 140), (0, 255)], 0.0), 3);
    assert_eq!(count_recognized_lines(&[(0, 255), (255, 170), (0, 255)], 0.0), 1);
    assert_eq!(count_recognized_lines(&[(0, 255); 3], 20.0), 3);
}

#[test]
fn a_scan_is_reported_as_empty_only_if_no_pass_finds_text() {
    for (levels, has_text) in
        [((100, 140), true), ((255, 170), true), ((255, 255), false), ((140, 140), false)]
    {
        let (text, warnings) = recognize_lines(&[(255, 255), levels], 0.0);
        assert_eq!(text.contains(FIRST_LINE), has_text, "{levels:?}: {text}");
        assert_eq!(warnings.contains("OCR found no text"), !has_text, "{levels:?}: {warnings}");
    }
}

#[test]
fn a_small_picture_beside_text_is_recognized() {
    let line = load_first_line();
    let picture = imageops::thumbnail(&line, line.width() / 3, line.height() / 3);
    let (width, height) = picture.dimensions();
    let content = format!(
        "BT /F 12 Tf 50 700 Td (Exhibit) Tj ET {} 0 0 {} 50 50 cm \
         BI /W {width} /H {height} /CS /G /BPC 8 /F /AHx ID {}> EI",
        width / 2,
        height / 2,
        String::from_iter(picture.iter().map(|value| format!("{value:02x}"))),
    );
    let pdf = format!(
        "%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
        2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
        3 0 obj <</Type/Page/MediaBox[0 0 612 792]/Contents 4 0 R
        /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>> endobj
        4 0 obj <</Length {}>> stream\n{content}\nendstream endobj trailer <</Root 1 0 R>>\n%%EOF",
        content.len()
    );
    let (text, warnings) = extract_bytes(pdf.as_bytes(), &[]);
    assert!(text.contains("Exhibit") && text.contains(FIRST_LINE), "{text} {warnings}");
}

#[test]
fn an_unreadable_page_is_reported_and_the_next_is_recognized() {
    let mut file = SCAN_TIFF.to_vec();
    let compression_tag = file.windows(8).position(|entry| entry == [3, 1, 3, 0, 1, 0, 0, 0]);
    file[compression_tag.unwrap() + 8] = 99;
    let (text, warnings) = extract_bytes(&file, &[]);
    assert_eq!(text.trim(), "Cure within thirty days");
    assert!(warnings.contains("page 1: "), "{warnings}");
    let (text, warnings) = extract_bytes(&SCAN_TIFF[..SCAN_TIFF.len() - 200], &[]);
    assert_eq!(text.trim(), FIRST_LINE);
    assert!(warnings.contains("page 2: "), "{warnings}");
}

#[test]
fn a_missing_language_is_reported() {
    let (text, warnings) = extract_bytes(SCAN_TIFF, &[("SEALDEX_OCR_LANGUAGES", "eng+absent")]);
    assert!(text.contains(FIRST_LINE) && warnings.contains("'absent'"), "{text} {warnings}");
}

#[test]
fn a_ruled_table_is_recognized_without_a_stated_resolution() {
    // Pillow drew this page. Its resolution is 300 dpi.
    let page = include_bytes!("../../sealdex-text/tests/fixtures/table.png");
    let (text, warnings) = extract_bytes(page, &[]);
    for word in ["tenant", "Amsel", "Essex", "Castle", "Timber"] {
        assert!(text.contains(word), "{word}: {text} {warnings}");
    }
}

#[test]
fn text_that_exceeds_one_line_of_the_worker_is_read() {
    // JSON escapes this control character in 6 bytes.
    let page = [r"{\rtf1 ", &"easement ".repeat(1000), &"\x1b".repeat(65 << 20), "}"].concat();
    let (text, warnings) = extract_bytes(page.as_bytes(), &[]);
    assert!(text.contains("easement") && warnings.contains("only in the first"), "{warnings}");
}
