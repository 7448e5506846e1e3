//! The analysis of a record as backups and exports carry it, so that a copy needs no analyzer.

use bytes::Bytes;
use foldhash::HashSet;
use sealdex_protocol::codec;
use sealdex_protocol::limits::MAX_DOCUMENT_KEYWORDS;
use sealdex_text::stream::is_valid_stream;
use sealdex_text::{ANALYZER_VERSION, term};

use super::history::History;
use super::layout::{Details, Record};
use super::relation::Role;
use crate::document::{BodyKind, StoredAnalysis};
use crate::error::{Error, Result, check_limit};
use crate::limits::MAX_STORED_WORDS;

/// What a [`StoredAnalysis`] encodes. The details lack the labels and what describes the content.
pub(super) type DecodedAnalysis<'a> = (Vec<&'a str>, Details<'a>);

impl Record {
    /// Returns `None` if the document has no content, or is a text from which a put derives the
    /// same record.
    pub fn get_stored_analysis(&self) -> Option<StoredAnalysis> {
        let kind = self.get_kind();
        if kind == BodyKind::Empty {
            return None;
        }
        let record = self.upgrade();
        let details = record.get_details()?;
        let is_derivable = kind == BodyKind::Text
            && details.analyzer_version == ANALYZER_VERSION
            && details.kept.is_none()
            && details.warning.is_none()
            && details.word_count as usize + details.labels.len() <= MAX_DOCUMENT_KEYWORDS;
        (!is_derivable).then(|| StoredAnalysis::encode(record.list_words(), details))
    }
}

impl StoredAnalysis {
    pub(super) fn encode(words: Vec<&str>, details: Details) -> Self {
        let mut details = Details::default().replace_analysis(details);
        details.relation.iter_mut().for_each(|relation| relation.later_labels.clear());
        details.version_11.is_change_incomplete = false;
        let history = details.version_11.history.unwrap_or_default();
        details.version_11.history = History { local: Default::default(), ..history }.into_stored();
        Self(Bytes::from(codec::encode(&(words, details))))
    }

    pub(super) fn decode(&self) -> Result<DecodedAnalysis<'_>> {
        codec::decode(&self.0).map_err(|_| Error::from_input("analysis", "is damaged"))
    }

    /// Whether an earlier analyzer produced it. A damaged analysis is not outdated.
    pub(crate) fn is_outdated(&self) -> bool {
        self.decode().is_ok_and(|(_, details)| details.analyzer_version < ANALYZER_VERSION)
    }

    /// A damaged analysis has the default role.
    pub(crate) fn get_role(&self) -> Role {
        self.decode().ok().and_then(|(_, details)| details.relation).unwrap_or_default().role
    }

    /// Fails unless the bytes can be part of a record. An import takes them from any writer.
    pub(super) fn validate(&self) -> Result<()> {
        let (words, details) = self.decode()?;
        check_limit("the words of analysis", words.len(), MAX_STORED_WORDS)?;
        if details.analyzer_version > ANALYZER_VERSION {
            let reason = "is from a later release; remove the field to index the document again";
            return Err(Error::from_input("analysis", reason));
        }
        let mut distinct = HashSet::default();
        let streams = details.stream.split_at_checked(details.text_stream_bytes as usize);
        let is_valid = words.iter().all(|word| term::is_valid_word(word) && distinct.insert(word))
            && details.word_count as usize == words.len()
            && details
                .kept
                .iter()
                .all(|kept| kept.hold_ids.is_sorted_by(|left, right| left < right))
            && streams.is_some_and(|(text, fields)| {
                is_valid_stream(text, words.len()) && is_valid_stream(fields, words.len())
            });
        if is_valid { Ok(()) } else { Err(Error::from_input("analysis", "is damaged")) }
    }
}

#[cfg(test)]
mod tests {
    use sealdex_text::ExtractedText;
    use sealdex_text::query::parse_query;

    use super::*;
    use crate::document::hash_content;
    use crate::{Body, Document};

    fn encode_body(body: Body) -> Result<Record> {
        Record::encode(&Document { id: "a".into(), keywords: vec!["memo".into()], body })
    }

    fn create_file(words: Vec<String>, extracted: ExtractedText) -> Body {
        Body::File {
            name: "a.txt".into(),
            media_type: String::new(),
            words,
            content: Bytes::new().into(),
            source: None,
            extracted: Some(extracted),
        }
    }

