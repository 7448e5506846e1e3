//! Plain text, HTML, archives, damaged files and limits.

use std::io::{Cursor, Write};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use sealdex_extract::{ExtractOptions, Extraction};
use sealdex_text::extract_words;

use crate::helpers::{
    GUESSED_ENCODING_WARNING, LEASE_DOCX, LEASE_PDF, assert_guessed_phrases, assert_phrases,
    assert_warns, build_zip, contains_phrase, extract_bytes, extract_with_options,
};

const LEASE_WORDS: &str =
    "privileged pinecrest zoe o'brien confidential at&t rent deposit landlord tenant";

#[track_caller]
fn assert_has_words(extraction: &Extraction, expected: &str) {
    for word in expected.split(' ') {
        assert!(
            extract_words(&extraction.text).iter().any(|actual| actual == word),
            "{word}: {extraction:?}"
        );
    }
}

fn build_email(attachments: &[(&str, &[u8])]) -> String {
    let mut message = "From: =?utf-8?q?Ren=C3=A9e?= <renee@acme.example>\r\n\
        Cc: Bob <bob@firm.example>\r\nSubject: =?utf-8?b?S8O8bmRpZ3VuZw==?=\r\n\
        Content-Type: multipart/mixed; boundary=separator\r\n\r\n--separator\r\n\
        Content-Type: text/html; charset=iso-8859-1\r\n\
        Content-Transfer-Encoding: quoted-printable\r\n\r\n<p>Arbi=\r\ntration r=E9sum=E9</p>\r\n"
        .to_owned();
    for (name, bytes) in attachments {
        message += &format!(
            "--separator\r\nContent-Type: application/octet-stream; name={name}\r\n\
             Content-Transfer-Encoding: base64\r\n\r\n{}\r\n",
            BASE64_STANDARD.encode(bytes)
        );
    }
    message + "--separator--\r\n"
}

#[test]
fn every_encoding_gives_the_same_words() {
    let text = "The naïve “œuvre” of O’Brien.\r\nSecond line";
    let marked = format!("\u{feff}{text}");
    let mut files = vec![text.into(), marked.clone().into_bytes()];
    let legacy = encoding_rs::WINDOWS_1252.encode(text).0.into_owned();
    files.push(legacy.clone());
    for text in [text, &marked] {
        files.push(text.encode_utf16().flat_map(u16::to_le_bytes).collect());
        files.push(text.encode_utf16().flat_map(u16::to_be_bytes).collect());
    }
    for bytes in files {
        let extraction = extract_bytes("MEMO.TXT", &bytes);
        assert_eq!(
            (extract_words(&extraction.text[..extraction.readable_bytes]), extraction.warning),
            (extract_words(text), (bytes == legacy).then(|| GUESSED_ENCODING_WARNING.to_owned()))
        );
    }
}

#[test]
fn no_word_is_split_between_chunks() {
    let extraction = extract_bytes("large.txt", "générale ".repeat(300_000) + "end");
    assert_eq!(extract_words(&extraction.text), ["generale", "end"]);
}

#[test]
fn character_that_is_split_by_the_end_of_a_file_or_chunk_does_not_change_the_encoding() {
    let text = "Müller договор ".repeat(3) + "я";
    let extraction = extract_bytes("a.txt", &text.as_bytes()[..text.len() - 1]);
    assert_eq!(extract_words(&extraction.text), ["muller", "договор"]);
    let extraction = extract_bytes("a.txt", "契約。".repeat(200_000));
    assert!(extraction.text.chars().filter(|c| c.is_alphabetic()).all(|c| "契約".contains(c)));
}

#[test]
fn last_line_that_may_be_truncated_utf8_or_a_legacy_encoding_is_indexed_as_both() {
    for (bytes, expected) in [
        (&b"M\xc3\xbcller\nun caf\xe9"[..], "muller cafe"),
        (b"JOS\xc9\x92s caf\xe9", "jose cafe"),
        (b"M\xc3\xbcller caf\xc3", "muller"),
    ] {
        assert_has_words(&extract_bytes("a.txt", bytes), expected);
    }
}

#[test]
fn html_markup_is_not_indexed() {
    let html = "<!DOCTYPE html><title>Title</title><style>p { color: red }</style>\
        <script>if (a<b) run('<p>code')</script><!-- comment --><p class=x>caf&eacute;&nbsp;\
        <b>L</b>ease<td>one<td>two";
    assert_eq!(
        extract_words(&extract_bytes("page", html).text),
        ["title", "cafe", "lease", "one", "two", sealdex_text::term::CUT_MARK, "l", "ease"]
    );
}

#[test]
fn reads_docx_and_pdf_under_any_name() {
    for (bytes, media_type) in [(LEASE_DOCX, "wordprocessingml"), (LEASE_PDF, "pdf")] {
        let extraction = extract_bytes("misnamed.txt", bytes);
        assert_has_words(&extraction, LEASE_WORDS);
        assert!(extraction.media_type.contains(media_type));
        assert_eq!(extraction.warning, None);
    }
    assert_has_words(&extract_bytes("lease.pdf", LEASE_PDF), "indemnification");
}

