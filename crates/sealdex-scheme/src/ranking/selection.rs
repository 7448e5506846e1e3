//! Selects the matches with the highest scores, one run after another.
//!
//! It adds one term at a time to a chunk of matches, starting with the term that can add most. After
//! each, it drops the matches that the remaining terms cannot lift to the lowest selected score. Once
//! the first term must be prominent for that, its list supplies the chunks.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::codes::{CODE_MASK, LOCATION_COUNT, combine_codes, get_location};
use super::index::{RankingIndex, TermLists, read_codes};
use super::list::count_leading;
use super::scorer::{Score, Scorer, TermScorer};
use crate::ordinals::OrdinalSet;

/// The first chunk is small, because nothing is dropped until it has set the threshold.
const MIN_CHUNK_LENGTH: usize = 1 << 9;
/// The arrays of a chunk fit the first-level cache.
const MAX_CHUNK_LENGTH: usize = 1 << 12;
/// Each chunk visits every list, so it has at least this many matches for each.
const MIN_MATCHES_PER_LIST: usize = 64;
/// Filtering this many entries of a list costs about as much as scoring one match.
const ENTRIES_PER_MATCH: usize = 16;

/// The matches of a run to which a term adds.
#[derive(Clone)]
pub enum Presence {
    All,
    Some(OrdinalSet),
}

/// The state that the runs of one search share.
pub struct TopSelector<'a> {
    scorer: &'a Scorer<'a>,
    best: BestScores,
    chunk_length: usize,
    chunk: Chunk,
}

/// The highest `max_count` scores so far.
struct BestScores {
    max_count: usize,
    scores: BinaryHeap<Reverse<u32>>,
}

/// One term in one run.
struct RunTerm<'a> {
    scorer: TermScorer<'a>,
    lists: TermLists<'a>,
    presence: &'a Presence,
    is_joint: bool,
    /// Without the joint bonus.
    max_score: u32,
}

#[derive(Default)]
struct Chunk {
    ordinals: Vec<u32>,
    length_codes: Vec<u8>,
    /// Without the joint bonus.
    scores: Vec<u32>,
    /// The worst location of the joint terms so far.
    joint_locations: Vec<u8>,
    codes: Vec<u8>,
    /// The indexes and the ordinals of the matches that have an optional term.
    present: (Vec<u32>, Vec<u32>),
}

impl<'a> TopSelector<'a> {
    /// `max_count` must not be 0.
    pub fn new(scorer: &'a Scorer<'a>, max_count: usize) -> Self {
        let best = BestScores { max_count, scores: BinaryHeap::new() };
        Self { scorer, best, chunk_length: MIN_CHUNK_LENGTH, chunk: Chunk::default() }
    }

