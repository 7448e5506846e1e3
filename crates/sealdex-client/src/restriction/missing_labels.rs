//! Tells a caller which labels a refused put lacks.
//!
//! The answer depends only on the caller's rule and input, so it reveals nothing of a stored version.

use std::collections::BTreeSet;

use sealdex_text::normalize_keyword;

use super::{KeywordSet, Restriction};

const MAX_LISTED_LABELS: usize = 5;

impl Restriction {
    /// Describes the required or granted labels that a document with only `labels` lacks, if any.
    pub fn describe_missing_labels(&self, labels: &[String]) -> Option<String> {
        let present = BTreeSet::from_iter(labels.iter().map(|label| normalize_keyword(label)));
        let is_missing = |label: &&String| !present.contains(&normalize_keyword(label));
        let required = self.get_required_set().into_iter().flat_map(KeywordSet::get_keywords);
        let missing = BTreeSet::from_iter(required.filter(is_missing));
        if !missing.is_empty() {
            return Some(format_labels(&missing, "all of"));
        }
        let granted = self.get_granted_sets().iter().flat_map(KeywordSet::get_keywords);
        let granted = BTreeSet::from_iter(granted);
        if granted.is_empty() || !granted.iter().all(is_missing) {
            return None;
        }
        Some(match self.iter_denied_sets().next() {
            // A group's grant can name a matter that a wall hides from this member.
            Some(_) => "a label that is granted to one of the caller's groups".into(),
            None => format_labels(&granted, "one of"),
        })
    }
}

fn format_labels(labels: &BTreeSet<&String>, quantifier: &str) -> String {
    let listed = labels.iter().take(MAX_LISTED_LABELS).map(|label| format!("{label:?}"));
    let listed = listed.collect::<Vec<_>>().join(", ");
    match labels.len() {
        1 => format!("the label {listed}"),
        ..=MAX_LISTED_LABELS => format!("{quantifier} the labels {listed}"),
        count => format!("{quantifier} {count} labels, such as {listed}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_labels(labels: &str) -> Vec<String> {
        labels.split_whitespace().map(String::from).collect()
    }

    #[test]
    fn names_required_labels_and_then_grants_that_no_wall_can_hide() {
        let mut rule = Restriction::new(&convert_labels("a:1 b:1"), &[]).unwrap();
        rule.add_granted(KeywordSet::from_allowed(&convert_labels("m:1 m:2")).unwrap());
        let describe = |rule: &Restriction, labels| {
            rule.describe_missing_labels(&convert_labels(labels)).unwrap_or_default()
        };
        assert_eq!(describe(&rule, ""), r#"all of the labels "a:1", "b:1""#);
        assert_eq!(describe(&rule, "A:1"), r#"the label "b:1""#);
        assert_eq!(describe(&rule, "a:1 b:1"), r#"one of the labels "m:1", "m:2""#);
        assert_eq!(describe(&rule, "a:1 b:1 M:2"), "");
        rule.add_denied(KeywordSet::parse_denied(convert_labels("m:2"), Default::default()));
        let description = describe(&rule, "a:1 b:1");
        assert!(description.contains("granted") && !description.contains("m:2"), "{description}");
    }
}
