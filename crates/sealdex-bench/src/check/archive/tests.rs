//! The checker accepts the answers of a full scan of the sent text, and rejects planted wrong ones.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use super::*;
use crate::check::UpdateWindow;
use crate::workload::archive::ArchiveText;
use crate::workload::create_rng;

const CORPUS: Corpus = Corpus { is_archive: true, ..Corpus::new(3, 1100) };
const UPDATE_COUNT: u64 = 40;

/// The labels of a text, and its words with a space before and after each.
type ScannedText = ([String; 6], String);

/// The texts after all updates.
static TEXTS: LazyLock<BTreeMap<u32, ScannedText>> = LazyLock::new(|| {
    let mut versions =
        BTreeMap::from_iter((0..CORPUS.document_count).map(|number| (number, Some(0))));
    let updates = (0..UPDATE_COUNT).filter_map(|sequence| CORPUS.get_update(sequence));
    versions.extend(updates.map(|update| (update.number, update.version)));
    let texts = versions.into_iter().filter_map(|(number, version)| {
        let text = ArchiveText::generate_version(CORPUS.seed, number, version?);
        let prose = text.format_text().to_lowercase();
        let words = prose.split(|character: char| !character.is_alphanumeric());
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        Some((number, (text.format_labels(), format!(" {} ", words.join(" ")))))
    });
    texts.collect()
});

fn matches_clause((labels, words): &ScannedText, clause: Clause) -> bool {
    let syntax = clause.to_string().replace('"', "");
    match clause {
        Clause::Label(_) => labels.contains(&syntax),
        Clause::Word(_) | Clause::Phrase(_) => words.contains(&format!(" {syntax} ")),
        Clause::Prefix(prefix) => words.contains(&format!(" {prefix}")),
        Clause::Near(first, second) => {
            let pair = [first, second].map(|word| word.to_string());
            let has_pair = |span: &[&str]| pair.iter().all(|word| span.contains(&word.as_str()));
            words.contains(&pair[0]) && Vec::from_iter(words.split(' ')).windows(6).any(has_pair)
        }
    }
}

fn get_time(second: u64) -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    *ORIGIN + Duration::from_secs(second)
}

/// Returns the right answer of a search that starts after every update.
fn scan_texts(clauses: &[Clause]) -> RecordedArchiveSearch {
    let is_match = |text| clauses.iter().all(|&clause| matches_clause(text, clause));
    let matches = Vec::from_iter(TEXTS.iter().filter(|(_, text)| is_match(text)));
    let facets = FACET_FIELDS.iter().flat_map(|&field| {
        let mut counts = BTreeMap::<_, u64>::new();
        for (_, (labels, _)) in &matches {
            *counts.entry(labels[field as usize].clone()).or_default() += 1;
        }
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        counts.into_iter().take(FACET_LIMIT)
    });
    let numbers = matches.iter().rev().map(|(number, _)| **number).take(ARCHIVE_LIMIT).collect();
    RecordedArchiveSearch {
        clauses: clauses.into(),
        has_count: true,
        has_facets: true,
        is_ranked: false,
        period: get_time(30)..get_time(31),
        answer: Answer { count: matches.len() as u64, numbers, facets: facets.collect() },
    }
}

/// Checks `searches` in a run where every update lasts from second 10 to 20.
fn check_all(searches: Vec<RecordedArchiveSearch>) -> CheckSummary {
    let window = UpdateWindow { start: get_time(10), end: Some(get_time(20)) };
    let log = UpdateLog { first_sequence: 0, windows: vec![window; UPDATE_COUNT as usize] };
    check_in_chunks(CORPUS, &log, searches, 400)
}

fn get_label_clause(number: u32, field: Field) -> Clause {
    Clause::Label(ArchiveText::generate_labels(CORPUS.seed, number)[field as usize])
}

#[test]
fn answers_of_a_full_scan_are_accepted() {
    let rng = &mut create_rng(1, 0);
    let searches = (0..40).flat_map(|number| {
        let text = ArchiveText::generate_version(CORPUS.seed, number, 0);
        [text.generate_conjunction(rng).1, text.generate_positional_query(rng)]
    });
    let searches = Vec::from_iter(searches.map(|clauses| scan_texts(&clauses)));
    assert!(searches.iter().filter(|search| search.answer.count > 0).count() > 70);
    let summary = check_all(searches);
    assert_eq!((summary.checked_answers, summary.examples), (80, Vec::new()));
}

