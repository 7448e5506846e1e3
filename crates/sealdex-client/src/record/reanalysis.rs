//! Indexes a stored version again, and keeps what only its record has: an import may have supplied
//! it, or OCR that this gateway lacks, and an access rule or a hold may depend on it.

use foldhash::HashSet;
use sealdex_text::stream::{Symbol, iter_symbols};
use sealdex_text::{Analyzer, ExtractedText, FileDate, Member, TimeZone, ZonelessDates, term};

use super::analysis::Analysis;
use super::encode::Parts;
use super::layout::{Details, HoldId, Record};
use crate::document::BodyKind;

impl Record {
    /// Returns this version as indexed by `extracted`, with all its words.
    pub fn replace_analysis(&self, mut extracted: ExtractedText, content_hash: [u8; 32]) -> Self {
        let mut parts = Parts::decode(self);
        if matches!(parts.kind, BodyKind::File { .. }) {
            parts.set_readable_text(&extracted);
        }
        let mut analysis = match &parts.kind {
            BodyKind::File { name, .. } => {
                add_stored_fields(&mut extracted, &parts.details);
                let (mut analyzer, _) = extracted.analyze_text();
                add_missing_parts(&mut analyzer, &parts.words, &parts.details);
                Analysis::from_file_text(analyzer, name, &extracted)
            }
            BodyKind::Text | BodyKind::Empty => Analysis::from_text(&extracted.text),
        };
        let derived_count = analysis.analyzer.iter_words().len();
        let words = parts.words.iter().filter(|word| !term::is_internal(word.as_bytes()));
        words.for_each(|word| analysis.analyzer.add_unordered_word(word));
        if analysis.analyzer.iter_words().len() > derived_count {
            parts.details.kept.get_or_insert_default();
        }
        parts.details.content_hash = Some(content_hash);
        parts.set_analysis(&analysis);
        parts.encode()
    }

    /// Returns this version as indexed like `stored`, which has the same content. It keeps its own
    /// holds, and its further words without their positions.
    pub fn merge_analysis(&self, stored: &Self) -> Self {
        let (own, stored) = (self.upgrade(), stored.upgrade());
        let (mut parts, Parts { mut words, details, .. }) =
            (Parts::decode(&own), Parts::decode(&stored));
        let kept = parts.details.kept.take();
        parts.details = parts.details.replace_analysis(details);
        let stored_words = HashSet::from_iter(words.iter().copied());
        let own_words = parts.words.iter().filter(|word| !term::is_internal(word.as_bytes()));
        words.extend(own_words.filter(|word| !stored_words.contains(*word)));
        if words.len() > stored_words.len() {
            parts.details.kept.get_or_insert_default();
        }
        parts.details.word_count = words.len() as u32;
        parts.words = words;
        parts.encode().keep_holds(kept.unwrap_or_default().hold_ids)
    }

    /// Returns this version of `text` as the earlier `analyzer_version` indexed it.
    pub fn analyze_by_version(&self, text: &str, analyzer_version: u8) -> Self {
        let analysis = Analysis::from_text_by_version(text, analyzer_version);
        let mut parts = Parts::decode(self);
        parts.set_analysis(&analysis);
        parts.encode()
    }

    /// Returns this version with its dates in `time_zone`, unless none depends on that or they are.
    pub fn apply_time_zone(&self, time_zone: &TimeZone) -> Option<Self> {
        let mut parts = Parts::decode(self);
        let Details { zoneless_dates, fields, .. } = &mut parts.details;
        let zoneless_dates =
            zoneless_dates.as_mut().filter(|dates| dates.time_zone != *time_zone)?;
        zoneless_dates.time_zone = time_zone.clone();
        zoneless_dates.apply_time_zone(&mut fields.dates, time_zone);
        Some(parts.encode())
    }

    /// Returns this version as covered by the holds with `hold_ids`, whatever its words are.
    pub fn keep_holds(self, hold_ids: Vec<HoldId>) -> Self {
        if hold_ids.is_empty() {
            return self;
        }
        let mut parts = Parts::decode(&self);
        let kept_ids = &mut parts.details.kept.get_or_insert_default().hold_ids;
        kept_ids.extend(hold_ids);
        kept_ids.sort_unstable();
        kept_ids.dedup();
        parts.encode()
    }
}

/// Appends each part of the stored text that has a token which `analyzer` lacks.
fn add_missing_parts(analyzer: &mut Analyzer, words: &[&str], stored: &Details) {
    let is_missing = Vec::from_iter(words.iter().map(|word| !analyzer.contains_word(word)));
    let mut symbols = iter_symbols(&stored.stream[..stored.text_stream_bytes as usize]);
    loop {
        let start = symbols.clone();
        let mut symbol_count = 0;
        let mut has_missing_token = false;
        for symbol in symbols.by_ref() {
            symbol_count += 1;
            match symbol {
                Symbol::Word(index) => has_missing_token |= is_missing[index as usize],
                Symbol::PartEnd => break,
                Symbol::JoinedWord { .. } | Symbol::Gap => {}
            }
        }
        if symbol_count == 0 {
            return;
        } else if has_missing_token {
            analyzer.add_stored_symbols(words, start.take(symbol_count));
        }
    }
}

fn add_stored_fields(extracted: &mut ExtractedText, stored: &Details) {
    let fields = &mut extracted.fields;
    let (mail, stored_mail) = (&mut extracted.mail, stored.mail.clone().unwrap_or_default());
    extracted.has_ocr |= stored.has_ocr;
    for (values, stored) in [
        (&mut fields.from, &stored.fields.from),
        (&mut fields.to, &stored.fields.to),
        (&mut mail.subjects, &stored_mail.subjects),
        (&mut mail.cc, &stored_mail.cc),
        (&mut mail.bcc, &stored_mail.bcc),
    ] {
        let known = HashSet::from_iter(values.clone());
        values.extend(stored.iter().filter(|value| !known.contains(*value)).cloned());
    }
    // A date that the parsers find is not the document's own just because an earlier one took it so.
    // The stored dates without a zone are in UTC, unless the record names another zone.
    let stored_zone = stored.zoneless_dates.as_ref().map(|dates| dates.time_zone.clone());
    let mut known = fields.dates.clone();
    extracted.zoneless_dates.clone().apply_time_zone(&mut known, &stored_zone.unwrap_or_default());
    let known = HashSet::from_iter(known.iter().chain(&fields.dates));
    let mut dates = stored.fields.list_own_dates(stored.members.as_deref().unwrap_or_default());
    dates.retain(|date| !known.contains(date));
    prepend_own_dates(extracted, dates);
}

/// The first date is the one by which the document is sorted.
fn prepend_own_dates(extracted: &mut ExtractedText, dates: Vec<FileDate>) {
    let date_count = dates.len() as u32;
    extracted.fields.dates.splice(..0, dates);
    let ZonelessDates { instants, local_times, .. } = &mut extracted.zoneless_dates;
    instants.iter_mut().chain(local_times).for_each(|index| *index += date_count);
    let members = &mut extracted.members;
    members.iter_mut().flat_map(|member| &mut member.date).for_each(|index| *index += date_count);
    // Only a member has an own date, and each has one.
    let Some(first) = members.first().cloned() else { return };
    let mut indexes = 0..date_count;
    members[0].date = first.date.or_else(|| indexes.next());
    members.extend(indexes.map(|index| Member { date: Some(index), ..first.clone() }));
}
