//! Chooses the lists that decide a query in one segment.

use std::cmp::Reverse;
use std::ops::Range;
use std::task::{Poll, ready};

use foldhash::HashMap;
use sealdex_text::query::Pattern;
use sealdex_text::term::{CUT_MARK, Term, WORD_BREAK};

use super::blocks::BlockCache;
use super::distances::WordProximity;
use super::expansions::Expansions;
use super::index::{ListName, TextIndex};
use super::list::{List, ListSource};
use super::merged_list::ListMerger;
use super::names::{ListKind, MAX_PHRASE_WORDS, MAX_PREFIX_CHARACTERS};
use super::query::{Form, Selection, TextQuery};
use crate::segment::ciphers::{Keyword, visit_encrypted};

/// The size of a posting in a short list.
const SPARSE_POSTING_BYTES: f64 = 3.0;
/// A prefix with more words has a [`PrefixLookup`].
const MAX_SEPARATE_EXPANSIONS: usize = 1024;
/// A [`PrefixLookup`] requests the dictionary blocks of this many words at once.
const LOOKUP_BATCH_WORDS: usize = 4096;

/// A list that a query reads.
#[derive(Clone)]
pub(super) struct Operand {
    pub kind: ListKind,
    pub words: Vec<Term>,
    pub digest: Keyword,
    pub list: List,
    pub role: Role,
    /// Whether the list is selecting, but also confirms another.
    pub has_both_roles: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    /// Each of the list's documents is a match.
    Deciding,
    /// Every other match has a posting in such a list.
    Selecting,
    /// The list is needed only in the parts that those postings are in.
    Confirming,
}

impl Operand {
    /// Calls `visit` with a pseudorandom position for each posting that the list's padding stands for.
    pub fn visit_padding_positions(&self, index: &TextIndex, mut visit: impl FnMut(u32)) {
        if let ListSource::Merged(merged) = &self.list.source {
            return merged.padding_positions.iter().copied().for_each(visit);
        }
        let padding_share = 1.0 - self.digest.get_padding_factor().recip();
        let count = self.list.padded_bytes as f64 * padding_share / SPARSE_POSTING_BYTES;
        // All copies of a word draw one sequence, so that comparing them does not remove it.
        let seed = index.digest_name(self.kind, &self.words);
        let inputs = (0..count.round() as u32).map(|number| seed.0 ^ u128::from(number + 1));
        visit_encrypted(&index.ciphers.name, inputs, |_, random| {
            visit((random as u64 % u64::from(index.directory.count_positions())) as u32)
        });
    }
}

/// The kind and the words of some lists, and the index of the word that is a prefix.
type PrefixName = (ListKind, Vec<Term>, usize);

/// Finds the lists of a prefix of many words in the order of the dictionary, whose blocks it frees.
pub(super) struct PrefixLookup {
    expansions: Expansions,
    /// The hash of the entry and the index of each word that is not looked up yet, descending.
    remaining: Vec<(u32, u32)>,
    /// The blocks that were read since the last word of another stripe of the dictionary.
    stripe_blocks: Vec<u32>,
    /// Takes the inline lists.
    merger: ListMerger,
    operands: Vec<Operand>,
}

/// What one query keeps between the passes of an [`OperandFinder`].
pub(super) type PrefixLookups = HashMap<PrefixName, PrefixLookup>;

/// Returns the total size of those `operands` that have `role`.
pub(super) fn count_bytes(operands: &[Operand], role: Role) -> usize {
    let selected = operands.iter().filter(|operand| operand.role == role);
    selected.map(|operand| operand.list.padded_bytes).sum()
}

/// Each method returns no operand if nothing matches. It is pending until `cache` has the
/// dictionary blocks, and requests all those that it can name.
pub(super) struct OperandFinder<'a> {
    pub index: &'a TextIndex,
    pub cache: &'a mut BlockCache,
    pub query: &'a TextQuery,
    pub lookups: &'a mut PrefixLookups,
    /// Computed for the first word whose positions have copies.
    pub query_digest: Option<Keyword>,
}

