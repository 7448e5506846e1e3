//! Formats the hits and the facets of a search for people.

use std::collections::BTreeMap;
use std::fmt::Write;

use clap::builder::styling::{AnsiColor, Style};
use sealdex_api::{DuplicateGroup, FacetValue, FieldCount, Hit};

use super::output::{escape_text, format_count};

const TITLE_STYLE: Style = Style::new().bold();
const DETAIL_STYLE: Style = Style::new().dimmed();
const MATCH_STYLE: Style = AnsiColor::Yellow.on_default().bold();

/// Returns a paragraph for each of `hits`. Without `has_color`, brackets mark the matches.
pub(super) fn format_hits(hits: &[Hit], duplicates: &[DuplicateGroup], has_color: bool) -> String {
    let apply_style = |style: Style, text: &str| match has_color {
        true => format!("{style}{text}{style:#}"),
        false => text.to_owned(),
    };
    let mut output = String::new();
    for hit in hits {
        _ = writeln!(output, "{}", apply_style(TITLE_STYLE, &escape_text(&hit.id)));
        let details = list_details(hit).join(" · ");
        if !details.is_empty() {
            _ = writeln!(output, "  {}", apply_style(DETAIL_STYLE, &details));
        }
        if let Some(group) = duplicates.iter().find(|group| group.id == hit.id) {
            let mut line = format_count(group.duplicate_ids.len() as u64, "duplicate");
            if !group.custodians.is_empty() {
                _ = write!(line, " · custodians: {}", escape_text(&group.custodians.join(", ")));
            }
            _ = writeln!(output, "  {}", apply_style(DETAIL_STYLE, &line));
        }
        for spans in hit.excerpts.iter().flatten() {
            let spans = spans.iter().map(|span| escape_text(span)).enumerate();
            let line = String::from_iter(spans.map(|(index, span)| match index % 2 {
                0 => span.into_owned(),
                _ if has_color => apply_style(MATCH_STYLE, &span),
                _ => format!("[{span}]"),
            }));
            _ = writeln!(output, "  {line}");
        }
        output.push('\n');
    }
    output
}

fn list_details(hit: &Hit) -> Vec<String> {
    let Some(metadata) = &hit.metadata else { return Vec::new() };
    let name = metadata.name.as_ref().filter(|name| !hit.id.ends_with(*name));
    let values = [metadata.date.as_ref(), name, metadata.from.first(), metadata.subject.as_ref()];
    let values = values.into_iter().flatten().chain(&metadata.labels);
    let warning = metadata.warning.as_ref().map(|_| "not fully searchable".to_owned());
    values.map(|value| escape_text(value).into_owned()).chain(warning).collect()
}

/// Returns a line for each value of each of `field_names`: its count, and its label.
pub(super) fn format_facets(
    field_names: &[String],
    facets: &BTreeMap<String, Vec<FacetValue>>,
) -> String {
    let tables = field_names.iter().filter_map(|name| facets.get_key_value(name));
    let rows = tables.flat_map(|(name, values)| {
        values.iter().map(move |next| (next.count, format!("{name}:{}", next.value)))
    });
    format_counts(rows.collect())
}

/// Returns a line for each of `fields`: its count, and its name.
pub(super) fn format_fields(fields: &[FieldCount]) -> String {
    format_counts(fields.iter().map(|field| (field.count, field.name.clone())).collect())
}

fn format_counts(rows: Vec<(u64, String)>) -> String {
    let width = rows.iter().map(|&(count, _)| count.to_string().len()).max().unwrap_or(0);
    rows.iter().map(|(count, name)| format!("{count:width$}  {}\n", escape_text(name))).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn text_of_documents_cannot_control_the_terminal() {
        let text = "\u{1b}[2J\u{9b}2J\u{7f}\r\n";
        let hit = json!({ "id": text, "score": 1.5, "labels": [text], "name": "a\u{1b}", "kind": "file",
            "subject": text, "from": [text], "content_length": 1, "etag": "", "excerpts": [[text, text, "."]] });
        let hits = [serde_json::from_value::<Hit>(hit).unwrap()];
        let values = vec![FacetValue { value: text.into(), count: 1 }];
        let facets = format_facets(&["a".into()], &[("a".into(), values)].into());
        let duplicates = [DuplicateGroup {
            id: text.into(),
            duplicate_ids: vec![text.into()],
            custodians: vec![text.into()],
        }];
        let output = format_hits(&hits, &duplicates, false) + &facets;
        assert_eq!(output.lines().count(), 6, "{output}");
        assert!(!output.contains(|next: char| next.is_control() && next != '\n'), "{output:?}");
        assert!(format_hits(&hits, &[], true).contains(&MATCH_STYLE.to_string()));
    }
}
