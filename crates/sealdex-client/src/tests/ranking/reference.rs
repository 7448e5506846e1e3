//! Random texts and queries, and the score of `sealdex_scheme::ranking` on their plaintext.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::rngs::StdRng;
use sealdex_text::query::{Query, parse_query};
use sealdex_text::{ExtractedText, MailFields};

use crate::{Body, Content, Document};

pub struct Text {
    pub words: Vec<String>,
    /// Of a file. Both words are also among `words`.
    name_and_subject: Option<[String; 2]>,
    pub labels: Vec<String>,
}

pub type Model = BTreeMap<String, Text>;

pub enum Expression {
    /// One that ends with `*` is a prefix.
    Word(String),
    Phrase([String; 2]),
    Label(String),
    Not(Box<Self>),
    All(Vec<Self>),
    Any(Vec<Self>),
}

/// Returns one of 300 words, whose frequencies fall with their numbers.
fn draw_word(rng: &mut StdRng) -> String {
    format!("wor{}", 300_f64.powf(rng.random()) as u32)
}

impl Text {
    pub fn generate(rng: &mut StdRng, labels: &[&str]) -> Self {
        let length = 600_f64.powf(rng.random()) as usize;
        let words = Vec::from_iter((0..length).map(|_| draw_word(rng)));
        let name_and_subject = rng
            .random_ratio(1, 5)
            .then(|| [(); 2].map(|()| words[rng.random_range(0..length)].clone()));
        let mut labels = Vec::from_iter(labels.iter().map(|&label| label.to_owned()));
        labels.push(format!("client:{}", rng.random_range(0..8)));
        Self { words, name_and_subject, labels }
    }

    pub fn to_document(&self, id: &str) -> Document {
        let text = self.words.join(" ");
        let body = match self.name_and_subject.clone() {
            None => Body::Text(text),
            Some([name, subject]) => {
                let mail = MailFields { subjects: vec![subject], ..MailFields::default() };
                Body::File {
                    name,
                    media_type: "text/plain".into(),
                    words: Vec::new(),
                    content: Content::from(bytes::Bytes::from(text.clone())),
                    source: None,
                    extracted: Some(ExtractedText { text, mail, ..ExtractedText::default() }),
                }
            }
        };
        Document { id: id.into(), keywords: self.labels.clone(), body }
    }

    /// The name counts as a word and as a field, and the subject as a field.
    fn get_rounded_length(&self) -> f64 {
        let length = self.words.len() + if self.name_and_subject.is_some() { 3 } else { 0 };
        let shift = length.ilog2().saturating_sub(3);
        (length >> shift << shift) as f64
    }

    /// Returns the frequency of `term`, and its location: 0 for the body, up to 3 for the title.
    fn measure_term(&self, term: &str) -> (usize, usize) {
        let name = self.name_and_subject.iter().map(|[name, _]| name);
        let mut words = BTreeMap::<_, (usize, usize)>::new();
        for (position, word) in self.words.iter().chain(name).enumerate() {
            if term.strip_suffix('*').map_or(word == term, |prefix| word.starts_with(prefix)) {
                let location = match position {
                    _ if self.name_and_subject.iter().flatten().any(|title| title == word) => 3,
                    0..32 => 2,
                    32..64 => 1,
                    _ => 0,
                };
                words.entry(word).or_insert((0, location)).0 += 1;
            }
        }
        words.into_values().fold((0, 0), |best, next| (best.0.max(next.0), best.1.max(next.1)))
    }
}

impl Expression {
    pub fn generate(rng: &mut StdRng, depth: u32) -> Self {
        let generate_parts = |rng: &mut StdRng| {
            (0..rng.random_range(2..4)).map(|_| Self::generate(rng, depth - 1)).collect()
        };
        match rng.random_range(0..if depth == 0 { 10 } else { 30 }) {
            0 => Self::Word(format!("wor{}*", rng.random_range(1..30))),
            1 | 2 => Self::Phrase([format!("wor{}", rng.random_range(1..4)), draw_word(rng)]),
            3 => Self::Label(format!("client:{}", rng.random_range(0..8))),
            4..10 => Self::Word(draw_word(rng)),
            10..13 => Self::Not(Box::new(Self::Word(draw_word(rng)))),
            13..21 => Self::All(generate_parts(rng)),
            _ => Self::Any(generate_parts(rng)),
        }
    }

