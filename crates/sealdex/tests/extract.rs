//! `sealdex extract`, which runs parsers and tesseract in confined processes, as a gateway does.

use std::io::{Cursor, Write};
use std::process::Command;

use image::codecs::gif::GifEncoder;
use image::{DynamicImage, Frame, GrayAlphaImage, GrayImage, ImageFormat, Luma, LumaA, imageops};

const SCAN_PDF: &[u8] = include_bytes!("../../sealdex-extract/tests/fixtures/scan.pdf");
const SCAN_TIFF: &[u8] = include_bytes!("../../sealdex-extract/tests/fixtures/scan.tiff");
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

#[test]
fn scanned_redline_has_both_versions_in_any_orientation() {
    let bytes = include_bytes!("../../sealdex-extract/tests/fixtures/redline.png");
    let page = image::load_from_memory(bytes).unwrap();
    for page in [page.rotate180(), page.rotate270(), page] {
        let mut file = Cursor::new(Vec::new());
        page.write_to(&mut file, ImageFormat::Png).unwrap();
        let (text, _) = extract_bytes(file.get_ref(), &[]);
        for phrase in ["use best efforts to", "use reasonable efforts to"] {
            assert!(text.contains(phrase), "{phrase}: {text}");
        }
    }
}

#[test]
fn scanned_redline_of_one_digit_or_with_the_insertion_first_has_both_versions() {
    let bytes = include_bytes!("../../sealdex-extract/tests/fixtures/redline-short.png");
    let (text, _) = extract_bytes(bytes, &[]);
    for count in ["5", "7", "sixty", "ninety"] {
        assert!(text.contains(&format!("within {count} ")), "{count}: {text}");
    }
}

#[test]
fn scanned_redline_inside_a_word_has_both_versions_and_a_warning() {
    let bytes = include_bytes!("../../sealdex-extract/tests/fixtures/redline-inside-word.png");
    let (text, warnings) = extract_bytes(bytes, &[]);
    // tesseract can read a gap as an underscore, which is no word.
    let text = text.replace("_ ", "");
    for count in ["sixteen", "nineteen"] {
        assert!(text.contains(&format!("within {count} days")), "{count}: {text}");
    }
    assert!(warnings.contains("versions of struck text"), "{warnings}");
}

#[test]
fn tilted_redline_after_the_start_of_a_word_has_both_versions() {
    let bytes = include_bytes!("../../sealdex-extract/tests/fixtures/redline-tilted.png");
    let (text, _) = extract_bytes(bytes, &[]);
    for word in ["preventing", "landlords", "landowners", "disagree", "disapprove"] {
        assert!(text.contains(&format!(" {word} ")), "{word}: {text}");
    }
}

