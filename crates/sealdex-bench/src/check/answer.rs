//! Search replies, and the ways in which they can be wrong.

use std::fmt::Debug;

use serde::{Deserialize, Serialize};

use crate::BenchError;

/// The document number recorded for an ID that is not in the corpus.
pub(crate) const UNKNOWN_DOCUMENT: u32 = u32::MAX;

const EXAMPLE_LIMIT: usize = 10;

/// A search reply, with IDs translated to document numbers.
#[derive(Clone, Debug, Default)]
pub(crate) struct Answer {
    pub count: u64,
    pub numbers: Box<[u32]>,
    /// The labels of all facets with their counts, in the order of each facet.
    pub facets: Vec<(String, u64)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CheckSummary {
    pub checked_answers: u64,
    pub wrong_answers: u64,
    /// Descriptions of some wrong answers.
    pub examples: Vec<String>,
}

/// How an answer differs from the model.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Violation {
    #[error("{actual} IDs were returned, but count and limit require {expected}")]
    IdCount { actual: usize, expected: u64 },
    #[error("document {0} was returned twice")]
    Duplicate(u32),
    #[error("an ID outside the corpus was returned")]
    UnknownId,
    #[error("document {0} was returned, but no visible version of it matches")]
    Extra(u32),
    #[error("document {0} is missing")]
    Missing(u32),
    #[error("a matching document that this run did not update is missing")]
    MissingStable,
    #[error("{0} of the returned documents have no visible version that matches")]
    ExtraCount(u64),
    #[error("{0} matching documents are missing")]
    MissingCount(u64),
    #[error("the facet {0} is omitted, out of order or has a wrong count")]
    Facet(String),
    #[error("count is {actual}, expected {minimum} to {maximum}")]
    Count { actual: u64, minimum: u64, maximum: u64 },
    #[error("the documents are not sorted by date")]
    Order,
    #[error("document {worse} is ranked above {better}, which scores higher with any weights")]
    Rank { better: u32, worse: u32 },
    #[error("the content differs from what was put")]
    Content,
}

impl CheckSummary {
    pub fn record_result(&mut self, query: &impl Debug, result: Result<(), Violation>) {
        self.checked_answers += 1;
        if let Err(violation) = result {
            self.wrong_answers += 1;
            if self.examples.len() < EXAMPLE_LIMIT {
                self.examples.push(format!("{query:?}: {violation}"));
            }
        }
    }

    /// Prints the summary. Fails unless there are checked answers and all of them are right.
    pub fn report_result(&self) -> Result<(), BenchError> {
        self.examples.iter().for_each(|example| println!("WRONG ANSWER {example}"));
        println!("check: {} answers, {} wrong", self.checked_answers, self.wrong_answers);
        match (self.checked_answers, self.wrong_answers) {
            (0, _) => Err(BenchError::NoAnswers),
            (_, 0) => Ok(()),
            (_, wrong_answers) => Err(BenchError::WrongAnswers(wrong_answers)),
        }
    }

    pub fn merge_from(&mut self, other: Self) {
        self.checked_answers += other.checked_answers;
        self.wrong_answers += other.wrong_answers;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLE_LIMIT);
    }
}

/// The checks that need no model. `numbers` must be sorted.
pub(super) fn check_id_list(
    numbers: &[u32],
    count: u64,
    limit: Option<usize>,
) -> Result<(), Violation> {
    let expected = limit.map_or(count, |limit| count.min(limit as u64));
    if numbers.len() as u64 != expected {
        return Err(Violation::IdCount { actual: numbers.len(), expected });
    }
    if numbers.last() == Some(&UNKNOWN_DOCUMENT) {
        return Err(Violation::UnknownId);
    }
    let duplicate = numbers.windows(2).find(|pair| pair[0] == pair[1]);
    duplicate.map_or(Ok(()), |pair| Err(Violation::Duplicate(pair[0])))
}
