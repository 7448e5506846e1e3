//! The users, the holds and the queries of the `day` mix.
//!
//! Three quarters of the searches have 3 or 4 keywords, and a fifth have no client. Each user is
//! denied 5 clients, and one in a hundred 1,000. Their keys send the updates too, under holds on
//! 200 clients. No update targets a held client, or one that its user is denied.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::corpus::Document;
use super::distribution::sample_client;
use super::keyword::Keyword;
use super::query::Query;

/// Number of IDs that a `day` search requests beside the exact count.
pub const DAY_LIMIT: usize = 100;

const HOLD_COUNT: u32 = 200;
/// The difference between the ranks of held clients, who then have 2.4% of the documents.
const HELD_RANK_STEP: u32 = 25;

/// Lists the clients whose documents are under a hold.
pub fn list_held_clients() -> impl Iterator<Item = Keyword> {
    (1..=HOLD_COUNT).map(|index| Keyword::from_client(index * HELD_RANK_STEP))
}

/// The clients that a user is denied, in ascending order.
pub type Walls = Arc<[Keyword]>;

/// Generates the walls of a user: 5 clients, or 1,000 for one user in a hundred. A client's
/// probability follows its number of documents.
pub fn generate_walls(user_index: usize, rng: &mut impl Rng) -> Walls {
    let wall_count = if user_index % 100 == 99 { 1000 } else { 5 };
    let mut clients = BTreeSet::new();
    while clients.len() < wall_count {
        clients.insert(sample_client(rng));
    }
    clients.into_iter().collect()
}

/// Generates a `day` query of 1 to 6 keywords of `document`, of which three quarters have 3 or 4.
/// A fifth have only terms. The others start with the client, and half of them add the year.
pub fn generate_day_query(document: &Document, rng: &mut impl Rng) -> Query {
    let lengths: &[usize] = if rng.random_bool(0.75) { &[3, 4] } else { &[1, 2, 5, 6] };
    let length = lengths[rng.random_range(0..lengths.len())];
    let label_count = [0, 1, 1, 2, 2][rng.random_range(0..5)].min(length);
    let terms = document.keywords[2..].choose_multiple(rng, length - label_count);
    document.keywords[..label_count].iter().chain(terms).copied().collect()
}