#[test]
fn scanned_redline_with_a_space_before_the_insertion_has_both_versions() {
    let bytes = include_bytes!("../../sealdex-extract/tests/fixtures/redline-space.png");
    let (text, _) = extract_bytes(bytes, &[]);
    let text = text.replace("_ ", "");
    for amount in ["$400,000", "$650,000"] {
        assert!(text.contains(&format!("is {amount} payable")), "{amount}: {text}");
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

/// Extracts a PDF with a word of text, `content`, and the tiling pattern `/P` that draws `cell`.
fn extract_page(content: &str, cell: &str) -> (String, String) {
    let content = format!("BT /F 12 Tf 50 700 Td (Exhibit) Tj ET {content}");
    let fonts = "/Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>";
    let pdf = format!(
        "%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
        2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
        3 0 obj <</Type/Page/MediaBox[0 0 612 792]/Contents 4 0 R
        /Resources<<{fonts}/Pattern<</P 5 0 R>>>>>> endobj
        4 0 obj <</Length {}>> stream\n{content}\nendstream endobj
        5 0 obj <</PatternType 1/PaintType 1/TilingType 1/BBox[0 0 612 300]/XStep 612/YStep 300
        /Resources<<{fonts}>>/Length {}>> stream\n{cell}\nendstream endobj
        trailer <</Root 1 0 R>>\n%%EOF",
        content.len(),
        cell.len()
    );
    extract_bytes(pdf.as_bytes(), &[])
}

/// Draws `picture` with half a point for each pixel.
fn draw_picture(picture: &GrayImage) -> String {
    let (width, height) = picture.dimensions();
    format!(
        "{} 0 0 {} 50 50 cm BI /W {width} /H {height} /CS /G /BPC 8 /F /AHx ID {}> EI",
        width / 2,
        height / 2,
        String::from_iter(picture.iter().map(|value| format!("{value:02x}"))),
    )
}

fn load_small_line() -> GrayImage {
    let line = load_first_line();
    imageops::thumbnail(&line, line.width() / 3, line.height() / 3)
}

#[test]
fn a_small_picture_beside_text_is_recognized_in_any_orientation() {
    let mut picture = load_small_line();
    for turn_count in 0..4 {
        let (text, warnings) = extract_page(&draw_picture(&picture), "");
        assert!(
            text.contains("Exhibit") && text.contains(FIRST_LINE),
            "{turn_count}: {text} {warnings}"
        );
        picture = imageops::rotate90(&picture);
    }
}

#[test]
fn pictures_and_text_in_a_pattern_are_read() {
    for cell in
        [draw_picture(&load_small_line()), format!("BT /F 9 Tf 9 9 Td ({FIRST_LINE}) Tj ET")]
    {
        let (text, warnings) = extract_page("/Pattern cs /P scn 0 0 612 300 re f", &cell);
        assert!(text.contains(FIRST_LINE), "{text} {warnings}");
    }
}

#[test]
fn a_picture_that_cannot_be_decoded_is_reported() {
    let picture = "50 0 0 50 9 9 cm BI /W 99 /H 99 /CS /G /BPC 8 /F /DCT ID none EI";
    let (_, warnings) = extract_page(picture, "");
    assert!(warnings.contains("a picture cannot be decoded"), "{warnings}");
}

#[test]
fn outlined_letters_are_recognized_at_any_angle() {
    let letters = "0 0 m 0 70 l 48 70 l 48 60 l 10 60 l 10 40 l 42 40 l 42 30 l 10 30 l 10 0 l f \
        60 0 10 70 re f \
        86 0 m 86 70 l 96 70 l 96 10 l 130 10 l 130 0 l f \
        142 0 m 142 70 l 192 70 l 192 60 l 152 60 l 152 40 l 188 40 l 188 30 l 152 30 l 152 10 l \
        192 10 l 192 0 l f";
    for degrees in [0.0_f32, 45.0, 90.0, 180.0] {
        let (sine, cosine) = degrees.to_radians().sin_cos();
        let content = format!("0.9 g {cosine} {sine} {} {cosine} 300 300 cm {letters}", -sine);
        let (text, warnings) = extract_page(&content, "");
        assert!(text.contains("FILE"), "{degrees}: {text} {warnings}");
    }
}

#[test]
fn white_text_on_transparency_is_recognized() {
    let line = load_first_line();
    let picture = GrayAlphaImage::from_fn(line.width(), line.height(), |x, y| {
        LumaA([u8::MAX, u8::MAX - line[(x, y)][0]])
    });
    let mut file = Cursor::new(Vec::new());
    picture.write_to(&mut file, ImageFormat::Png).unwrap();
    let (text, warnings) = extract_bytes(file.get_ref(), &[]);
    assert!(text.contains(FIRST_LINE) && warnings.is_empty(), "{text} {warnings}");
}

#[test]
fn later_frames_are_recognized_or_reported() {
    let build_animation = |frames: Vec<GrayImage>| {
        let mut file = Vec::new();
        let frames = frames.into_iter().map(|frame| Frame::new(DynamicImage::from(frame).into()));
        GifEncoder::new(&mut file).encode_frames(frames).unwrap();
        file
    };
    let line = load_small_line();
    let blank = GrayImage::from_pixel(line.width(), line.height(), Luma([u8::MAX]));
    let (text, warnings) = extract_bytes(&build_animation(vec![blank, line]), &[]);
    assert!(text.contains(FIRST_LINE), "{text} {warnings}");
    let frames = (0..30).map(|level| GrayImage::from_pixel(64, 16, Luma([8 * level]))).collect();
    let (_, warnings) = extract_bytes(&build_animation(frames), &[]);
    assert!(warnings.contains("only the first 25 frames"), "{warnings}");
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
    let page = include_bytes!("../../sealdex-extract/tests/fixtures/table.png");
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

#[test]
fn a_phrase_spans_the_footer_of_a_scan() {
    let scan = include_bytes!("../../sealdex-extract/tests/fixtures/scan-with-footer.pdf");
    let (text, warnings) = extract_bytes(scan, &[]);
    assert!(text.contains("the quiet enjoyment of"), "{text} {warnings}");
}

#[test]
fn icons_and_borders_add_no_words() {
    let icons = "0 0 m 20 40 l 40 0 l 20 12 l f 50 0 m 50 40 l 70 20 l 90 40 l 90 0 l f \
        100 20 m 116 24 l 120 40 l 124 24 l 140 20 l 124 16 l 120 0 l 116 16 l f";
    let draw_border = |x: u32, width: u32| {
        let right = x + width;
        format!(
            "{x} 90 {width} 60 re {0} 91 m {1} 91 l {1} 140 {1} 149 {2} 149 c {0} 149 l h f* ",
            x + 1,
            right - 1,
            right - 9
        )
    };
    for content in [icons.to_owned(), draw_border(0, 60) + &draw_border(70, 80)] {
        let (text, warnings) = extract_page(&format!("1 0 0 1 200 200 cm {content}"), "");
        assert_eq!((text.trim(), warnings.as_str()), ("Exhibit", ""));
    }
}

#[test]
fn phrases_span_only_consecutive_scanned_and_text_pages() {
    let scan = draw_picture(&load_first_line());
    let text = "BT /F 12 Tf 72 600 Td (under the lease that the tenant signed after a) Tj ET \
        BT /F 9 Tf 300 30 Td (Page 2 of 3) Tj ET BT /F 9 Tf 72 770 Td (Master Lease) Tj ET";
    let mut pdf = "%PDF-1.4\n1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
        2 0 obj <</Type/Pages/Kids[3 0 R 5 0 R 7 0 R]/Count 3/MediaBox[0 0 900 792]
        /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>> endobj\n"
        .to_owned();
    for (number, content) in [(3, scan.as_str()), (5, text), (7, &scan)] {
        pdf += &format!(
            "{number} 0 obj <</Type/Page/Parent 2 0 R/Contents {0} 0 R>> endobj
            {0} 0 obj <</Length {1}>> stream\n{content}\nendstream endobj\n",
            number + 1,
            content.len()
        );
    }
    let (text, warnings) = extract_bytes((pdf + "trailer <</Root 1 0 R>>\n%%EOF").as_bytes(), &[]);
    for (phrase, is_expected) in
        [("default under the", true), ("after a Notice", true), ("default Notice", false)]
    {
        assert_eq!(text.contains(phrase), is_expected, "{phrase}: {text} {warnings}");
    }
}

#[test]
fn only_recognized_text_is_marked_as_ocr() {
    let options = sealdex_extract::ExtractOptions {
        worker_program: Some(env!("CARGO_BIN_EXE_sealdex").into()),
        ..Default::default()
    };
    let fixtures = concat!(env!("CARGO_MANIFEST_DIR"), "/../sealdex-extract/tests/fixtures");
    for (name, expected) in [("scan.pdf", true), ("scan.tiff", true), ("lease.pdf", false)] {
        let path = std::path::Path::new(fixtures).join(name);
        assert_eq!(
            sealdex_extract::extract_file(&path, name, &options).has_ocr,
            expected,
            "{name}"
        );
    }
}