impl OperandFinder<'_> {
    pub fn find_operands(&mut self) -> Poll<Vec<Operand>> {
        let mut operands = ready!(match &self.query.0 {
            Form::Prefix(prefix) => self.find_prefix(prefix),
            Form::Pattern(pattern, selection) => match WordProximity::from_pattern(pattern) {
                Some(pair) if pair.words.iter().all(|word| self.index.has_distances(word)) => {
                    self.find_lists(ListKind::Distances, &pair.words, None, Role::Deciding)
                }
                _ if pattern.get_proximity_depth() > 0 => self.find_proximity(selection),
                _ => self.find_selection(selection, true),
            },
        });
        operands.sort_unstable_by_key(|operand| (operand.digest.0, operand.role));
        operands.dedup_by(|next, kept| {
            let is_duplicate = { next.digest.0 } == { kept.digest.0 }
                && (next.role == Role::Deciding) == (kept.role == Role::Deciding);
            kept.has_both_roles |= is_duplicate && next.role != kept.role;
            is_duplicate
        });
        Poll::Ready(operands)
    }

    fn find_prefix(&mut self, prefix: &Term) -> Poll<Vec<Operand>> {
        let (words, role) = (std::slice::from_ref(prefix), Role::Deciding);
        match prefix.chars().count() <= MAX_PREFIX_CHARACTERS {
            true => self.find_lists(ListKind::PrefixDocuments, words, None, role),
            false => self.find_lists(ListKind::Documents, words, Some(0), role),
        }
    }

    /// Adds the positions of word breaks, which distances do not count, to the lists of `selection`.
    fn find_proximity(&mut self, selection: &Selection) -> Poll<Vec<Operand>> {
        let operands = self.find_selection(selection, true);
        let words = [WORD_BREAK.into()];
        let breaks = self.find_lists(ListKind::Positions, &words, None, Role::Confirming);
        let (mut operands, breaks) = (ready!(operands), ready!(breaks));
        if !operands.is_empty() {
            operands.extend(breaks);
        }
        Poll::Ready(operands)
    }

    /// If `is_sufficient`, a document that has `selection` is a match.
    fn find_selection(&mut self, selection: &Selection, is_sufficient: bool) -> Poll<Vec<Operand>> {
        match selection {
            Selection::Phrase(leaves) => self.find_phrase(leaves, is_sufficient),
            Selection::All(parts) => {
                join_polls(parts.iter().map(|part| self.find_selection(part, false)))
                    .map(require_all)
            }
            Selection::Any(parts) => {
                join_polls(parts.iter().map(|part| self.find_selection(part, is_sufficient)))
                    .map(|parts| parts.into_iter().flatten().collect())
            }
            Selection::Unless(parts) => {
                let [selecting, others] =
                    parts.each_ref().map(|part| self.find_selection(part, false));
                let words = [CUT_MARK.into()];
                let marks = self.find_lists(ListKind::Positions, &words, None, Role::Confirming);
                let (mut operands, mut others) = (ready!(selecting), ready!(others));
                others.extend(ready!(marks));
                if !operands.is_empty() {
                    operands.extend(
                        others.into_iter().map(|other| Operand { role: Role::Confirming, ..other }),
                    );
                }
                Poll::Ready(operands)
            }
        }
    }

    fn find_phrase(&mut self, leaves: &[Pattern], is_sufficient: bool) -> Poll<Vec<Operand>> {
        let words = Vec::from_iter(leaves.iter().filter_map(Pattern::get_term).cloned());
        let ranges = self.divide_phrase(leaves, &words);
        let is_deciding = is_sufficient
            && ranges.len() == 1
            && !leaves.iter().any(|leaf| matches!(leaf, Pattern::Attached { .. }));
        let role = if is_deciding { Role::Deciding } else { Role::Selecting };
        let parts = ready!(join_polls(ranges.iter().map(|range| {
            let words = &words[range.clone()];
            let prefix_index = leaves[range.clone()].iter().position(is_prefix);
            let kind = match is_deciding && prefix_index.is_none() {
                true if self.index.is_common_phrase(words) => ListKind::Documents,
                _ => ListKind::Positions,
            };
            self.find_lists(kind, words, prefix_index, role)
        })));
        if is_deciding || parts.iter().any(Vec::is_empty) {
            return Poll::Ready(require_all(parts));
        }

        // From the largest, a list is dropped if the others cover its words.
        let mut parts = Vec::from_iter(ranges.into_iter().zip(parts));
        parts.sort_by_cached_key(|(_, operands)| Reverse(count_bytes(operands, role)));
        let mut cover_counts = vec![0; words.len()];
        parts
            .iter()
            .flat_map(|(range, _)| range.clone())
            .for_each(|index| cover_counts[index] += 1);
        parts.retain(|(range, _)| {
            let counts = &mut cover_counts[range.clone()];
            let is_needed = counts.contains(&1);
            counts.iter_mut().for_each(|count| *count -= u32::from(!is_needed));
            is_needed
        });
        Poll::Ready(require_all(parts.into_iter().map(|(_, operands)| operands).collect()))
    }

    /// Returns the longest ranges of `leaves` that have a list if they occur at all. A word or a
    /// common phrase has one for each word that extends it on either side.
    fn divide_phrase(&self, leaves: &[Pattern], words: &[Term]) -> Vec<Range<usize>> {
        let count_prefixes = |range: &Range<usize>| {
            leaves[range.clone()].iter().filter(|leaf| is_prefix(leaf)).count()
        };
        let mut longest = Vec::new();
        let mut ranges = Vec::from_iter((0..words.len()).map(|index| index..index + 1));
        for length in 1..MAX_PHRASE_WORDS {
            let extensible = ranges.iter().filter(|&range| {
                length == 1
                    || count_prefixes(range) == 0
                        && self.index.is_common_phrase(&words[range.clone()])
            });
            let starts = extensible.flat_map(|range| range.start.saturating_sub(1)..=range.start);
            let mut extended = Vec::from_iter(starts.map(|start| start..start + length + 1));
            extended.retain(|range| range.end <= words.len() && count_prefixes(range) <= 1);
            extended.dedup();
            longest.extend(ranges.into_iter().filter(|range| {
                let next = extended.get(extended.partition_point(|other| other.end < range.end));
                next.is_none_or(|next| next.start > range.start)
            }));
            ranges = extended;
        }
        longest.append(&mut ranges);
        longest
    }

    /// Finds the list of `words`, or one for each expansion of the word at `prefix_index`.
    fn find_lists(
        &mut self,
        kind: ListKind,
        words: &[Term],
        prefix_index: Option<usize>,
        role: Role,
    ) -> Poll<Vec<Operand>> {
        let Some(prefix_index) = prefix_index else {
            return self.find_operand(kind, words.to_vec(), role).map(Vec::from_iter);
        };
        let name = (kind, words.to_vec(), prefix_index);
        let mut lookup = match self.lookups.remove(&name) {
            Some(lookup) => lookup,
            None => {
                let expansions = ready!(self.index.expand_prefix(self.cache, &words[prefix_index]));
                if expansions.count_words() <= MAX_SEPARATE_EXPANSIONS {
                    let operands = join_polls((0..expansions.count_words()).map(|index| {
                        self.find_operand(
                            kind,
                            expand_name(&name, expansions.get_word(index)),
                            role,
                        )
                    }));
                    return operands.map(|operands| operands.into_iter().flatten().collect());
                }
                self.begin_lookup(&name, expansions)
            }
        };
        let operands = self.advance_lookup(&name, &mut lookup).map(|()| {
            lookup.operands.iter().map(|operand| Operand { role, ..operand.clone() }).collect()
        });
        self.lookups.insert(name, lookup);
        operands
    }

    fn find_operand(
        &mut self,
        kind: ListKind,
        words: Vec<Term>,
        role: Role,
    ) -> Poll<Option<Operand>> {
        let name = self.select_list(kind, &words);
        let list = ready!(self.index.find_list(self.cache, &name));
        Poll::Ready(list.map(|list| Operand {
            kind,
            words,
            digest: name.digest,
            list,
            role,
            has_both_roles: false,
        }))
    }

    fn begin_lookup(&mut self, name: &PrefixName, expansions: Expansions) -> PrefixLookup {
        let mut remaining = Vec::from_iter((0..expansions.count_words()).map(|index| {
            let words = expand_name(name, expansions.get_word(index));
            (self.select_list(name.0, &words).key.hash, index as u32)
        }));
        remaining.sort_unstable_by_key(|&entry| Reverse(entry));
        PrefixLookup {
            expansions,
            remaining,
            stripe_blocks: Vec::new(),
            merger: ListMerger::default(),
            operands: Vec::new(),
        }
    }

    /// Looks up the next words whose blocks are present, and requests the blocks of the following ones.
    fn advance_lookup(&mut self, name: &PrefixName, lookup: &mut PrefixLookup) -> Poll<()> {
        let (kind, index) = (name.0, self.index);
        let mut padding_positions = Vec::new();
        while let Some(&(hash, word_index)) = lookup.remaining.last() {
            let words = expand_name(name, lookup.expansions.get_word(word_index as usize));
            let Poll::Ready(operand) = self.find_operand(kind, words, Role::Selecting) else {
                for &(hash, _) in lookup.remaining.iter().rev().take(LOOKUP_BATCH_WORDS) {
                    self.cache.request_blocks(index.locate_entry(hash));
                }
                return Poll::Pending;
            };
            lookup.remaining.pop();
            lookup.stripe_blocks.extend(index.locate_entry(hash));
            let next_stripe = lookup.remaining.last().map(|next| index.get_stripe(next.0));
            if next_stripe != Some(index.get_stripe(hash)) {
                self.cache.mark_consumed(lookup.stripe_blocks.drain(..));
            }
            match operand {
                Some(operand) if matches!(operand.list.source, ListSource::Loaded(_)) => {
                    padding_positions.clear();
                    if kind == ListKind::Positions {
                        operand.visit_padding_positions(index, |position| {
                            padding_positions.push(position)
                        });
                    }
                    lookup.merger.add_list(&operand.list, &padding_positions);
                }
                operand => lookup.operands.extend(operand),
            }
        }
        lookup.remaining = Vec::new();
        lookup.operands.extend(std::mem::take(&mut lookup.merger).finish_list().map(|list| {
            // This word has the prefix, and equals no word of a query.
            let words = expand_name(name, name.1[name.2].clone() + "\0");
            let digest = index.digest_name(kind, &words);
            Operand { kind, words, digest, list, role: Role::Selecting, has_both_roles: false }
        }));
        Poll::Ready(())
    }

    /// Names the list of `words`, or the query's copy if it has several.
    fn select_list(&mut self, kind: ListKind, words: &[Term]) -> ListName {
        let ciphers = &self.index.ciphers;
        let copy_index = match (kind, words, &self.query.0) {
            (ListKind::Positions, [word], Form::Pattern(pattern, _))
                if !self.index.has_distances(word) =>
            {
                let digest = self.query_digest.get_or_insert_with(|| ciphers.digest_query(pattern));
                Some(ciphers.select_copy(word, *digest))
            }
            _ => None,
        };
        self.index.name_list(kind, words, copy_index)
    }
}

