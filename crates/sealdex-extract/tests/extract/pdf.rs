//! PDF layout, and text outside the pages.

use sealdex_extract::Extraction;

use crate::helpers::{assert_phrases, assert_warns, extract_bytes};

/// `/F` is Helvetica, `/W` a font that is not embedded, and `/H` draws `A` to `D` as Hebrew letters
/// and `E` to `G` as ideographs. `/I` is an image.
pub fn build_pdf(
    pages: &[&str],
    catalog_entries: &str,
    annotations: &str,
    extra_stream: &str,
) -> String {
    let build_stream = |entries: &str, content: &str| {
        format!("<< {entries} /Length {} >>\nstream\n{content}\nendstream", content.len())
    };
    let font = "/Type /Font /Subtype /Type1 /BaseFont /Helvetica /Encoding /WinAnsiEncoding";
    let widths = "380 ".repeat(95);
    let resources = format!(
        "<< /Font << /F << {font} >> /H << {font} /ToUnicode 4 0 R >> /W << /Type /Font \
         /Subtype /TrueType /BaseFont /Absent /Encoding /WinAnsiEncoding /FirstChar 32 /LastChar 126 \
         /Widths [{widths}] /FontDescriptor << /Flags 32 >> >> >> /XObject << /I 5 0 R >> >>"
    );
    let kids: Vec<_> = (0..pages.len()).map(|index| format!("{} 0 R", 6 + 2 * index)).collect();
    let character_map = "1 begincodespacerange <00> <ff> endcodespacerange 1 beginbfrange <41> <44> <05d0> \
        endbfrange 3 beginbfchar <45> <8cc3> <46> <8cb8> <47> <501f> endbfchar";
    let image =
        "/Subtype /Image /Width 300 /Height 300 /ColorSpace /DeviceGray /BitsPerComponent 8";
    let mut objects = vec![
        format!("<< /Type /Catalog /Pages 2 0 R {catalog_entries} >>"),
        format!("<< /Type /Pages /Count {} /Kids [{}] >>", pages.len(), kids.join(" ")),
        build_stream("", extra_stream),
        build_stream("", character_map),
        build_stream(image, &"z".repeat(90_000)),
    ];
    for content in pages {
        objects.push(format!(
            "<< /Type /Page /Parent 2 0 R /MediaBox [0 0 612 792] /Resources {resources} \
             /Annots [{annotations}] /Contents {} 0 R >>",
            objects.len() + 2
        ));
        objects.push(build_stream("", content));
    }
    let mut file = "%PDF-1.7\n".to_owned();
    let mut table = format!("xref\n0 {}\n0000000000 65535 f \n", objects.len() + 1);
    for (index, object) in objects.iter().enumerate() {
        table += &format!("{:010} 00000 n \n", file.len());
        file += &format!("{} 0 obj\n{object}\nendobj\n", index + 1);
    }
    let trailer = format!(
        "trailer\n<< /Root 1 0 R /Size {} >>\nstartxref\n{}\n%%EOF\n",
        objects.len() + 1,
        file.len()
    );
    file + &table + &trailer
}

fn extract_pdf(pages: &[&str], catalog: &str, annotations: &str, stream: &str) -> Extraction {
    extract_bytes("a.pdf", build_pdf(pages, catalog, annotations, stream))
}

pub fn extract_pages(pages: &[&str]) -> Extraction {
    extract_pdf(pages, "", "", "")
}

pub fn draw_lines(lines: &[(f32, u32, &str)]) -> String {
    lines.iter().map(|(x, y, text)| format!("BT /F 12 Tf {x} {y} Td ({text}) Tj ET\n")).collect()
}

