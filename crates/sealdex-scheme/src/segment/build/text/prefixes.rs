//! Lists the documents of each short prefix and each longer word, and the words of each stem.

use foldhash::HashMap;
use sealdex_text::term::can_match_prefix;

use super::encoder::{ListEncoder, PostingBuffer};
use super::tokens::DocumentWords;
use crate::segment::text::dictionary::{
    ListKind, MAX_PREFIX_CHARACTERS, STEM_LENGTHS, TextCiphers, WORD_END, digest_name, get_prefix,
};
use crate::segment::text::directory::TextDirectory;

/// A prefix or a long word, in a trie.
struct Node<'a> {
    kind: ListKind,
    text: &'a str,
    parent: Option<u32>,
}

pub(super) fn encode_prefixes(
    ciphers: &TextCiphers,
    directory: &TextDirectory,
    words: &[&str],
    (ordinals, rows): DocumentWords,
) -> ListEncoder {
    let (nodes, leaves) = build_trie(words);
    let mut documents = vec![PostingBuffer::default(); nodes.len()];
    for (row, ordinal) in ordinals.into_iter().enumerate() {
        for &word in rows.get_row(row) {
            let mut next = leaves[word as usize];
            while let Some(index) = next
                && documents[index as usize].add_document(ordinal)
            {
                next = nodes[index as usize].parent;
            }
        }
    }
    drop((leaves, rows));
    let mut encoder = ListEncoder::default();
    for (node, documents) in nodes.into_iter().zip(documents) {
        let digest = digest_name(&ciphers.keys, node.kind, &[node.text]);
        encoder.add_postings(ciphers, digest, &documents, directory.document_count, 0);
    }
    encoder
}

/// Returns the nodes, and the index of the deepest one of each of `words`.
fn build_trie<'a>(words: &[&'a str]) -> (Vec<Node<'a>>, Vec<Option<u32>>) {
    let mut nodes = Vec::new();
    let mut indexes = HashMap::default();
    let leaves = words.iter().map(|&word| {
        let prefixes = (1..=MAX_PREFIX_CHARACTERS).map_while(|length| get_prefix(word, length));
        let long_word =
            get_prefix(word, MAX_PREFIX_CHARACTERS + 1).map(|_| (ListKind::Documents, word));
        let path = prefixes.map(|prefix| (ListKind::PrefixDocuments, prefix)).chain(long_word);
        let mut parent = None;
        for (kind, text) in can_match_prefix(word.as_bytes()).then_some(path)? {
            let mut add_node = || {
                nodes.push(Node { kind, text, parent });
                nodes.len() as u32 - 1
            };
            parent = Some(match kind {
                // `words` are distinct, so no other word has this node.
                ListKind::Documents => add_node(),
                _ => *indexes.entry(text).or_insert_with(add_node),
            });
        }
        parent
    });
    let leaves = leaves.collect();
    (nodes, leaves)
}

pub(super) fn encode_expansions(
    ciphers: &TextCiphers,
    words: &[&str],
    has_positions: &[bool],
) -> ListEncoder {
    let mut lists = HashMap::<&str, Vec<u8>>::default();
    for (word, &has_positions) in words.iter().zip(has_positions) {
        if has_positions || can_match_prefix(word.as_bytes()) {
            for stem in STEM_LENGTHS.iter().filter_map(|&length| get_prefix(word, length)) {
                let list = lists.entry(stem).or_default();
                list.extend_from_slice(&word.as_bytes()[stem.len()..]);
                list.push(WORD_END);
            }
        }
    }
    let mut encoder = ListEncoder::default();
    for (stem, list) in lists {
        encoder.add_bytes(
            ciphers,
            digest_name(&ciphers.keys, ListKind::Expansions, &[stem]),
            &list,
        );
    }
    encoder
}