    /// Asserts that a restore and an import both give exactly `record`, which has `content`.
    fn assert_exact_copies(record: &Record, content: &str) {
        let body = Body::Analyzed {
            kind: record.get_kind(),
            content: Bytes::from(content.to_owned()).into(),
            source: None,
            analysis: record.get_stored_analysis().unwrap(),
        };
        let keywords = record.list_labels().into_iter().map(String::from).collect();
        let document = Document { id: record.get_id(), keywords, body };
        for encode in [Record::encode_restored, Record::encode] {
            assert!(encode(&document).unwrap().0 == record.0);
        }
    }

    #[test]
    fn text_at_the_limit_takes_further_labels_and_is_copied() {
        // With its label, it has as many keywords as a document may have. The amounts do not count.
        let mut text = String::from("1% 2% ");
        text.extend((3..MAX_DOCUMENT_KEYWORDS).map(|number| format!("{number} ")));
        let record = encode_body(Body::Text(text.clone())).unwrap();
        let labels = ["memo", "client:acme"].map(String::from);
        assert_exact_copies(&record.replace_labels(&labels).unwrap(), &text);
        assert!(matches!(encode_body(Body::Text(text + "more")), Err(Error::TooLarge { .. })));
    }

    #[test]
    fn file_whose_rebuilt_text_exceeds_the_limit_is_copied_in_each_format() {
        let text = (1000..271_000).map(|amount| format!("Zahlung;{amount},00 €\n")).collect();
        let extracted = ExtractedText { text, ..ExtractedText::default() };
        let record = encode_body(create_file(Vec::new(), extracted)).unwrap();
        assert_exact_copies(&record, "");

        let words =
            record.list_words().into_iter().filter(|word| !term::is_internal(word.as_bytes()));
        let earlier_export = create_file(
            words.map(String::from).collect(),
            record.restore_extracted_text().unwrap(),
        );
        let copy = encode_body(earlier_export).unwrap();
        assert!(copy.is_outdated());
        assert!(HashSet::from_iter(copy.list_words()) == HashSet::from_iter(record.list_words()));
    }

    #[test]
    fn earlier_export_has_the_words_of_its_own_analyzer() {
        let extracted =
            ExtractedText { text: "hawaiʻi lease ".into(), ..ExtractedText::default() };
        let mut body = create_file(["hawaiʻi", "lease"].map(String::from).into(), extracted);
        let Body::File { name, .. } = &mut body else { unreachable!() };
        *name = "Oʻahu.txt".into();
        let copy = encode_body(body).unwrap();
        assert!(copy.is_outdated() && copy.matches(&parse_query("lease").unwrap()));
        for query in ["hawai", "name:ahu"] {
            assert!(!copy.matches(&parse_query(query).unwrap()), "{query}");
        }
    }

    #[test]
    fn reindexed_text_is_copied_with_the_words_that_it_kept() {
        let text = "Pay part-\na.b.c.d";
        let earlier = encode_body(Body::Text(text.into())).unwrap();
        let earlier = earlier.analyze_by_version("a former reading", 2);
        assert_exact_copies(&earlier, text);
        let extracted = ExtractedText { text: text.into(), ..ExtractedText::default() };
        let record = earlier.replace_analysis(extracted, hash_content(text.as_bytes()));
        assert!(record.matches(&parse_query("former pay").unwrap()));
        assert_exact_copies(&record, text);
    }

    #[test]
    fn fuzz_stored_analyses() {
        let text = "Pay $5.00 to U. S. C.\u{1e}合同，法律 mis-\nstatement".into();
        let file =
            create_file(vec!["extra".into()], ExtractedText { text, ..ExtractedText::default() });
        let record = encode_body(file).unwrap().keep_holds(vec![[1; 16]]);
        let seed = record.get_stored_analysis().unwrap().0.to_vec();
        let query = parse_query("\"pay $5\" OR (u* w/3 合同)").unwrap();
        sealdex_fuzz::fuzz_decoder(&[seed], move |input| {
            let analysis = StoredAnalysis(Bytes::copy_from_slice(input));
            let content = Bytes::new().into();
            let body = Body::Analyzed { kind: record.get_kind(), content, source: None, analysis };
            let Ok(copy) = encode_body(body) else { return };
            let terms = HashSet::from_iter(copy.get_header().iter_keywords());
            assert_eq!(terms.len(), copy.get_header().keyword_count as usize);
            copy.certainly_matches(&query);
            copy.replace_analysis(ExtractedText::default(), [0; 32]).matches(&query);
        });
    }
}