#[test]
fn phrases_span_line_numbers_and_columns() {
    let pleading = draw_lines(&[
        (30.0, 600, "7"),
        (72.0, 600, "a claim of unjust en-"),
        (30.0, 576, "8"),
        (72.0, 576, "richment by a third-"),
        (30.0, 552, "9"),
        (72.0, 552, "party payor"),
    ]);
    assert_phrases(
        &extract_pages(&[&pleading]),
        &["unjust enrichment by", "a third party payor"],
        &[],
    );
    let transcript = draw_lines(&[
        (72.0, 600, "11 Did you sign the"),
        (72.0, 576, "12 side letter"),
        (72.0, 552, "13 in May?"),
    ]);
    assert_phrases(&extract_pages(&[&transcript]), &["sign the side letter in May"], &[]);
    let columns = draw_lines(&[
        (72.0, 600, "the ease-"),
        (330.0, 600, "no right of"),
        (72.0, 586, "ment runs"),
        (330.0, 586, "way exists"),
    ]);
    assert_phrases(&extract_pages(&[&columns]), &["the easement runs", "right of way exists"], &[]);
}

#[test]
fn phrases_span_footers_and_headers() {
    let draw_page = |number: &str, body| {
        draw_lines(&[
            (72.0, 710, "Case 17"),
            (72.0, 400, body),
            (72.0, 80, &format!("Page {number} of 2")),
        ])
    };
    let extraction =
        extract_pages(&[&draw_page("1", "a plea of promis-"), &draw_page("2", "sory estoppel")]);
    assert_phrases(&extraction, &["plea of promissory estoppel", "page 2 of 2"], &[]);
}

#[test]
fn words_survive_overprinting_spacing_accents_and_substitute_fonts() {
    let shadowed = draw_lines(&[
        (72.0, 700, "V"),
        (72.4, 700, "V"),
        (80.0, 700, "OID bill"),
        (80.4, 700, "OID bill"),
    ]);
    for (content, expected, absent) in [
        (shadowed.as_str(), "void bill", "bill oid"),
        (
            "BT /F 12 Tf 2.5 Tc 72 600 Td [(A)90(T)20(TORNEY FEES)] TJ ET",
            "attorney fees",
            "attorneyfees",
        ),
        ("BT /F 12 Tf 72 600 Td [(Caf)-110(\\264)443(e Noir)] TJ ET", "café noir", "caf"),
        (
            "BT /F 40 Tf 72 580 Td (W) Tj /F 12 Tf 0 -40 Td (agree) Tj 39 60 Td (hereas we) Tj ET",
            "whereas we",
            "w agree",
        ),
        ("BT /F 12 Tf 72 600 Td (pay a b c fee) Tj ET", "pay a b c fee", "payabcfee"),
        ("BT /W 12 Tf 72 600 Td (Women will move) Tj ET", "women will move", "omen"),
        (
            "/Span << /ActualText (surety) >> BDC BT /F 12 Tf 72 600 Td (xq) Tj ET EMC",
            "surety",
            "xq",
        ),
    ] {
        assert_phrases(&extract_pages(&[content]), &[expected], &[absent]);
    }
}

#[test]
fn reads_right_to_left_and_vertical_text() {
    let hebrew = extract_pages(&["BT /H 12 Tf 72 600 Td (DC 25 BA) Tj ET"]);
    assert_phrases(&hebrew, &["\u{5d0}\u{5d1} 25 \u{5d2}\u{5d3}"], &["\u{5d1}\u{5d0}", "52"]);
    let vertical =
        extract_pages(&["BT /H 12 Tf 72 600 Td (E) Tj 0 -12 Td (F) Tj -18 12 Td (G) Tj ET"]);
    assert_phrases(&vertical, &["賃貸借"], &[]);
}

