//! The generated corpus. Any document is a pure function of the seed and its number.
//!
//! A document has a 20-byte ID and 60 keywords: one of 20,000 clients (weight 1/(i + 2)), one of 25
//! years (in import order), and 58 distinct terms of 500,000 (weight 1/(i + 10.5)). In a correlated
//! corpus, each client has 4 of 2,000 topics of 256 terms, and about half of a document's terms
//! come from one of them.

use rand::{Rng, RngCore};
use serde::{Deserialize, Serialize};

use super::distribution::{sample_client, sample_distinct_terms};
use super::{Keyword, WorkloadRng, create_rng, hash_integer};

/// One client, one year and 58 distinct terms.
pub const KEYWORDS_PER_DOCUMENT: usize = 60;

const TOPIC_COUNT: u64 = 2000;
const TOPICS_PER_CLIENT: u64 = 4;
const TERMS_PER_TOPIC: u64 = 256;
const DAYS_PER_MONTH: u32 = 28;
const DAYS_PER_YEAR: u32 = 12 * DAYS_PER_MONTH;

const ID_PREFIX: &str = "case-";
const ID_LENGTH: usize = 20;

/// A corpus of case files with Zipf-distributed clients and terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Corpus {
    /// Selects the keywords of every document.
    pub seed: u64,
    /// Documents `0..document_count` are imported; updates add higher numbers.
    pub document_count: u32,
    /// Whether half of a document's terms come from one of its client's topics.
    #[serde(default)]
    pub is_correlated: bool,
    /// Whether the documents are the texts of [`archive`](super::archive).
    #[serde(default)]
    pub is_archive: bool,
    /// Updates from this sequence number on leave out the documents of held clients.
    #[serde(default)]
    pub holds_start_sequence: u64,
}

/// One version of a generated document.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Document {
    /// Index in import order.
    pub number: u32,
    /// The client, the year, then the terms. All are distinct.
    pub keywords: [Keyword; KEYWORDS_PER_DOCUMENT],
}

/// A 20-byte document ID: `case-` and the zero-padded document number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DocumentId([u8; ID_LENGTH]);

impl Corpus {
    /// Describes a corpus. Nothing is generated until it is requested.
    pub const fn new(seed: u64, document_count: u32) -> Self {
        Self {
            seed,
            document_count,
            is_correlated: false,
            is_archive: false,
            holds_start_sequence: 0,
        }
    }

    /// Generates the first version of document `number`.
    pub fn generate_document(&self, number: u32) -> Document {
        self.generate_version(number, 0)
    }

    /// Generates a version of document `number`. Versions share the client and the year.
    pub fn generate_version(&self, number: u32, version: u8) -> Document {
        let mut keywords = [self.get_client(number); KEYWORDS_PER_DOCUMENT];
        keywords[1] = self.get_year(number);
        let mut rng = self.create_document_rng(number, 1 + u64::from(version));
        let topic = self.is_correlated.then(|| {
            let index = rng.random_range(0..TOPICS_PER_CLIENT);
            hash_integer(u64::from(keywords[0].0) * TOPICS_PER_CLIENT + index) % TOPIC_COUNT
        });
        // A topic is a fixed sample of quantiles, so common terms keep their frequencies.
        let sample_quantile = || match topic {
            Some(topic) if rng.random() => {
                let index = topic * TERMS_PER_TOPIC + rng.random_range(0..TERMS_PER_TOPIC);
                hash_integer(hash_integer(self.seed) ^ index)
            }
            _ => rng.next_u64(),
        };
        sample_distinct_terms(sample_quantile, &mut keywords[2..]);
        Document { number, keywords }
    }

    /// Returns the client of document `number` without generating its terms.
    pub fn get_client(&self, number: u32) -> Keyword {
        sample_client(&mut self.create_document_rng(number, 0))
    }

    /// Returns the year of document `number`. Documents added after the import have the last year.
    pub fn get_year(&self, number: u32) -> Keyword {
        Keyword::from_year(self.get_day(number) / DAYS_PER_YEAR)
    }

    /// Returns the index of the date of document `number`, which ascends with `number`.
    pub fn get_day(&self, number: u32) -> u32 {
        let day_count = u64::from(Keyword::YEAR_COUNT * DAYS_PER_YEAR);
        let index = u64::from(number) * day_count / u64::from(self.document_count.max(1));
        index.min(day_count - 1) as u32
    }

    /// Returns the client, the year and the date of document `number` in the `text` mix.
    pub fn get_text_labels(&self, number: u32) -> [String; 3] {
        let year = self.get_year(number).as_str();
        let day = self.get_day(number) % DAYS_PER_YEAR;
        let date = format!(
            "{}-{:02}-{:02}",
            year.replace("year:", "date:"),
            day / DAYS_PER_MONTH + 1,
            day % DAYS_PER_MONTH + 1
        );
        [self.get_client(number).as_str().into(), year.into(), date]
    }

    fn create_document_rng(&self, number: u32, stream: u64) -> WorkloadRng {
        create_rng(self.seed, (stream + 1) << 48 | u64::from(number))
    }
}

