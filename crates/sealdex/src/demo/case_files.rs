//! Seeded, readable case files of a fictional law firm.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;

const CLIENTS: &str = "acme,bluefin,cobalt,driftwood,evergreen,foxglove,granite,harbor,ironwood,\
    juniper,kestrel,lakeshore,meridian,northgate,orchard,pioneer,quarry,redwood,summit,tidewater";
const DOCUMENT_TYPES: &str = "contract,memo,letter,brief,lease,settlement";
const JURISDICTIONS: &str = "Delaware,California,Texas,Illinois,Ontario,England,Singapore";
const CLAUSES: &str = "confidentiality,termination,indemnity,arbitration,warranty,force majeure,\
    assignment,severability,insurance,royalties,exclusivity,liquidated damages,escrow,audit,\
    subrogation,change of control,novation,easement,estoppel,earnout";
const RECOMMENDATIONS: &str = "signing the draft,renegotiating the price,settling before trial,\
    filing an appeal,seeking an injunction,notifying the insurer";
const CLAUSES_PER_FILE: usize = 4;

/// A document in the import format.
#[derive(Serialize)]
pub struct CaseFile {
    pub id: String,
    pub keywords: Vec<String>,
    pub text: String,
}

/// Generates the same `count` files on every run.
pub fn generate_case_files(count: u32) -> Vec<CaseFile> {
    let random = &mut StdRng::seed_from_u64(1);
    let lists = [CLIENTS, DOCUMENT_TYPES, JURISDICTIONS, RECOMMENDATIONS].map(SkewedList::parse);
    let all_clauses = SkewedList::parse(CLAUSES);
    let generate_file = |number| {
        let [client, document_type, jurisdiction, recommendation] =
            lists.each_ref().map(|list| list.choose_values(random, 1)[0]);
        let clauses = all_clauses.choose_values(random, CLAUSES_PER_FILE);
        let year = random.random_range(2010..=2025);
        let mut keywords = vec![
            format!("client:{client}"),
            format!("year:{year}"),
            format!("type:{document_type}"),
        ];
        keywords.extend(clauses.iter().map(ToString::to_string));
        let text = format!(
            "This {document_type} for {} is governed by the law of {jurisdiction}.\n\
             It covers these clauses: {}.\nWe recommend {recommendation}.\n",
            client.to_uppercase(),
            clauses.join(", ")
        );
        CaseFile { id: format!("{client}/{year}/{document_type}-{number:05}"), keywords, text }
    };
    (1..=count).map(generate_file).collect()
}

/// Values with their weights. The weight of the value at rank `r` is `1 / r`.
struct SkewedList(Vec<(&'static str, f64)>);

impl SkewedList {
    fn parse(comma_separated: &'static str) -> Self {
        Self(comma_separated.split(',').zip((1..).map(|rank| 1.0 / f64::from(rank))).collect())
    }

    fn choose_values(&self, random: &mut StdRng, count: usize) -> Vec<&'static str> {
        let chosen = self.0.choose_multiple_weighted(random, count, |&(_, weight)| weight);
        chosen.expect("the weights are positive").map(|&(value, _)| value).collect()
    }
}