#[test]
fn reads_comments_form_values_and_attachments() {
    let page = draw_lines(&[(72.0, 600, "Cover")]);
    let annotations = "<< /Subtype /Highlight /Rect [0 0 9 9] /Contents (Ask Ren\\351e) >> \
        << /Subtype /FreeText /Rect [0 0 9 9] /RC (<p>too <b>broad</b></p>) >> \
        << /Subtype /FileAttachment /Rect [0 0 9 9] /FS << /F (rider.txt) /EF << /F 3 0 R >> >> >>";
    let form = "/AcroForm << /Fields [<< /Kids [<< /V <feff005a006f00eb> >>] >> \
        << /V (2) /Opt [[(1) (Maine)] [(2) (Vermont)]] >>] >>";
    assert_phrases(
        &extract_pdf(&[&page], form, annotations, "flood coverage"),
        &["ask renée", "too broad", "rider.txt", "flood coverage", "zoë", "vermont"],
        &["maine", "cover ask"],
    );
    let data = "<xdp><script>hidden</script><datasets><data><a>Ostrel</a><b>Bank</b></data></datasets></xdp>";
    assert_phrases(
        &extract_pdf(&[&page], "/AcroForm << /XFA [(all) 3 0 R] >>", "", data),
        &["ostrel bank"],
        &["hidden"],
    );
}

#[test]
fn stamped_scan_needs_ocr_unless_it_has_an_invisible_text_layer() {
    let scan = "q 612 0 0 792 0 0 cm /I Do Q ".to_owned()
        + &draw_lines(&[(72.0, 770, &"Filed under seal ".repeat(5))]);
    assert_warns(&extract_pages(&[&scan]), "OCR");
    let layer = format!("{scan} 3 Tr {}", draw_lines(&[(9.0, 500, &"recognized ".repeat(12))]));
    assert_phrases(&extract_pages(&[&layer]), &["recognized"], &[]);
}

#[test]
fn body_lines_near_the_edge_are_no_header_or_footer() {
    for (spacing, has_footer) in [(14, false), (14, true), (24, true)] {
        let draw_page = |page: u32| {
            let heights = (40..=750).rev().step_by(spacing);
            let letters = |number: u32| char::from(b'a' + number as u8 % 26);
            let lines = Vec::from_iter(heights.zip(0..).map(|(y, index)| {
                (y, format!("{}{}{} line", letters(page), letters(index / 26), letters(index)))
            }));
            let mut drawn = Vec::from_iter(lines.iter().map(|(y, text)| (72.0, *y, text.as_str())));
            // Neither recurs on the other page.
            drawn.extend(
                has_footer.then_some([(300.0, 10, "Draft"), (300.0, 781, "Rider")][page as usize]),
            );
            drawn.sort_by_key(|line| std::cmp::Reverse(line.1));
            (draw_lines(&drawn), Vec::from_iter(lines.iter().map(|line| line.1.clone())))
        };
        let [(first, tail), (second, head)] = [0, 1].map(draw_page);
        let join_lines = |skipped: usize, other: usize| {
            format!("{} {}", tail[tail.len() - 1 - skipped], head[other])
        };
        let false_joins =
            [(1, 1), (2, 2), (1, 2), (2, 1)].map(|(left, right)| join_lines(left, right));
        assert_phrases(
            &extract_pages(&[&first, &second]),
            &[&join_lines(0, 0)],
            &false_joins.each_ref().map(String::as_str),
        );
    }
}

#[test]
fn invisible_text_hides_only_the_pictures_that_it_covers() {
    // A checkerboard stands for writing.
    let picture = format!(
        "q 200 0 0 50 72 300 cm BI /W 80 /H 20 /CS /G /BPC 1 /F /AHx ID {}> EI Q 3 Tr ",
        ("aa".repeat(10) + &"55".repeat(10)).repeat(10)
    );
    let draw_layer = |y: u32| {
        draw_lines(
            &[0, 13, 26, 39]
                .map(|offset| (72.0, y + offset, "recognized words of an earlier program")),
        )
    };
    assert_warns(&extract_pages(&[&(picture.clone() + &draw_layer(600))]), "OCR");
    assert_phrases(&extract_pages(&[&(picture + &draw_layer(302))]), &["recognized"], &[]);
}
