//! Turns the members of mailboxes and archives into documents.

pub(crate) mod attachments;
pub(crate) mod expander;
mod families;
pub(crate) mod locks;
pub(crate) mod members;
pub(crate) mod splitting;
pub(crate) mod upload;
