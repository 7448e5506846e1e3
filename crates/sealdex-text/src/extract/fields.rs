//! The senders, recipients and dates of a file.

use serde::{Deserialize, Serialize};

pub(super) use crate::extracted::{FileDate, FileFields};

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Field {
    From(String),
    To(String),
    Date(FileDate),
}

impl FromIterator<Field> for FileFields {
    fn from_iter<I: IntoIterator<Item = Field>>(values: I) -> Self {
        let mut fields = Self::default();
        for value in values {
            match value {
                Field::From(mailbox) => fields.from.push(mailbox),
                Field::To(mailbox) => fields.to.push(mailbox),
                Field::Date(date) => fields.dates.push(date),
            }
        }
        fields
    }
}

pub(super) fn format_mailbox(name: &str, address: &str) -> String {
    match (name, address) {
        ("", only) | (only, "") => only.to_owned(),
        _ => format!("{name} <{address}>"),
    }
}