#[test]
fn wrong_counts_ids_and_facets_are_rejected() {
    let is_email = |number: &&u32| TEXTS[number].0[Field::Type as usize] == "type:email";
    let email = *TEXTS.keys().find(is_email).unwrap();
    let other = *TEXTS.keys().find(|number| !is_email(number)).unwrap();
    let [wide, narrow] = [Field::Type, Field::Matter].map(|field| get_label_clause(email, field));
    let create_variant = |clause, change: &dyn Fn(&mut RecordedArchiveSearch)| {
        let mut search = scan_texts(&[clause]);
        change(&mut search);
        search
    };
    let remove_first_id = |search: &mut RecordedArchiveSearch| {
        search.answer.numbers = search.answer.numbers[1..].into()
    };
    let wrong_searches = vec![
        create_variant(wide, &|search| search.answer.count += 1),
        create_variant(wide, &|search| search.answer.count -= 1),
        create_variant(wide, &|search| search.answer.numbers[0] = other),
        create_variant(wide, &|search| search.answer.numbers[0] = search.answer.numbers[1]),
        create_variant(wide, &remove_first_id),
        create_variant(wide, &|search| search.answer.facets[0].1 += 1),
        create_variant(wide, &|search| drop(search.answer.facets.remove(0))),
        create_variant(wide, &|search| search.answer.facets[..FACET_LIMIT].reverse()),
        create_variant(wide, &|search| search.answer.facets.clear()),
        create_variant(narrow, &|search| {
            remove_first_id(search);
            search.has_count = false;
        }),
    ];
    assert_eq!(check_all(wrong_searches).wrong_answers, 10);
    let pages = [wide, narrow].map(|clause| {
        create_variant(clause, &|search| {
            (search.has_count, search.answer.count) = (false, u64::MAX)
        })
    });
    assert_eq!(check_all(pages.into()).examples, [""; 0]);
}

#[test]
fn ranking_by_bm25_is_accepted_and_a_reversed_or_worse_page_is_rejected() {
    let words = ArchiveText::generate_version(CORPUS.seed, 0, 0).words;
    let mut searches = words.iter().map(|&word| (word, scan_texts(&[Clause::Word(word)])));
    let (word, _) = searches.find(|(_, search)| (150..200).contains(&search.answer.count)).unwrap();
    let mut scores = Vec::from_iter(TEXTS.iter().filter_map(|(&number, (_, text))| {
        let (word, words) = (word.to_string(), Vec::from_iter(text.split_whitespace()));
        let frequency = words.iter().filter(|&&other| other == word).count() as f64;
        let score = frequency / (frequency + 0.3 + 0.0009 * words.len() as f64);
        (frequency > 0.0).then_some((number, score))
    }));
    scores.sort_by(|left, right| right.1.total_cmp(&left.1));
    let ranking = Vec::from_iter(scores.iter().map(|&(number, _)| number));
    let best = &ranking[..ARCHIVE_LIMIT];
    let reversed = Vec::from_iter(best.iter().rev().copied());
    let wrong_counts = [best, &reversed, &ranking[ranking.len() - ARCHIVE_LIMIT..]].map(|page| {
        let mut search = scan_texts(&[Clause::Word(word)]);
        (search.is_ranked, search.answer.numbers) = (true, page.into());
        check_all(vec![search]).wrong_answers
    });
    assert_eq!(wrong_counts, [0, 1, 1]);
}

#[test]
fn update_is_invisible_before_its_window_and_visible_after_it() {
    let get_clauses =
        |number| [Field::Matter, Field::Date].map(|field| get_label_clause(number, field));
    let is_unique = |&number: &u32| scan_texts(&get_clauses(number)).answer.count == 1;
    let added = (CORPUS.document_count..).find(is_unique).unwrap();
    let clauses = get_clauses(added);
    let searches = [(0, true), (15, true), (30, true), (0, false), (15, false), (30, false)];
    let wrong_counts = searches.map(|(second, is_returned)| {
        let numbers = Box::from_iter(is_returned.then_some(added));
        let search = RecordedArchiveSearch {
            clauses: clauses.into(),
            has_count: true,
            has_facets: false,
            is_ranked: false,
            period: get_time(second)..get_time(second + 1),
            answer: Answer { count: numbers.len() as u64, numbers, ..Answer::default() },
        };
        check_all(vec![search]).wrong_answers
    });
    assert_eq!(wrong_counts, [1, 0, 0, 0, 0, 1]);
}
