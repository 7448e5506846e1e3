//! The senders, recipients and dates of a file.

use serde::{Deserialize, Serialize};

/// The distinct field values of all messages and documents in a file.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FileFields {
    /// Senders, each as `Name <address>`, or as the half that is known.
    pub from: Vec<String>,
    /// Recipients in `To`, `Cc` and `Bcc`, in the same form.
    pub to: Vec<String>,
    /// Sending and creation dates. The first is the date of the file as a whole.
    pub dates: Vec<FileDate>,
}

/// An instant, with the time zone in which the file states it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileDate {
    /// Seconds since 1970 in UTC.
    pub unix_seconds: i64,
    /// What to add to `unix_seconds` for the local time.
    pub utc_offset_seconds: i32,
}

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