/// Returns the words of `name` with `word` instead of the prefix.
fn expand_name((_, words, prefix_index): &PrefixName, word: Term) -> Vec<Term> {
    let mut words = words.clone();
    words[*prefix_index] = word;
    words
}

fn is_prefix(leaf: &Pattern) -> bool {
    matches!(leaf, Pattern::Prefix(_))
}

/// Returns the operands of a conjunction of `parts`, of which the smallest selects.
fn require_all(mut parts: Vec<Vec<Operand>>) -> Vec<Operand> {
    if parts.iter().any(Vec::is_empty) {
        return Vec::new();
    }
    parts.sort_by_cached_key(|operands| count_bytes(operands, Role::Selecting));
    parts.iter_mut().skip(1).flatten().for_each(|operand| operand.role = Role::Confirming);
    parts.into_iter().flatten().collect()
}

/// Consumes all of `polls`, so that each requests its blocks in the same round.
fn join_polls<T>(polls: impl Iterator<Item = Poll<T>>) -> Poll<Vec<T>> {
    let mut values = Vec::new();
    let mut is_pending = false;
    for poll in polls {
        match poll {
            Poll::Ready(value) => values.push(value),
            Poll::Pending => is_pending = true,
        }
    }
    if is_pending { Poll::Pending } else { Poll::Ready(values) }
}
