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
    pub fn decode(mut section: &'a [u8]) -> Self {
        const WELL_FORMED: &str = "a section was encoded here or authenticated";
        let mut decoded = Self::default();
        while !section.is_empty() {
            match take_varint(&mut section).expect(WELL_FORMED) {
                END => decoded.row_ends.push(decoded.rows.len() as u32),
                NEW => {
                    let length = usize::from(*section.split_off_first().expect(WELL_FORMED)) + 1;
                    decoded.rows.push(decoded.labels.len() as u32);
                    decoded.labels.push(section.split_off(..length).expect(WELL_FORMED));
                }
                code => decoded.rows.push(code - FIRST_NUMBER),
            }
        }
        decoded
    }
}
