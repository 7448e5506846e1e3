//! The fields that came with record format 4.

use bytes::Bytes;
use sealdex_protocol::codec;
use sealdex_text::query::Query;
use sealdex_text::term::{self, Field};
use sealdex_text::{Analyzer, ExtractedText, FileDate, FileFields, MailFields, ZonelessDates};

use super::Record;
use super::layout::RECORD_FORMAT;
use crate::{Body, Document, Error};

/// 2031-03-05 02:00 UTC, which is March 4 in New York.
const SENT: FileDate = FileDate { unix_seconds: 1_930_442_400, utc_offset_seconds: 0 };

fn encode_body(body: Body) -> Record {
    Record::encode(&Document { id: "a".into(), keywords: Vec::new(), body }).unwrap()
}

fn encode_file(extracted: ExtractedText) -> Record {
    encode_body(Body::File {
        name: "a.msg".into(),
        media_type: String::new(),
        words: Vec::new(),
        content: Bytes::new().into(),
        source: None,
        extracted: Some(extracted),
    })
}

fn has_field_value(record: &Record, field: Field, value: &str) -> bool {
    let mut analyzer = Analyzer::default();
    analyzer.add_text(field, value);
    analyzer.iter_words().all(|word| record.matches(&Query::from_term(word)))
}

#[test]
fn mail_fields_survive_relabeling_copying_and_reindexing() {
    let mail = MailFields {
        subjects: vec!["Privileged forecast".into()],
        cc: vec!["nia@holt.example".into()],
        bcc: vec!["eli@roth.example".into()],
    };
    let record = encode_file(ExtractedText { mail, has_ocr: true, ..ExtractedText::default() });
    let analyzed = Body::Analyzed {
        kind: record.get_kind(),
        content: Bytes::new().into(),
        source: None,
        analysis: record.get_stored_analysis().unwrap(),
    };
    for copy in [
        record.replace_labels(&["memo".into()]).unwrap(),
        encode_body(analyzed),
        encode_file(record.restore_extracted_text().unwrap()),
        record.replace_analysis(ExtractedText::default(), [0; 32]),
    ] {
        assert!(has_field_value(&copy, Field::Subject, "forecast"));
        assert!(has_field_value(&copy, Field::Cc, "nia@holt.example"));
        assert!(has_field_value(&copy, Field::Bcc, "eli@roth.example"));
        assert!(!has_field_value(&copy, Field::Cc, "eli"));
        assert!(copy.matches(&Query::from_term(term::HAS_OCR)));
    }
}

#[test]
fn reindexing_replaces_a_date_that_was_read_in_utc() {
    let fields = FileFields { dates: vec![SENT], ..FileFields::default() };
    let mut extracted = ExtractedText { fields, ..ExtractedText::default() };
    let stored = encode_file(extracted.clone());
    extracted.zoneless_dates = ZonelessDates { instants: vec![0], ..ZonelessDates::default() };
    extracted.apply_time_zone(&"America/New_York".parse().unwrap());
    let record = stored.replace_analysis(extracted, [0; 32]);
    let dates = record.get_details().unwrap().dates;
    assert_eq!(Vec::from_iter(dates.iter().map(ToString::to_string)), ["2031-03-04"]);
}

#[test]
fn a_later_record_format_is_refused_by_name() {
    let mut bytes = encode_body(Body::Empty).0.to_vec();
    bytes[codec::encode("a").len()] = RECORD_FORMAT + 1;
    let logged = codec::encode(&Record(bytes.clone().into()));
    let logged = codec::decode::<Record>(&logged).unwrap();
    for result in [Record::split_from(&mut bytes.into()).map(drop), logged.check_format()] {
        assert!(matches!(result, Err(Error::UnsupportedFormat { name: "record", version: 5 })));
    }
}
