//! Validates directory rules, and applies them to directories.

use std::collections::HashMap;

use sealdex_api::{DirectoryRule, iter_source_directories};
use sealdex_protocol::limits::{MAX_FILE_NAME_BYTES, MAX_KEYWORD_BYTES};
use sealdex_text::normalize_keyword;

use crate::access::DirectoryEntry;
use crate::error::ApiError;
use crate::limits::MAX_DIRECTORY_LABEL_BYTES;

pub(crate) fn select_rules(entries: Vec<DirectoryEntry>) -> Vec<DirectoryRule> {
    let rules = entries.into_iter().filter_map(|entry| match entry {
        DirectoryEntry::Rule(rule) => Some(rule.settings),
        _ => None,
    });
    rules.collect()
}

/// Checks `rule`, and returns it in its stored form, with its ID.
pub(crate) fn normalize_rule(rule: DirectoryRule) -> Result<DirectoryRule, ApiError> {
    let directory = normalize_directory(&rule.directory)?;
    let keywords = Vec::from_iter(rule.keywords.iter().map(|text| normalize_keyword(text).into()));
    if keywords.iter().any(|keyword: &String| !(1..=MAX_KEYWORD_BYTES).contains(&keyword.len())) {
        let message = format!("each of keywords must have 1 to {MAX_KEYWORD_BYTES} bytes");
        return Err(ApiError::invalid_input(message));
    }
    let path_labels = rule.path_labels.as_deref().map(normalize_template).transpose()?;
    let fields = postcard::to_stdvec(&(&directory, &keywords, &path_labels));
    let id = blake3::hash(&fields.expect("strings serialize")).to_hex()[..16].to_owned();
    Ok(DirectoryRule { id, directory, keywords, path_labels })
}

pub(crate) fn normalize_directory(directory: &str) -> Result<String, ApiError> {
    if directory.len() > MAX_FILE_NAME_BYTES {
        return Err(ApiError::too_large("directory", MAX_FILE_NAME_BYTES));
    }
    if !directory.contains(":/") {
        let message = format!("directory is {directory:?}; expected HOST:/absolute/path/");
        return Err(ApiError::invalid_input(message));
    }
    Ok(format!("{}/", directory.trim_end_matches('/')))
}

fn normalize_template(template: &str) -> Result<String, ApiError> {
    let levels = template.split(['/', '\\']).map(normalize_keyword);
    let levels = Vec::from_iter(levels.filter(|level| !matches!(&**level, "" | ".")));
    let is_valid = |level: &str| {
        level == "*" || parse_placeholder(level).is_some() || !level.contains(['{', '}', '*'])
    };
    if levels.iter().all(|level| is_valid(level)) && template.contains('{') {
        return Ok(levels.join("/"));
    }
    Err(ApiError::invalid_input(format!(
        "path_labels is {template:?}; each level must be a whole {{name}}, `*` or a directory's \
         name, and one must be a {{name}}, as in {{client}}/*/{{matter}}"
    )))
}

fn parse_placeholder(level: &str) -> Option<&str> {
    let name = level.strip_prefix('{')?.strip_suffix('}')?.trim();
    let is_name = name.chars().all(|next| next.is_alphanumeric() || "_-.".contains(next));
    (is_name && name.starts_with(char::is_alphabetic)).then_some(name)
}

/// Normalized rules by their directory.
#[derive(Default)]
pub(crate) struct RuleSet(HashMap<String, Vec<DirectoryRule>>);

impl RuleSet {
    pub fn new(rules: impl IntoIterator<Item = DirectoryRule>) -> Self {
        let mut set = Self::default();
        for rule in rules {
            set.0.entry(rule.directory.clone()).or_default().push(rule);
        }
        set
    }

    pub fn iter_rules(&self) -> impl Iterator<Item = &DirectoryRule> {
        self.0.values().flatten()
    }

    /// Returns the distinct labels of a file in `directory`, in the order of their rules.
    pub fn list_labels(&self, directory: &str) -> Result<Vec<String>, ApiError> {
        let (mut labels, mut label_bytes) = (Vec::new(), 0);
        let mut add_label = |label: String| {
            label_bytes += label.len();
            if label_bytes > MAX_DIRECTORY_LABEL_BYTES {
                let subject = format!("the list of labels that the rules give to {directory:?}");
                return Err(ApiError::too_large(&subject, MAX_DIRECTORY_LABEL_BYTES));
            }
            labels.push(label);
            Ok(())
        };
        for parent in iter_source_directories(directory) {
            let Some(rules) = self.0.get(parent) else { continue };
            let names = directory[parent.len()..].split_terminator('/');
            let names = Vec::from_iter(names.map(normalize_keyword));
            for rule in rules {
                rule.keywords.iter().cloned().try_for_each(&mut add_label)?;
                let levels = rule.path_labels.iter().flat_map(|template| template.split('/'));
                for (level, value) in levels.zip(&names) {
                    match parse_placeholder(level) {
                        Some(name) => add_label(format!("{name}:{value}"))?,
                        None if level == "*" || level == value => {}
                        None => break,
                    }
                }
            }
        }
        let mut distinct = std::collections::HashSet::new();
        labels.retain(|label| distinct.insert(label.clone()));
        Ok(labels)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_rule(template: &str) -> Result<DirectoryRule, ApiError> {
        let path_labels = Some(template.to_owned());
        normalize_rule(DirectoryRule {
            directory: "h:/d".into(),
            path_labels,
            ..Default::default()
        })
    }

    #[test]
    fn template_labels_the_levels_that_a_directory_has() {
        for (template, directory, expected) in [
            ("{client}/{matter}", "h:/d/Acme Corp/1042/mail/", "client:acme corp|matter:1042"),
            ("/{Client}\\{ matter }/", "h:/d/acme/", "client:acme"),
            ("{client}/{matter}", "h:/d/", ""),
            ("{client}", "h:/d2/acme/", ""),
            ("Clients/*/{client}", "h:/d/clients/a/acme/", "client:acme"),
            ("Clients/*/{client}", "h:/d/forms/a/acme/", ""),
        ] {
            let rules = RuleSet::new(build_rule(template).ok());
            assert_eq!(rules.list_labels(directory).unwrap().join("|"), expected, "{template}");
        }
    }

    #[test]
    fn template_without_a_whole_placeholder_is_refused() {
        for template in ["", "client/matter", "{client", "{a}-{b}", "{}", "**/{a}", "{a b}"] {
            assert!(build_rule(template).is_err(), "{template}");
        }
    }
}
