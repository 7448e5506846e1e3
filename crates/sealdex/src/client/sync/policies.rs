//! Combines the rules and the recorded files of directories into what applies to their files.

use std::collections::HashMap;
use std::rc::Rc;

use anyhow::Result;
use sealdex_api::{digest_path, format_identity_query, is_label_replaced, iter_source_directories};

use super::differences::Differences;
use super::evidence::Evidence;
use super::positions::Position;
use super::prober::Prober;
use super::rules::{DirectoryPolicy, extend_labels};
use super::session::Session;

/// Returns a policy for each of `directories`, unless the caller may not access it. Call this before
/// the first upload, which changes what the files of a directory have in common.
pub(super) async fn fetch_policies<'a>(
    session: &Session<'_>,
    (evidence, differences): (&Evidence, &Differences),
    directories: impl Iterator<Item = &'a Position> + Clone,
) -> Result<Vec<Option<Rc<DirectoryPolicy>>>> {
    let sources = directories.clone().flat_map(Position::iter_sources);
    let labels = session.rules.fetch_labels(sources, true).await?;
    let prober = &mut Prober::new(&session.registry);
    // A restricted caller sees neither rules nor hidden files, so only the gateway can find a rename.
    let mut queries = HashMap::new();
    for directory in directories.clone().filter(|_| session.registry.is_restricted) {
        for source in iter_source_directories(&directory.source) {
            queries.entry(source).or_insert_with(|| {
                Some(format_identity_query(source, prober.probe_identity(&digest_path(source))?))
            });
        }
    }
    let former_labels = session.rules.fetch_labels(queries.values().flatten(), false).await?;
    let mut build_policy = |directory: &Position| {
        let mut policy = session.rules.build_policy(directory, &labels)?;
        if let Some(siblings) = differences.sibling_labels.get(&directory.source) {
            extend_labels(&mut policy.required_labels, &evidence.list_common_labels(siblings));
        }
        let ancestors = iter_source_directories(&directory.source);
        for query in
            iter_source_directories(&directory.source).filter_map(|own| queries.get(own)?.as_ref())
        {
            extend_labels(&mut policy.required_labels, former_labels.get_required_labels(query)?);
        }
        for labels in ancestors.filter_map(|source| differences.surrounding_labels.get(source)) {
            let required =
                labels.iter().filter(|label| !is_label_replaced(label, labels, &policy.labels));
            extend_labels(&mut policy.required_labels, required);
        }
        let context = (&session.rules, &differences.new_directories);
        let vanished_rules = &session.rule_moves.vanished_rules;
        policy.vanished_rules =
            vanished_rules.list_required_rules((directory, &policy.labels), context, prober);
        policy.conflict = session.rule_moves.find_directory_conflict(directory);
        Some(Rc::new(policy))
    };
    let mut policies = HashMap::new();
    Ok(Vec::from_iter(directories.map(|directory| {
        let key = (&directory.source, &directory.aliases);
        policies.entry(key).or_insert_with(|| build_policy(directory)).clone()
    })))
}

/// Iterates over the labels that `policies` give or require.
pub(super) fn iter_policy_labels<'a>(
    policies: &[Option<&'a DirectoryPolicy>],
) -> impl Iterator<Item = &'a String> {
    policies.iter().flatten().flat_map(|policy| policy.labels.iter().chain(&policy.required_labels))
}
