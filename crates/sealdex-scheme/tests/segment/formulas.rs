//! Random nested formulas over words and label fields equal a plaintext model.

use std::convert::Infallible;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::search::{Formula, Terms};

use crate::corpus::{
    Corpus, Document, FIELD_LABELS, FIRST_LABEL, PlainQuery, create_terms, draw_keyword, match_any,
};

const WORD_COUNT: u32 = 400;

#[derive(Debug)]
enum Model {
    Keywords(Vec<u32>),
    Not(Box<Model>),
    All(Vec<Model>),
    Any(Vec<Model>),
}

fn draw_label(rng: &mut StdRng, field: u32, label_count: u32) -> u32 {
    FIRST_LABEL + field * FIELD_LABELS + draw_keyword(rng, label_count)
}

/// Field 0 has one label in most documents, field 1 up to three, field 2 too many distinct ones for
/// an array, and field 3 none.
fn create_corpus(seed: u64) -> Corpus {
    let rng = &mut StdRng::seed_from_u64(seed);
    Corpus::from_fn(9000, |ordinal| {
        let mut keywords =
            Vec::from_iter((0..rng.random_range(0..25)).map(|_| draw_keyword(rng, WORD_COUNT)));
        for (field, label_count) in [(0, u32::from(ordinal % 10 > 0)), (1, ordinal % 4), (2, 1)] {
            keywords.extend((0..label_count).map(|_| draw_label(rng, field, 300)));
        }
        keywords
            .extend((0..3).map(|index| FIRST_LABEL + 2 * FIELD_LABELS + 300 + 3 * ordinal + index));
        keywords
    })
}

impl Model {
    fn generate(rng: &mut StdRng, depth: u32) -> Self {
        let part_count = rng.random_range(0..5);
        let generate_parts =
            |rng: &mut StdRng| (0..part_count).map(|_| Self::generate(rng, depth - 1)).collect();
        match rng.random_range(0..if depth == 0 { 1 } else { 7 }) {
            0 | 1 => {
                let field = rng.random_range(0..8);
                let keywords = (0..[1, 1, 1, 2, 3, 90][rng.random_range(0..6)]).map(|_| {
                    if field < 4 {
                        draw_label(rng, field, 310)
                    } else {
                        draw_keyword(rng, WORD_COUNT + 9)
                    }
                });
                Self::Keywords(keywords.collect())
            }
            2 => Self::Not(Box::new(Self::generate(rng, depth - 1))),
            3 => Self::Any(generate_parts(rng)),
            _ => Self::All(generate_parts(rng)),
        }
    }

    fn matches_document(&self, document: &Document) -> bool {
        match self {
            Self::Keywords(numbers) => {
                numbers.iter().any(|number| document.numbers.contains(number))
            }
            Self::Not(part) => !part.matches_document(document),
            Self::All(parts) => parts.iter().all(|part| part.matches_document(document)),
            Self::Any(parts) => parts.iter().any(|part| part.matches_document(document)),
        }
    }

    fn list_matches(&self, corpus: &Corpus) -> Vec<u32> {
        (0..)
            .zip(&corpus.0)
            .filter_map(|(ordinal, document)| self.matches_document(document).then_some(ordinal))
            .collect()
    }

    fn to_formula(&self) -> Formula<Infallible> {
        match self {
            Self::Keywords(numbers) => match_any(numbers),
            Self::Not(part) => Formula::Not(Box::new(part.to_formula())),
            Self::All(parts) => Formula::All(parts.iter().map(Self::to_formula).collect()),
            Self::Any(parts) => Formula::Any(parts.iter().map(Self::to_formula).collect()),
        }
    }
}

#[test]
fn nested_formulas_equal_the_model_for_any_resident_count() {
    for (seed, resident_count) in (1..).zip([0, 12, 150, 700, usize::MAX]) {
        let corpus = create_corpus(seed);
        let mut searcher = corpus.open_searcher(seed, resident_count);
        let rng = &mut StdRng::seed_from_u64(seed);
        for _ in 0..400 {
            let model = Model::generate(rng, 3);
            let matches = searcher.find_matches(model.to_formula()).unwrap();
            assert!(
                matches.iter_from(0).eq(model.list_matches(&corpus)),
                "{resident_count}: {model:?}"
            );
        }
        assert_eq!(searcher.traffic.round_counts[1] > 10, resident_count != usize::MAX);
    }
}

#[test]
fn label_arrays_remove_each_document_with_any_denied_label() {
    let corpus = create_corpus(1);
    let index = corpus.open_searcher(1, 0).index;
    let rng = &mut StdRng::seed_from_u64(1);
    for (field, label_count, step) in
        [0, 1, 3].into_iter().flat_map(|field| [(field, 1, 1), (field, 5, 1), (field, 200, 150)])
    {
        let denied = Vec::from_iter((0..label_count).map(|_| draw_label(rng, field, 400)));
        let mut set = OrdinalSet::from_ordinals(&Vec::from_iter((0..9000).step_by(step)), 9000);
        Terms::group_by_field(denied.iter().copied().map(create_terms))[0]
            .remove_matches(&index, &mut set);
        let allowed = Model::Not(Box::new(Model::Keywords(denied))).list_matches(&corpus);
        assert!(
            set.iter_from(0).eq(allowed.into_iter().filter(|ordinal| ordinal % step as u32 == 0))
        );
    }
    assert!(!create_terms(FIRST_LABEL + 2 * FIELD_LABELS).is_testable(&index));
}

#[test]
fn field_beyond_the_named_ones_is_not_taken_for_absent() {
    let corpus = Corpus::from_fn(600, |ordinal| vec![0, FIRST_LABEL + ordinal * FIELD_LABELS]);
    let mut searcher = corpus.open_searcher(1, 1);
    for field in 0..600 {
        let query = PlainQuery {
            s_term: 0,
            groups: vec![],
            excluded: vec![FIRST_LABEL + field * FIELD_LABELS],
        };
        assert_eq!(query.find_matches(&mut searcher).unwrap().len(), 599);
    }
}

#[test]
fn resident_keywords_and_labels_are_never_probed() {
    let mut searcher = create_corpus(1).open_searcher(1, 30);
    for (keywords, expected_round_counts) in [
        (vec![0, 1, FIRST_LABEL], [0, 0]),
        (vec![0, 1, 300], [1, 0]),
        (vec![399, FIRST_LABEL + 9], [1, 0]),
        (vec![0, 100, 101], [1, 1]),
    ] {
        searcher.traffic = Default::default();
        PlainQuery::from_keywords(keywords).find_matches(&mut searcher).unwrap();
        assert_eq!(searcher.traffic.round_counts, expected_round_counts);
    }
}
