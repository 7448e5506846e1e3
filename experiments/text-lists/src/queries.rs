//! Measures the count of each query form in one segment, and calculates a page in a larger collection.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sealdex_scheme::search::InProcessSearcher;
use sealdex_scheme::segment::{TextQuery, TextSearch};
use sealdex_text::query::{Condition, Query, parse_query};

use crate::corpus::Document;
use crate::usage::read_cpu_seconds;

const COLLECTION_DOCUMENTS: f64 = 1e8;
/// The steps of a page of 100 IDs search about this many matches.
const PAGE_MATCHES: f64 = 300.0;
/// A word of a prefix or a proximity has at least this many characters, so it is seldom a stop word.
const MIN_WORD_LENGTH: usize = 5;

type Searcher = InProcessSearcher<Vec<u8>>;

#[derive(Default)]
struct Cost {
    lookup_bytes: f64,
    list_bytes: f64,
    round_count: f64,
    milliseconds: f64,
    match_count: f64,
}

fn count_matches(searcher: &Searcher, query: &str) -> Option<Cost> {
    let mut queries = Vec::new();
    parse_query(query).ok()?.visit_leaves(&mut |leaf| match leaf {
        Query::Prefix(prefix) => queries = vec![TextQuery::from_prefix(prefix)],
        Query::Check(check) if let Condition::Pattern(pattern) = &check.0 => {
            queries = vec![TextQuery::from_pattern(pattern)];
        }
        _ => {}
    });
    queries.first()?;
    let (start, document_count) = (read_cpu_seconds(true), searcher.index.document_count());
    let (mut search, mut cost) = (TextSearch::new(1, document_count), Cost::default());
    while !search.search_documents(&searcher.text, &queries, 0..document_count) {
        let request = search.take_request(2 << 20).unwrap();
        let [mut message, mut reply] = [Vec::new(), Vec::new()];
        request.write_request(&mut message);
        searcher.segment.evaluate(&message, &mut reply).unwrap();
        match search.has_found_lists() {
            true => cost.list_bytes += reply.len() as f64,
            false => cost.lookup_bytes += reply.len() as f64,
        }
        cost.round_count += 1.0;
        search.add_blocks(searcher.text.read_blocks(&request, &mut &reply[..]).unwrap());
    }
    cost.milliseconds = (read_cpu_seconds(true) - start) * 1e3;
    cost.match_count = search.get_matches(0).count_ordinals() as f64;
    Some(cost)
}

/// Draws a query of `form` from `texts`, which are the tokens of two documents.
fn draw_query(rng: &mut StdRng, form: &str, texts: [Vec<&str>; 2]) -> Option<String> {
    let (name, length) =
        form.split_once(' ').map(|(name, length)| (name, length.parse().unwrap()))?;
    let window = texts[0].get(rng.random_range(0..texts[0].len().max(1))..)?.get(..length)?;
    let select_word = |word: &&str| {
        let is_suitable =
            word.len() >= MIN_WORD_LENGTH && word.bytes().all(|byte| byte.is_ascii_lowercase());
        is_suitable.then(|| word.to_string())
    };
    Some(match name {
        "phrase" => format!("\"{}\"", window.join(" ")),
        "prefix" => format!("{}*", select_word(&window[0])?.get(..length)?),
        "nearby" => format!("{} w/{length} {}", select_word(&window[0])?, select_word(&window[2])?),
        _ => format!(
            "{} w/{length} {}",
            select_word(&window[0])?,
            select_word(texts[1].choose(rng)?)?
        ),
    })
}

pub fn print_costs(searcher: &Searcher, documents: &[Document]) {
    let segment_count = COLLECTION_DOCUMENTS / f64::from(searcher.index.document_count());
    println!(
        "form: count in this segment, mean and p99 | calculated page in {segment_count:.0} segments"
    );
    let forms = [
        "phrase 2",
        "phrase 3",
        "phrase 6",
        "prefix 3",
        "prefix 5",
        "prefix 8",
        "nearby 5",
        "unrelated 5",
    ];
    for form in forms {
        let rng = &mut StdRng::seed_from_u64(1);
        let costs = std::iter::repeat_with(|| {
            let texts = [(); 2].map(|()| documents.choose(rng).unwrap().list_tokens());
            count_matches(searcher, &draw_query(rng, form, texts)?)
        });
        let costs = Vec::from_iter(costs.flatten().take(documents.len()));
        let summarize = |get_value: &dyn Fn(&Cost) -> f64| {
            let mut values = Vec::from_iter(costs.iter().map(get_value));
            values.sort_by(f64::total_cmp);
            let mean = values.iter().sum::<f64>() / values.len() as f64;
            format!("{mean:.2} {:.1}", values[values.len() * 99 / 100])
        };
        let get_share = |cost: &Cost| (PAGE_MATCHES / cost.match_count).min(segment_count);
        println!(
            "{form}: KB {}, ms {}, rounds {}, matches {} | KB {}, ms {}",
            summarize(&|cost| (cost.lookup_bytes + cost.list_bytes) / 1e3),
            summarize(&|cost| cost.milliseconds),
            summarize(&|cost| cost.round_count),
            summarize(&|cost| cost.match_count),
            summarize(&|cost| (cost.lookup_bytes * get_share(cost).ceil()
                + cost.list_bytes * get_share(cost))
                / 1e3),
            summarize(&|cost| cost.milliseconds * get_share(cost)),
        );
    }
}
