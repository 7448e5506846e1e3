//! The records of EMF pictures and the elements of SVG that hold text or a bitmap.

use sealdex_extract::Extraction;

use crate::helpers::{assert_phrases, assert_warns, extract_bytes};

/// `fields` are pairs of an offset and a value. `data` follows `header_length` bytes.
fn build_record(kind: u32, header_length: usize, fields: &[(usize, u32)], data: &[u8]) -> Vec<u8> {
    let mut record = [&vec![0; header_length], data].concat();
    for (offset, value) in [&[(0, kind), (4, record.len() as u32)], fields].concat() {
        record[offset..offset + 4].copy_from_slice(&value.to_le_bytes());
    }
    record
}

fn extract_record(record: Vec<u8>) -> Extraction {
    let header = build_record(1, 88, &[(40, u32::from_le_bytes(*b" EMF"))], &[]);
    extract_bytes("a.emf", [header, record].concat())
}

#[test]
fn every_text_record_is_read_or_reported() {
    let text = Vec::from_iter("escrow".encode_utf16().flat_map(u16::to_le_bytes));
    let comment = |record: Vec<u8>| build_record(70, 12, &[], &[b"EMF+", &record[..]].concat());
    for record in [
        comment(build_record(0x401c, 40, &[(20, 6)], &text)),
        comment(build_record(0x4036, 28, &[(16, 1), (24, 6)], &text)),
        build_record(108, 36, &[(16, 6), (20, 0x300)], b"escrow"),
    ] {
        assert_phrases(&extract_record(record), &["escrow"], &[]);
    }
    let glyphs = build_record(84, 76, &[(44, 6), (48, 76), (52, 0x10)], &text);
    assert_warns(&extract_record(glyphs), "glyph indexes");
}

#[test]
fn every_bitmap_record_needs_ocr() {
    let mut bitmap = build_record(40, 40, &[(4, 64), (8, 16), (12, 24 << 16 | 1)], &[]);
    bitmap.extend([0; 64 * 16 * 3]);
    for (kind, offset) in [(76, 84), (77, 84), (80, 48), (114, 84)] {
        let record = build_record(kind, 108, &[(offset, 108)], &bitmap);
        assert_warns(&extract_record(record), "OCR");
    }
}

#[test]
fn bitmap_in_a_drawing_needs_ocr() {
    // A white GIF of 64 by 16 pixels.
    let url = "data:image/gif;base64,R0lGODdhQAAQAIcAAAAAAAEBAQICAgMDAwQEBAUFBQYGBgcHBwgICAkJCQoKCgsLCwwMDA0NDQ4ODg8PDxAQEBERERISEhMTExQUFBUVFRYWFhcXFxgYGBkZGRoaGhsbGxwcHB0dHR4eHh8fHyAgICEhISIiIiMjIyQkJCUlJSYmJicnJygoKCkpKSoqKisrKywsLC0tLS4uLi8vLzAwMDExMTIyMjMzMzQ0NDU1NTY2Njc3Nzg4ODk5OTo6Ojs7Ozw8PD09PT4+Pj8/P0BAQEFBQUJCQkNDQ0REREVFRUZGRkdHR0hISElJSUpKSktLS0xMTE1NTU5OTk9PT1BQUFFRUVJSUlNTU1RUVFVVVVZWVldXV1hYWFlZWVpaWltbW1xcXF1dXV5eXl9fX2BgYGFhYWJiYmNjY2RkZGVlZWZmZmdnZ2hoaGlpaWpqamtra2xsbG1tbW5ubm9vb3BwcHFxcXJycnNzc3R0dHV1dXZ2dnd3d3h4eHl5eXp6ent7e3x8fH19fX5+fn9/f4CAgIGBgYKCgoODg4SEhIWFhYaGhoeHh4iIiImJiYqKiouLi4yMjI2NjY6Ojo+Pj5CQkJGRkZKSkpOTk5SUlJWVlZaWlpeXl5iYmJmZmZqampubm5ycnJ2dnZ6enp+fn6CgoKGhoaKioqOjo6SkpKWlpaampqenp6ioqKmpqaqqqqurq6ysrK2tra6urq+vr7CwsLGxsbKysrOzs7S0tLW1tba2tre3t7i4uLm5ubq6uru7u7y8vL29vb6+vr+/v8DAwMHBwcLCwsPDw8TExMXFxcbGxsfHx8jIyMnJycrKysvLy8zMzM3Nzc7Ozs/Pz9DQ0NHR0dLS0tPT09TU1NXV1dbW1tfX19jY2NnZ2dra2tvb29zc3N3d3d7e3t/f3+Dg4OHh4eLi4uPj4+Tk5OXl5ebm5ufn5+jo6Onp6erq6uvr6+zs7O3t7e7u7u/v7/Dw8PHx8fLy8vPz8/T09PX19fb29vf39/j4+Pn5+fr6+vv7+/z8/P39/f7+/v///ywAAAAAQAAQAEAINQD/CRxIsKDBgwgTKlzIsKHDhxAjSpxIsaLFixgzatzIsaPHjyBDihxJsqTJkyhTqlzJUmRAADs=";
    for attribute in ["href", "xlink:href"] {
        let drawing = format!("<svg><text>Plan</text><image {attribute}='{url}'/></svg>");
        assert_warns(&extract_bytes("a.svg", drawing), "OCR");
    }
}