    pub fn to_query(&self) -> Query {
        match self {
            Self::Word(text) | Self::Label(text) => parse_query(text).unwrap(),
            Self::Phrase([first, second]) => parse_query(&format!("\"{first} {second}\"")).unwrap(),
            Self::Not(part) => !part.to_query(),
            Self::All(parts) => Query::all(parts.iter().map(Self::to_query)),
            Self::Any(parts) => Query::any(parts.iter().map(Self::to_query)),
        }
    }

    /// Returns the terms that add to the score of `text`, if it matches.
    fn find_terms(&self, text: &Text) -> Option<BTreeSet<&String>> {
        match self {
            Self::Word(word) => (text.measure_term(word).0 > 0).then(|| [word].into()),
            Self::Phrase(words) => {
                text.words.windows(2).any(|pair| pair == words).then(|| words.iter().collect())
            }
            Self::Label(label) => text.labels.contains(label).then(BTreeSet::new),
            Self::Not(part) => part.find_terms(text).is_none().then(BTreeSet::new),
            Self::All(parts) => parts
                .iter()
                .try_fold(BTreeSet::new(), |terms, part| Some(&terms | &part.find_terms(text)?)),
            Self::Any(parts) => {
                let terms = parts.iter().filter_map(|part| part.find_terms(text));
                terms.reduce(|left, right| &left | &right)
            }
        }
    }

    /// Returns the terms that share the joint bonus, or `None` if no term adds to a score.
    fn find_joint_terms(&self) -> Option<BTreeSet<&String>> {
        match self {
            Self::Word(word) => Some([word].into()),
            Self::Phrase(words) => Some(words.iter().collect()),
            Self::Label(_) | Self::Not(_) => None,
            Self::All(parts) => {
                parts.iter().filter_map(Self::find_joint_terms).reduce(|left, right| &left | &right)
            }
            Self::Any(parts) => {
                parts.iter().filter_map(Self::find_joint_terms).reduce(|_, _| BTreeSet::new())
            }
        }
    }

    /// Returns the score of each match in `model`, with the statistics of `sample`.
    pub fn score_matches<'a>(&self, model: &'a Model, sample: &[&Text]) -> BTreeMap<&'a str, f64> {
        let total_length: f64 = sample.iter().map(|text| text.get_rounded_length()).sum();
        let mean_length = (total_length / sample.len() as f64).floor();
        let joint_terms = self.find_joint_terms().unwrap_or_default();
        let mut idfs = BTreeMap::new();
        let mut get_idf = |term: &String| {
            *idfs.entry(term.clone()).or_insert_with(|| {
                let measures = sample.iter().map(|text| text.measure_term(term));
                let count = measures.filter(|&(count, location)| count > 1 || location > 0).count();
                (((sample.len() + 1) as f64 / (count as f64 + 0.5)).ln() * 128.0).ceil() / 128.0
            })
        };
        let mut scores = BTreeMap::new();
        for (id, text) in model {
            let Some(terms) = self.find_terms(text) else { continue };
            let normalization = 0.1 + 0.9 * text.get_rounded_length() / mean_length;
            let joint_locations = joint_terms
                .iter()
                .map(|term| if terms.contains(term) { text.measure_term(term).1 } else { 0 });
            let joint_bonus = [0.0, 0.875, 1.5, 2.0][joint_locations.min().unwrap_or(0)];
            let term_scores = terms.into_iter().map(|term| {
                let (count, location) = text.measure_term(term);
                let frequency = match count {
                    ..4 => count as f64,
                    4..6 => 4.5,
                    6..10 => 7.0,
                    10..18 => 13.0,
                    18..36 => 24.0,
                    _ => 60.0,
                };
                let bonus = match joint_terms.contains(term) {
                    true => [0.0, 0.125, 0.25, 1.0][location] + joint_bonus,
                    false => [0.0, 0.375, 0.75, 1.5][location],
                };
                get_idf(term) * (2.2 * frequency / (frequency + 1.2 * normalization) + bonus)
            });
            scores.insert(&**id, term_scores.sum());
        }
        scores
    }
}
