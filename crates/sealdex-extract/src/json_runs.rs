//! Joins a text that JSON stores as an array of formatted runs, as chat and note programs do.

use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use sealdex_text::PART_SEPARATOR;

/// The keys of a run's text, or of the runs in it, in lower case and without `_`.
const TEXT_KEYS: [&str; 8] =
    ["text", "content", "plaintext", "insert", "textrun", "value", "children", "elements"];
/// An object with one of these is a whole message, which no phrase may leave.
const MESSAGE_KEYS: [&str; 10] = [
    "author",
    "date",
    "from",
    "role",
    "sender",
    "sendername",
    "time",
    "timestamp",
    "timestampms",
    "ts",
];

/// Returns the text of each array of runs in `json`, as parts. It holds no tree in memory, and
/// stops at a syntax error.
pub(super) fn join_runs(json: &str) -> String {
    let mut passages = String::new();
    // An export for a browser assigns its JSON to a variable.
    let start = json.find(['{', '[']).unwrap_or(json.len());
    let mut deserializer = serde_json::Deserializer::from_str(&json[start..]);
    while RunReader(&mut passages).deserialize(&mut deserializer).is_ok() {}
    passages
}

enum Node {
    Text(String),
    /// An object or an array with text.
    Run(String),
    /// Such as a mention or an emoji.
    Other,
    Message,
}

struct RunReader<'a>(&'a mut String);

impl<'de> DeserializeSeed<'de> for RunReader<'_> {
    type Value = Node;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Node, D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! ignore_scalars {
    ($($method:ident($($scalar:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $scalar)?) -> Result<Node, E> {
            Ok(Node::Other)
        })*
    };
}

impl<'de> Visitor<'de> for RunReader<'_> {
    type Value = Node;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("any value")
    }

    ignore_scalars!(visit_unit(), visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64));

    fn visit_str<E>(self, text: &str) -> Result<Node, E> {
        Ok(Node::Text(text.to_owned()))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Node, A::Error> {
        let mut node = Node::Other;
        while let Some(key) = map.next_key::<String>()? {
            let key = key.replace('_', "").to_ascii_lowercase();
            match (map.next_value_seed(RunReader(self.0))?, &node) {
                _ if MESSAGE_KEYS.contains(&&*key) => node = Node::Message,
                (Node::Text(text) | Node::Run(text), Node::Other) if TEXT_KEYS.contains(&&*key) => {
                    node = Node::Run(text)
                }
                _ => {}
            }
        }
        Ok(node)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Node, A::Error> {
        let (mut joined, mut text_count, mut run_count) = (String::new(), 0, 0);
        // Unlike the items of a list, runs carry the spaces between their words.
        let mut has_space_at_edge = false;
        while let Some(node) = sequence.next_element_seed(RunReader(self.0))? {
            text_count += usize::from(matches!(node, Node::Text(_)));
            run_count += usize::from(matches!(node, Node::Run(_)));
            match node {
                Node::Text(text) | Node::Run(text) => {
                    has_space_at_edge |= text.starts_with(' ') || text.ends_with(' ');
                    joined.push_str(&text);
                }
                Node::Message if !joined.is_empty() => joined.push(PART_SEPARATOR),
                Node::Other if !joined.is_empty() => joined.push(' '),
                Node::Message | Node::Other => {}
            }
        }
        Ok(match (text_count, run_count) {
            (0, 1) => Node::Run(joined),
            (_, 1..) if has_space_at_edge || text_count > 0 => {
                self.0.extend([joined.replace('\n', " "), PART_SEPARATOR.into()]);
                Node::Other
            }
            _ => Node::Other,
        })
    }
}
