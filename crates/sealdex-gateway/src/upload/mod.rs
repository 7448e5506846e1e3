//! Receives an uploaded file.

pub(crate) mod file_name;
pub(crate) mod form;
pub(crate) mod text_files;
