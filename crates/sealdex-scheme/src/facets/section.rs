//! The labels of a run as its attachment stores them.
//!
//! An attachment is padded to the size that it would have if all labels were distinct, so this form
//! has nothing that can be computed: it never exceeds the labels by more than 2 bytes each.
//!
//! ```text
//! section = (label* END)*    one group for each ordinal, all integers as varints
//! label   = NEW length text  it gets the next number, and its length is one byte less one
//!         | FIRST_NUMBER + number
//! ```

use foldhash::HashMap;
use sealdex_segment::format::wire::{take_varint, write_varint};
use smallvec::SmallVec;

const END: u32 = 0;
const NEW: u32 = 1;
const FIRST_NUMBER: u32 = 2;
const WELL_FORMED: &str = "a section was encoded here or authenticated";

/// Encodes the labels of `document_count` documents. `visit_labels` calls its second argument with
/// the [labels](sealdex_text::fields::visit_field_labels) of the document at an ordinal.
pub fn encode_facet_section(
    document_count: u32,
    visit_labels: impl Fn(u32, &mut dyn FnMut(&str)),
) -> Vec<u8> {
    let mut numbers = HashMap::<SmallVec<[u8; 24]>, u32>::default();
    let mut section = Vec::new();
    for ordinal in 0..document_count {
        visit_labels(ordinal, &mut |label| match numbers.get(label.as_bytes()) {
            Some(number) => write_varint(FIRST_NUMBER + number, &mut section),
            None => {
                numbers.insert(SmallVec::from_slice(label.as_bytes()), numbers.len() as u32);
                let length = u8::try_from(label.len() - 1).expect("a label has 1 to 256 bytes");
                section.extend([NEW as u8, length]);
                section.extend_from_slice(label.as_bytes());
            }
        });
        section.push(END as u8);
    }
    section
}

enum Item<'a> {
    End,
    New(&'a [u8]),
    Number(u32),
}

fn iter_items(mut section: &[u8]) -> impl Iterator<Item = Item<'_>> {
    std::iter::from_fn(move || {
        section.first()?;
        Some(match take_varint(&mut section).expect(WELL_FORMED) {
            END => Item::End,
            NEW => {
                let length = usize::from(*section.split_off_first().expect(WELL_FORMED)) + 1;
                Item::New(section.split_off(..length).expect(WELL_FORMED))
            }
            code => Item::Number(code - FIRST_NUMBER),
        })
    })
}

/// Iterates over the distinct labels of `section`, each after the ordinal of its first document.
pub(crate) fn iter_new_labels(section: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    let mut ordinal = 0;
    iter_items(section).filter_map(move |item| {
        ordinal += u32::from(matches!(item, Item::End));
        if let Item::New(label) = item { Some((ordinal, label)) } else { None }
    })
}

/// The contents of a section.
#[derive(Default)]
pub(super) struct DecodedSection<'a> {
    /// By number.
    pub labels: Vec<&'a [u8]>,
    /// The numbers of the labels of all documents.
    pub rows: Vec<u32>,
    /// The end in `rows` of each ordinal's labels.
    pub row_ends: Vec<u32>,
}

impl<'a> DecodedSection<'a> {
    pub fn decode(section: &'a [u8]) -> Self {
        let mut decoded = Self::default();
        for item in iter_items(section) {
            match item {
                Item::End => decoded.row_ends.push(decoded.rows.len() as u32),
                Item::New(label) => {
                    decoded.rows.push(decoded.labels.len() as u32);
                    decoded.labels.push(label);
                }
                Item::Number(number) => decoded.rows.push(number),
            }
        }
        decoded
    }
}