    /// Returns those `matches` from the key `start` on that may be among the first `max_count` of all
    /// runs, in ascending order. `presences` is by term index.
    pub fn select_in_run(
        &mut self,
        index: &RankingIndex,
        matches: &OrdinalSet,
        presences: &[Presence],
        start: (Reverse<Score>, u32),
    ) -> Vec<(Reverse<Score>, u32)> {
        let (terms, max_location) = self.open_terms(index, presences);
        let get_bonus =
            |location: u8| self.scorer.joint_bonuses[usize::from(location) % LOCATION_COUNT];
        let max_score: u32 = terms.iter().map(|term| term.max_score).sum();
        let list_count: usize = terms.iter().map(|term| term.lists.len()).sum();
        let (mut selected, max_count) = (Vec::new(), self.best.max_count);
        // A later ordinal loses a tie, so it needs more than the last of `max_count` selected ones.
        let mut min_score = self.best.get_threshold();
        let (mut candidates, mut next_ordinal) = (Cow::Borrowed(matches), Some(0));
        let match_count = matches.count_ordinals();
        while let Some(first_ordinal) = next_ordinal
            && min_score <= max_score + get_bonus(max_location)
        {
            if let (Cow::Borrowed(_), Some(term)) = (&candidates, terms.first()) {
                let suffices = |code| {
                    let location = if term.is_joint { get_location(code) } else { max_location };
                    let bonus = get_bonus(location.min(max_location));
                    term.scorer.score_code(0, code) + max_score - term.max_score + bonus
                        >= min_score
                };
                if let Some(mut set) = term.list_candidates(first_ordinal, suffices, match_count) {
                    set.intersect_with(matches);
                    candidates = Cow::Owned(set);
                }
            }
            let length = self.chunk_length.max(list_count * MIN_MATCHES_PER_LIST);
            next_ordinal = self.chunk.load_matches(index, &candidates, first_ordinal, length);
            if next_ordinal.is_some() {
                self.chunk_length = MAX_CHUNK_LENGTH.min(2 * self.chunk_length);
            }
            self.chunk.joint_locations.clear();
            self.chunk.joint_locations.resize(self.chunk.ordinals.len(), max_location);
            let mut remaining_score = max_score;
            for term in &terms {
                self.chunk.add_term(term);
                remaining_score -= term.max_score;
                if min_score > remaining_score {
                    self.chunk.retain_matches(min_score - remaining_score, get_bonus);
                }
            }
            let Chunk { ordinals, scores, joint_locations, .. } = &self.chunk;
            for (&ordinal, &score, &location) in itertools::izip!(ordinals, scores, joint_locations)
            {
                let score = score + get_bonus(location);
                let key = (Reverse(Score(score)), ordinal);
                if score < min_score || key < start {
                    continue;
                }
                selected.push(key);
                self.best.add_score(score);
                min_score = min_score.max(self.best.get_threshold());
                if selected.len() == 2 * max_count {
                    let (Reverse(last), _) = *selected.select_nth_unstable(max_count - 1).1;
                    selected.truncate(max_count);
                    min_score = min_score.max(last.0 + 1);
                }
            }
        }
        let threshold = self.best.get_threshold();
        selected.retain(|(Reverse(score), _)| score.0 >= threshold);
        selected.sort_unstable();
        selected
    }

    /// Returns the terms that add to a match, by descending `max_score`, and the best location that
    /// all joint terms may have.
    fn open_terms<'b>(
        &self,
        index: &'b RankingIndex,
        presences: &'b [Presence],
    ) -> (Vec<RunTerm<'b>>, u8)
    where
        'a: 'b,
    {
        let (mut terms, mut max_location) = (Vec::new(), LOCATION_COUNT as u8 - 1);
        for (term_index, (term, presence)) in self.scorer.terms.iter().zip(presences).enumerate() {
            let mut max_code = 0;
            if !matches!(presence, Presence::Some(set) if set.is_empty()) {
                let lists = index.find_lists(term);
                max_code = lists.iter().map(|list| list.max_code).fold(0, combine_codes);
                let scorer = self.scorer.get_term_scorer(term_index);
                let (is_joint, max_score) = (term.is_joint, scorer.score_code(0, max_code));
                terms.push(RunTerm { scorer, lists, presence, is_joint, max_score });
            }
            if term.is_joint {
                max_location = max_location.min(get_location(max_code));
            }
        }
        terms.sort_unstable_by_key(|term| Reverse(term.max_score));
        (terms, max_location)
    }
}

impl RunTerm<'_> {
    /// Returns the documents from `start` on in which this term has a code that `suffices`, if that
    /// takes less time than scoring `match_count` matches.
    fn list_candidates(
        &self,
        start: u32,
        suffices: impl Fn(u8) -> bool,
        match_count: usize,
    ) -> Option<OrdinalSet> {
        match &self.lists[..] {
            [list] if list.length <= match_count * ENTRIES_PER_MATCH && !suffices(0) => {
                let codes = (1..=CODE_MASK).map(|code| u32::from(suffices(code as u8)) << code);
                Some(OrdinalSet::Sparse(list.list_ordinals(start, codes.sum()).into()))
            }
            _ => None,
        }
    }
}

impl BestScores {
    fn add_score(&mut self, score: u32) {
        if self.scores.len() < self.max_count {
            self.scores.push(Reverse(score));
        } else if let Some(mut lowest) = self.scores.peek_mut() {
            *lowest = Reverse(score.max(lowest.0));
        }
    }

    /// Returns the score below which no match is selected.
    fn get_threshold(&self) -> u32 {
        let lowest = self.scores.peek().filter(|_| self.scores.len() == self.max_count);
        lowest.map_or(0, |lowest| lowest.0)
    }
}

