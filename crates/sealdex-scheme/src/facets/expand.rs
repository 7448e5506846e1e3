//! Turns a section into an index: four packed arrays, and then the text of the names.

use super::packed::PackedArray;
use super::section::DecodedSection;
use crate::resident::get_field_name;

/// Returns what [`FacetIndex::open`](super::FacetIndex::open) takes, given the authenticated output
/// of [`encode_facet_section`](super::encode_facet_section).
pub fn expand_facet_section(section: &[u8]) -> Vec<u8> {
    let DecodedSection { labels, mut rows, row_ends } = DecodedSection::decode(section);
    let mut labels = Vec::from_iter(labels.iter().zip(0..).map(|(label, number): (_, u32)| {
        let name = get_field_name(label).expect("each label is in a field");
        (name, number, &label[name.len() + 1..])
    }));
    // The values of a field stay in the order of their first ordinals, which is random. So a file
    // whose names are encrypted does not show their order.
    labels.sort_by_key(|&(name, ..)| name);
    let (mut text, mut name_offsets, mut field_starts) = (Vec::new(), vec![0], Vec::new());
    let mut append_name = |name: &[u8]| {
        text.extend_from_slice(name);
        name_offsets.push(text.len() as u32);
        name_offsets.len() as u32 - 2
    };
    let mut indexes_by_number = vec![0; labels.len()];
    for field in labels.chunk_by(|left, right| left.0 == right.0) {
        field_starts.push(append_name(field[0].0));
        for &(_, number, value) in field {
            indexes_by_number[number as usize] = append_name(value);
        }
    }
    field_starts.push(name_offsets.len() as u32 - 1);

    let row_starts = renumber_rows(&mut rows, &row_ends, &indexes_by_number);
    let mut bytes = Vec::new();
    for array in [&row_starts, &rows, &field_starts, &name_offsets] {
        PackedArray::encode(array, &mut bytes);
    }
    bytes.append(&mut text);
    bytes
}

/// Replaces the numbers in `rows` by distinct, ascending indexes. Returns the start of each row,
/// and then the end of the last.
fn renumber_rows(rows: &mut Vec<u32>, row_ends: &[u32], indexes_by_number: &[u32]) -> Vec<u32> {
    rows.iter_mut().for_each(|entry| *entry = indexes_by_number[*entry as usize]);
    let mut row_starts = Vec::with_capacity(row_ends.len() + 1);
    let (mut start, mut kept_count) = (0, 0);
    for end in row_ends.iter().map(|&end| end as usize) {
        row_starts.push(kept_count as u32);
        rows[start..end].sort_unstable();
        let mut previous = None;
        for position in start..end {
            let index = rows[position];
            rows[kept_count] = index;
            kept_count += usize::from(previous.replace(index) != Some(index));
        }
        start = end;
    }
    row_starts.push(kept_count as u32);
    rows.truncate(kept_count);
    row_starts
}
