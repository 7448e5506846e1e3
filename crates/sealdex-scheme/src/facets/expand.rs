//! Turns a section into an index: packed arrays, and then the text of the names.

use super::packed::PackedArray;
use super::section::DecodedSection;
use crate::resident::get_field_name;

/// A field gets a column if it has a label for at least one in this many documents.
const MAX_DOCUMENTS_PER_COLUMN_LABEL: usize = 4;
/// In the layout of a field, shows that rows have some of its values.
pub(super) const HAS_ROW_ENTRIES: u32 = 1;
/// The bits above that have the number of its column, from 1, or else 0.
pub(super) const COLUMN_SHIFT: u32 = 1;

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
    let mut fields_by_index = Vec::new();
    for field in labels.chunk_by(|left, right| left.0 == right.0) {
        field_starts.push(append_name(field[0].0));
        for &(_, number, value) in field {
            indexes_by_number[number as usize] = append_name(value);
        }
        fields_by_index.extend(std::iter::repeat_n(field_starts.len() as u32 - 1, field.len() + 1));
    }
    field_starts.push(name_offsets.len() as u32 - 1);

    rows.iter_mut().for_each(|entry| *entry = indexes_by_number[*entry as usize]);
    let Layout { row_starts, field_layouts, columns } =
        Layout::move_to_columns(&mut rows, &row_ends, &fields_by_index, &field_starts);
    let mut bytes = Vec::from((columns.len() as u32).to_le_bytes());
    let arrays = [&row_starts, &rows, &field_starts, &field_layouts, &name_offsets];
    for array in arrays.into_iter().chain(&columns) {
        PackedArray::encode(array, &mut bytes);
    }
    bytes.append(&mut text);
    bytes
}

/// Where the values of each field are.
struct Layout {
    row_starts: Vec<u32>,
    field_layouts: Vec<u32>,
    columns: Vec<Vec<u32>>,
}

impl Layout {
    /// Leaves in `rows` the distinct, ascending indexes that no column takes.
    fn move_to_columns(
        rows: &mut Vec<u32>,
        row_ends: &[u32],
        fields_by_index: &[u32],
        field_starts: &[u32],
    ) -> Self {
        let mut label_counts = vec![0; field_starts.len() - 1];
        rows.iter().for_each(|&index| label_counts[fields_by_index[index as usize] as usize] += 1);
        let mut columns = Vec::new();
        let mut field_layouts = Vec::from_iter(label_counts.into_iter().map(|count: usize| {
            if count * MAX_DOCUMENTS_PER_COLUMN_LABEL < row_ends.len() {
                return 0;
            }
            columns.push(vec![0; row_ends.len()]);
            (columns.len() as u32) << COLUMN_SHIFT
        }));
        let mut row_starts = Vec::with_capacity(row_ends.len() + 1);
        let (mut start, mut kept_count, mut row) = (0, 0, Vec::new());
        for (ordinal, &end) in row_ends.iter().enumerate() {
            row_starts.push(kept_count as u32);
            row.clear();
            row.extend_from_slice(&rows[std::mem::replace(&mut start, end as usize)..end as usize]);
            row.sort_unstable();
            row.dedup();
            for &index in &row {
                let field = fields_by_index[index as usize] as usize;
                let column = (field_layouts[field] >> COLUMN_SHIFT).checked_sub(1);
                match column.map(|column| &mut columns[column as usize][ordinal]) {
                    Some(entry @ 0) => *entry = index - field_starts[field],
                    _ => {
                        field_layouts[field] |= HAS_ROW_ENTRIES;
                        rows[kept_count] = index;
                        kept_count += 1;
                    }
                }
            }
        }
        row_starts.push(kept_count as u32);
        rows.truncate(kept_count);
        Self { row_starts, field_layouts, columns }
    }
}