#[test]
fn reads_pdf_text_in_any_layout() {
    let extraction = extract_bytes("a.pdf", include_bytes!("../fixtures/layout.pdf"));
    // The `'` operator, a footnote mark, letter spacing, an OCR layer, rotation and a form field.
    assert_has_words(&extraction, "quoted damages spaced title invisible rotated cell filled");
}

#[test]
fn reports_pdf_pages_without_readable_text() {
    let extraction = extract_bytes("a.pdf", include_bytes!("../fixtures/blank-page.pdf"));
    assert_has_words(&extraction, "cover letter");
    assert_warns(&extraction, "1 of 2 pages have no text layer");
    assert_warns(&extract_bytes("a.pdf", include_bytes!("../fixtures/password.pdf")), "password");
    let extraction = extract_bytes("a.pdf", include_bytes!("../fixtures/print-restricted.pdf"));
    assert_has_words(&extraction, "cover letter");
}

#[test]
fn reads_email_past_a_damaged_attachment() {
    for attachment in [LEASE_DOCX, LEASE_PDF] {
        let email = build_email(&[("broken.pdf", b"%PDF-1.4"), ("lease", attachment)]);
        let extraction = extract_bytes("mail.eml", email);
        assert_has_words(&extraction, "renee bob@firm.example kundigung arbitration resume");
        assert_has_words(&extraction, LEASE_WORDS);
        assert_warns(&extraction, "attachment \"broken.pdf\": damaged PDF");
    }
}