impl Document {
    /// The document's ID.
    pub fn id(&self) -> DocumentId {
        DocumentId::new(self.number)
    }

    /// Whether the document has every keyword of `query`.
    pub fn matches_query(&self, query: &[Keyword]) -> bool {
        query.iter().all(|keyword| self.keywords.contains(keyword))
    }
}

impl DocumentId {
    /// The ID of document `number`.
    pub fn new(mut number: u32) -> Self {
        let mut bytes = [0; ID_LENGTH];
        let (prefix, digits) = bytes.split_at_mut(ID_PREFIX.len());
        prefix.copy_from_slice(ID_PREFIX.as_bytes());
        for digit in digits.iter_mut().rev() {
            *digit = b'0' + (number % 10) as u8;
            number /= 10;
        }
        Self(bytes)
    }

    /// Returns the document number in `id`, or `None` if no generated document has that ID.
    pub fn parse_number(id: &[u8]) -> Option<u32> {
        // A reply has millions of IDs, so the digits are tested and converted eight at a time.
        const ONES: u64 = 0x0101_0101_0101_0101;
        let parse_digits = |digits: u64| {
            let values = digits ^ (u64::from(b'0') * ONES);
            if (values | values.wrapping_add(6 * ONES)) & (0xF0 * ONES) != 0 {
                return None;
            }
            let pairs = (values * 10 + (values >> 8)) & 0x00FF_00FF_00FF_00FF;
            let quads = (pairs * 100 + (pairs >> 16)) & 0x0000_FFFF_0000_FFFF;
            Some((quads & 0xFFFF) * 10_000 + (quads >> 32))
        };
        let digits = id.strip_prefix(ID_PREFIX.as_bytes()).filter(|_| id.len() == ID_LENGTH)?;
        let first_seven = u64::from_le_bytes(*digits.first_chunk()?) << 8 | u64::from(b'0');
        let last_eight = u64::from_le_bytes(*digits.last_chunk()?);
        (parse_digits(first_seven)? * 100_000_000 + parse_digits(last_eight)?).try_into().ok()
    }

    /// The ID as bytes.
    pub fn as_bytes(&self) -> &[u8; ID_LENGTH] {
        &self.0
    }

    /// The ID as text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("document IDs are ASCII")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn documents_depend_only_on_seed_number_and_version() {
        let corpus = Corpus::new(1, 1000);
        assert_eq!(corpus.generate_document(5), corpus.generate_document(5));
        assert_ne!(corpus.generate_document(5), Corpus::new(2, 1000).generate_document(5));
        assert_ne!(corpus.generate_document(5), corpus.generate_version(5, 1));
    }

    #[test]
    fn keywords_are_distinct_and_the_commonest_is_in_41_percent_of_documents() {
        let corpus = Corpus::new(1, 20_000);
        let mut match_count = 0;
        for number in 0..corpus.document_count {
            let document = corpus.generate_document(number);
            assert_eq!(HashSet::from(document.keywords).len(), KEYWORDS_PER_DOCUMENT);
            match_count += u32::from(document.matches_query(&[Keyword::from_term(0)]));
        }
        assert!((8000..8400).contains(&match_count), "match_count = {match_count}");
    }

    #[test]
    fn correlated_documents_of_one_client_share_more_terms() {
        let [independent, correlated] = [false, true].map(|is_correlated| {
            let corpus = Corpus { is_correlated, ..Corpus::new(1, 20_000) };
            let documents = (0..20_000).map(|number| corpus.generate_document(number).keywords);
            let documents = documents.filter(|keywords| keywords[0] == Keyword::from_client(0));
            documents.flatten().collect::<HashSet<_>>().len()
        });
        assert!(correlated * 3 < independent * 2, "{correlated} and {independent} distinct terms");
    }

    #[test]
    fn years_follow_import_order() {
        let corpus = Corpus::new(1, 1000);
        let years = [0, 39, 40, 999, 5000].map(|number| corpus.get_year(number).as_str());
        assert_eq!(years, ["year:2001", "year:2001", "year:2002", "year:2025", "year:2025"]);
    }

    #[test]
    fn only_generated_ids_parse() {
        for number in [0, 123, u32::MAX] {
            assert_eq!(DocumentId::parse_number(DocumentId::new(number).as_bytes()), Some(number));
        }
        for id in ["case-123", "case-99999999999999x", "case-999999999999999", ""] {
            assert_eq!(DocumentId::parse_number(id.as_bytes()), None);
        }
        for index in ID_PREFIX.len()..ID_LENGTH {
            for byte in 0..=u8::MAX {
                let mut id = *DocumentId::new(123_456_789).as_bytes();
                id[index] = byte;
                let digits = str::from_utf8(&id[ID_PREFIX.len()..]).ok().filter(|_| byte != b'+');
                let expected = digits.and_then(|digits| digits.parse().ok());
                assert_eq!(DocumentId::parse_number(&id), expected);
            }
        }
    }
}
