//! Queries that expand, under limits on the memory and the CPU time of this process.
#![cfg(target_os = "linux")]

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sealdex_text::query::{find_matches, parse_query};

fn limit_resources() {
    for (resource, limit) in [(Resource::Data, 256 << 20), (Resource::Cpu, 60)] {
        setrlimit(resource, Rlimit { current: Some(limit), ..getrlimit(resource) }).unwrap();
    }
}

fn list_matches<'a>(query: &str, text: &'a str) -> Vec<&'a str> {
    let ranges = find_matches(&parse_query(query).unwrap(), text);
    ranges.into_iter().map(|range| &text[range]).collect()
}

#[test]
fn repeated_alternatives_take_the_memory_of_one() {
    limit_resources();
    let text = "the w ".repeat(50_000) + "w w w w w the contract";
    let query = format!("({}) w/5 contract", ["the"; 2000].join("|"));
    assert_eq!(list_matches(&query, &text), ["the contract"]);
}

#[test]
fn alternative_proximities_take_memory_that_is_linear_in_the_text() {
    limit_resources();
    let text = "the ".repeat(20_000) + "w w the w the contract";
    let parts = Vec::from_iter((1..=700).map(|distance| format!("(the w/{distance} the)")));
    let query = format!("({}) pre/1 contract", parts.join("|"));
    let matches = list_matches(&query, &text);
    assert_eq!(Vec::from_iter(matches.iter().map(|text| text.split(' ').count())), [702]);
    assert!(matches[0].ends_with("the w w the w the contract"));
}

#[test]
fn days_of_a_date_range_are_not_listed() {
    limit_resources();
    let query = ["date:2000-01-01..2011-01-01"; 4000].join(" OR ");
    for _ in 0..64 {
        let mut leaf_count = 0;
        parse_query(&query).unwrap().visit_leaves(&mut |_| leaf_count += 1);
        // Three terms find the timestamps of a decade, a year and a day.
        assert_eq!(leaf_count, (4 + 3) * 4000);
    }
}
