//! Checks the order of a ranked page as far as it holds for all weights of the words.
//!
//! The weights come from a sample that depends on the cluster's key, so the model cannot compute a
//! score. But a text *dominates* another if it is not longer, has each word at least as often and as
//! early, and has one word at least twice as often. It then has the higher score with any weights.

use crate::check::answer::Violation;
use crate::check::history::History;
use crate::workload::archive::{ArchiveText, Clause};

/// Further occurrences of a word do not raise a score.
const MAX_FREQUENCY: usize = 36;
/// All later positions count alike.
const OPENING_LENGTH: usize = 64;

/// What the score of a text depends on.
struct ScoreInputs {
    length: usize,
    /// The frequency and the first position of each searched word.
    words: Vec<(usize, usize)>,
}

impl ScoreInputs {
    fn new(text: &ArchiveText, clauses: &[Clause]) -> Self {
        let words = clauses.iter().filter_map(|clause| {
            let Clause::Word(word) = clause else { return None };
            let frequency = text.words.iter().filter(|&other| other == word).count();
            let position = text.words.iter().take(OPENING_LENGTH).position(|other| other == word);
            Some((frequency, position.unwrap_or(OPENING_LENGTH)))
        });
        Self { length: text.words.len(), words: words.collect() }
    }

    fn dominates_text(&self, other: &Self) -> bool {
        let pairs = || self.words.iter().zip(&other.words);
        self.length <= other.length
            && pairs().all(|(own, other)| own.0 >= other.0 && own.1 <= other.1)
            && pairs().any(|(own, other)| own.0 >= 2 * other.0 && other.0 < MAX_FREQUENCY)
    }
}

/// Requires that no text of `returned` is dominated by a later one, or by one of `omitted`. Both
/// have the numbers of matches that the run did not update.
pub(super) fn check_ranking(
    history: &History,
    clauses: &[Clause],
    returned: &[u32],
    omitted: &[u32],
) -> Result<(), Violation> {
    let texts = Vec::from_iter(returned.iter().chain(omitted).map(|&number| {
        let version = history.list_versions(number).next().expect("a match has a version");
        let text = ArchiveText::generate_version(history.corpus.seed, number, version);
        (number, ScoreInputs::new(&text, clauses))
    }));
    for (index, (worse, inputs)) in texts[..returned.len()].iter().enumerate() {
        let mut later = texts[index + 1..].iter();
        if let Some((better, _)) = later.find(|(_, other)| other.dominates_text(inputs)) {
            return Err(Violation::Rank { better: *better, worse: *worse });
        }
    }
    Ok(())
}