impl Chunk {
    /// Loads about `length` of the `matches` from `start` on, and returns the next start.
    fn load_matches(
        &mut self,
        index: &RankingIndex,
        matches: &OrdinalSet,
        start: u32,
        length: usize,
    ) -> Option<u32> {
        self.ordinals.clear();
        let next_start = matches.copy_ordinals(start, length, &mut self.ordinals);
        self.length_codes.clear();
        let length_codes = self.ordinals.iter().map(|&ordinal| index.get_length_code(ordinal));
        self.length_codes.extend(length_codes);
        self.scores.clear();
        self.scores.resize(self.ordinals.len(), 0);
        next_start
    }

    fn add_term(&mut self, term: &RunTerm) {
        let Presence::Some(set) = term.presence else {
            read_codes(&term.lists, &self.ordinals, &mut self.codes);
            let inputs = self.length_codes.iter().zip(&self.codes);
            for (score, (&length_code, &code)) in self.scores.iter_mut().zip(inputs) {
                *score += term.scorer.score_code(length_code, code);
            }
            if term.is_joint {
                for (location, &code) in self.joint_locations.iter_mut().zip(&self.codes) {
                    *location = get_location(code).min(*location);
                }
            }
            return;
        };
        self.find_members(set);
        let (indexes, ordinals) = &self.present;
        read_codes(&term.lists, ordinals, &mut self.codes);
        for (&index, &code) in indexes.iter().zip(&self.codes) {
            let index = index as usize;
            self.scores[index] += term.scorer.score_code(self.length_codes[index], code);
        }
        if term.is_joint {
            let mut members = indexes.iter().zip(&self.codes).peekable();
            for (index, location) in (0..).zip(&mut self.joint_locations) {
                let member = members.next_if(|&(&member_index, _)| member_index == index);
                *location = member.map_or(0, |(_, &code)| get_location(code)).min(*location);
            }
        }
    }

    /// Sets `present` to the matches that are in `set`.
    fn find_members(&mut self, set: &OrdinalSet) {
        let (indexes, ordinals) = &mut self.present;
        indexes.clear();
        match set {
            OrdinalSet::Dense(bits) => {
                indexes.resize(self.ordinals.len(), 0);
                let mut member_count = 0;
                for (index, &ordinal) in (0..).zip(&self.ordinals) {
                    indexes[member_count] = index;
                    member_count += usize::from(bits.contains(ordinal as usize));
                }
                indexes.truncate(member_count);
            }
            OrdinalSet::Sparse(members) => {
                let (mut members, mut index) = (&members[..], 0);
                while let Some(&ordinal) = self.ordinals.get(index) {
                    members = &members[count_leading(members, |&member| member < ordinal)..];
                    let Some(&member) = members.first() else { break };
                    index += count_leading(&self.ordinals[index..], |&other| other < member);
                    if self.ordinals.get(index) == Some(&member) {
                        indexes.push(index as u32);
                        index += 1;
                    }
                }
            }
        }
        ordinals.clear();
        ordinals.extend(indexes.iter().map(|&index| self.ordinals[index as usize]));
    }

    /// Keeps the matches whose scores reach `min_score` with their joint bonuses.
    fn retain_matches(&mut self, min_score: u32, get_bonus: impl Fn(u8) -> u32) {
        let length = self.scores.len();
        let (scores, ordinals) = (&mut self.scores[..], &mut self.ordinals[..length]);
        let length_codes = &mut self.length_codes[..length];
        let locations = &mut self.joint_locations[..length];
        let mut kept_count = 0;
        for start in (0..length).step_by(u32::BITS as usize) {
            let group = scores[start..].iter().zip(&locations[start..]);
            let mut kept = 0;
            for (bit, (&score, &location)) in (0..u32::BITS).zip(group) {
                kept |= u32::from(score + get_bonus(location) >= min_score) << bit;
            }
            while kept != 0 {
                let index = start + kept.trailing_zeros() as usize;
                ordinals[kept_count] = ordinals[index];
                length_codes[kept_count] = length_codes[index];
                scores[kept_count] = scores[index];
                locations[kept_count] = locations[index];
                kept_count += 1;
                kept &= kept - 1;
            }
        }
        self.ordinals.truncate(kept_count);
        self.length_codes.truncate(kept_count);
        self.scores.truncate(kept_count);
        self.joint_locations.truncate(kept_count);
    }
}