#[test]
fn reports_damaged_empty_and_binary_files() {
    assert_warns(&extract_bytes("a.docx", &LEASE_DOCX[..3000]), "damaged DOCX");
    assert_warns(&extract_bytes("a.pdf", &LEASE_PDF[..3000]), "damaged PDF");
    assert_warns(&extract_bytes("a.txt", ""), "no text");
    assert_warns(&extract_bytes("a.png", b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR"), "need OCR");
    assert_warns(&extract_bytes("a.exe", [1; 99]), "file type");
}

#[test]
fn refuses_a_zip_bomb() {
    let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
    archive.start_file("word/document.xml", zip::write::SimpleFileOptions::default()).unwrap();
    let spaces = vec![b' '; 1 << 20];
    (0..257).for_each(|_| archive.write_all(&spaces).unwrap());
    assert_warns(&extract_bytes("a.docx", archive.finish().unwrap().get_ref()), "limit");
}

#[test]
fn keeps_the_text_that_precedes_the_size_limit_of_a_member() {
    let padding = format!("<!--{}-->", " ".repeat(1 << 20));
    for (file_name, member_name, start) in [
        ("a.docx", "word/document.xml", "<w:document><w:p><w:r><w:t>first words</w:t></w:r></w:p>"),
        ("a.zip", "notes.xml", "<?xml version=\"1.0\"?><notes><note>first words</note>"),
    ] {
        let archive = build_zip(&[(member_name, start.to_owned() + &padding.repeat(257))]);
        let extraction = extract_bytes(file_name, archive);
        assert_warns(&extraction, "limit");
        assert_has_words(&extraction, "first words");
    }
}

#[test]
fn oversized_member_does_not_exhaust_the_limits_before_later_members() {
    let padding = format!("<!--{}-->", " ".repeat(256 << 20));
    let large = format!("<?xml version=\"1.0\"?><a><b>{}</b>{padding}</a>", "word ".repeat(100));
    let archive = build_zip(&[("a.xml", large.as_bytes()), ("b.txt", b"quiet enjoyment")]);
    let options = ExtractOptions { max_text_bytes: 200, ..ExtractOptions::default() };
    assert!(contains_phrase(&extract_with_options("a.zip", &archive, &options), "quiet enjoyment"));
}

#[test]
fn limits_nesting_and_text_size() {
    let nested = "Subject: level\nContent-Type: message/rfc822\n\n".repeat(50) + "Subject: a\n\nb";
    assert_warns(&extract_bytes("a.eml", nested), "nested");
    let options = ExtractOptions { max_text_bytes: 8, ..ExtractOptions::default() };
    assert_eq!(extract_with_options("a.txt", b"one two", &options).warning, None);
    let extraction = extract_with_options("a.txt", b"one two three four three", &options);
    assert_warns(&extraction, "only in the first 8 bytes");
    assert_eq!(extraction.text, "one two\u{1e}three\u{1e}four");
}

#[test]
fn keeps_the_text_that_precedes_a_worker_timeout() {
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/hanging-worker.sh");
    let options = ExtractOptions {
        worker_program: Some(program.into()),
        timeout: Duration::from_secs(2),
        ..ExtractOptions::default()
    };
    let extraction = extract_with_options("a.pdf", LEASE_PDF, &options);
    assert_eq!(extract_words(&extraction.text), ["first", "page"]);
    assert_warns(&extraction, "timeout");
}

#[test]
fn worker_is_stopped_at_the_text_limit_on_request() {
    let options = ExtractOptions {
        worker_program: Some(
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/hanging-worker.sh").into(),
        ),
        timeout: Duration::from_secs(10),
        max_text_bytes: 7,
        keeps_overflow: false,
        ..ExtractOptions::default()
    };
    assert_warns(&extract_with_options("a.pdf", LEASE_PDF, &options), "limit of 7 bytes");
}

#[cfg(target_os = "linux")]
#[test]
fn waiting_for_a_cpu_does_not_count_toward_the_timeout() {
    let options = ExtractOptions {
        worker_program: Some(
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/starved-worker.sh").into(),
        ),
        timeout: Duration::from_secs(2),
        ..ExtractOptions::default()
    };
    assert_phrases(&extract_with_options("a.pdf", LEASE_PDF, &options), &["finished"], &[]);
}

#[test]
fn returns_the_text_and_fields_of_a_message() {
    let extraction = extract_bytes("mail.eml", build_email(&[]));
    assert_eq!(extraction.fields.from, ["Renée <renee@acme.example>"]);
    assert_eq!(extraction.fields.to, ["Bob <bob@firm.example>"]);
    let mut parts = extraction.text.split(sealdex_text::PART_SEPARATOR);
    assert!(parts.any(|part| part.trim() == "Arbitration résumé"));
}

#[test]
fn html_is_decoded_as_it_declares() {
    let page =
        b"<!-- <meta charset=koi8-r> --><META content='text/html; charset=ISO-8859-2'><p>s\xb1d";
    assert_phrases(&extract_bytes("a.htm", page), &["sąd"], &[]);
    assert_phrases(&extract_bytes("a.htm", "<meta charset=windows-1252>sąd"), &["sąd"], &[]);
}

#[test]
fn self_closed_xhtml_elements_hide_nothing() {
    let page = "<?xml version='1.0'?><html><title/><style/><textarea/><script/><p>Writ of <i>mandamus</i></p></html>";
    assert_phrases(&extract_bytes("page", page), &["writ of mandamus"], &["html"]);
    assert_warns(&extract_bytes("a.html", "<p>a<script>b"), "not closed");
}

#[test]
fn reads_nested_archives_past_an_unreadable_member() {
    let inner = build_zip(&[
        ("tool.exe", &[1; 99][..]),
        ("lease.docx", LEASE_DOCX),
        ("a.txt", b"first"),
        ("b.txt", b"second"),
    ]);
    let extraction = extract_bytes("a.zip", build_zip(&[("exhibits/inner.zip", inner)]));
    assert_has_words(&extraction, "exhibits landlord first second");
    assert!(!contains_phrase(&extraction, "first b"));
    assert_warns(&extraction, "member \"exhibits/inner.zip\": member \"tool.exe\": the file type");
    let nested = (0..40).fold(b"innermost".to_vec(), |content, _| build_zip(&[("a", content)]));
    assert_warns(&extract_bytes("a.zip", nested), "nested more than 32 levels");
}

#[test]
fn undeclared_central_european_text_is_found() {
    let templates = [
        ("a.txt", "{}"),
        ("a.html", "<p>{}"),
        ("a.eml", "Subject: a\n\n{}"),
        ("a.eml", "Subject: {}\n\na"),
        ("a.json", "[\"{}\"]"),
        ("a.xml", "<a>{}</a>"),
        ("a.ics", "BEGIN:VCALENDAR\nSUMMARY:{}\nEND:VCALENDAR"),
    ];
    // In Windows-1252, all but the first have only the letters of one Western language.
    for text in [
        "Sąd oddalił powództwo, a najemca złożył zażalenie",
        "Račun je plačan",
        "Soudce řekl",
        "Plată",
    ] {
        for (name, template) in templates {
            let file = template.replace("{}", text);
            let bytes = encoding_rs::WINDOWS_1250.encode(&file).0;
            assert_guessed_phrases(&extract_bytes(name, bytes), &[text]);
        }
    }
}

#[test]
fn json_and_xml_escapes_are_decoded() {
    let json = r#"{"text": "Note:\ncaf\u00e9 \"lease\" of A &amp; B in C:\\notes"}"#;
    assert_phrases(&extract_bytes("export", json), &["note café lease of A B in C notes"], &[]);
    let xml = "<row owner='Zo&#235;'>Smith &amp; Sons <b>pa</b>id</row>";
    assert_phrases(&extract_bytes("a.xml", xml), &["zoë", "smith sons paid"], &["amp"]);
    let extraction = extract_bytes("a.eml", build_email(&[("a.json", json.as_bytes())]));
    assert_phrases(&extraction, &["note café"], &[]);
}

#[test]
fn member_names_in_a_code_page_are_guessed_and_reported() {
    let name = encoding_rs::IBM866.encode("Исковое заявление").0;
    let placeholder = "x".repeat(name.len());
    let archive = build_zip(&[(&placeholder, "text")]);
    let archive = regex::bytes::Regex::new(&placeholder).unwrap().replace_all(&archive, &*name);
    let extraction = extract_bytes("a.zip", archive);
    assert!(contains_phrase(&extraction, "исковое заявление"), "{extraction:?}");
    assert_warns(&extraction, "code page");
}
