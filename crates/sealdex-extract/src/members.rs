//! Attributes the text and the fields of a mailbox or archive to its members.

use indexmap::IndexSet;

use super::event::Field;
use sealdex_text::{FileFields, Member, PART_SEPARATOR};

/// The members of one file and their field values. The rest count as one member without content.
const MAX_MEMBER_ENTRIES: usize = 500_000;

#[derive(Default)]
pub(super) struct Members {
    /// Each with the offset at which its text ends.
    finished: Vec<(PendingMember, usize)>,
    /// Initially the file itself.
    current: PendingMember,
    entry_count: usize,
    has_unread_members: bool,
}

#[derive(Default)]
struct PendingMember {
    depth: usize,
    text_offset: usize,
    /// Indexes into the collector's fields.
    field_indexes: Vec<usize>,
}

impl Members {
    /// `text_offset` must be the start of a part.
    pub fn begin_member(&mut self, depth: usize, text_offset: usize) {
        self.entry_count += 1;
        if self.entry_count <= MAX_MEMBER_ENTRIES {
            let member = PendingMember { depth, text_offset, field_indexes: Vec::new() };
            let previous = std::mem::replace(&mut self.current, member);
            // A mailbox or archive is replaced by its own members.
            self.finished.extend((previous.depth >= depth).then_some((previous, text_offset)));
        }
    }

    /// Adds one member without content for those that were not read. It has no effect on a file
    /// that has begun no member.
    pub fn add_unread_members(&mut self) {
        self.has_unread_members |= self.current.depth > 0;
    }

    pub fn add_field(&mut self, field_index: usize) {
        self.entry_count += 1;
        if self.entry_count <= MAX_MEMBER_ENTRIES {
            self.current.field_indexes.push(field_index);
        }
    }

    /// Sorts `values` by field, and returns them with the members of the readable `text`.
    pub fn finish(mut self, text: &str, values: IndexSet<Field>) -> (FileFields, Vec<Member>) {
        fn push_value<T: Clone>(values: &mut Vec<T>, value: &T) -> u32 {
            values.push(value.clone());
            values.len() as u32 - 1
        }
        let mut fields = FileFields::default();
        let value_indexes = Vec::from_iter(values.iter().map(|value| match value {
            Field::From(mailbox) => push_value(&mut fields.from, mailbox),
            Field::To(mailbox) => push_value(&mut fields.to, mailbox),
            Field::Date(date, _) => push_value(&mut fields.dates, date),
            _ => unreachable!("members have no other fields"),
        }));
        self.finished.push((self.current, usize::MAX));
        let separators = text.match_indices(PART_SEPARATOR).map(|(offset, _)| offset);
        let mut part_ends = separators.chain([text.len()]).peekable();
        let mut part_index = 0;
        let mut count_parts_before = |offset| {
            while part_ends.next_if(|&end| end < offset).is_some() {
                part_index += 1;
            }
            part_index
        };
        let mut members = Vec::new();
        for (pending, end) in self.finished {
            let parts = count_parts_before(pending.text_offset)..count_parts_before(end);
            let mut member = Member { parts, ..Member::default() };
            for &field_index in &pending.field_indexes {
                let value_index = value_indexes[field_index];
                match values[field_index] {
                    Field::From(_) => member.from.push(value_index),
                    Field::To(_) => member.to.push(value_index),
                    _ => _ = member.date.get_or_insert(value_index),
                }
            }
            members.push(member);
        }
        let is_incomplete = self.has_unread_members || self.entry_count > MAX_MEMBER_ENTRIES;
        members.extend(is_incomplete.then(Member::default));
        if members.len() == 1 && fields.list_own_dates(&members) == fields.dates {
            members.clear();
        }
        (fields, members)
    }
}
