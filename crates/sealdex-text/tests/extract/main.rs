//! Text extraction. LibreOffice wrote the `lease`, `rent` and `hearing` fixtures, and ReportLab and
//! qpdf the other PDF files. The tests build all other inputs.

mod files;
mod helpers;
mod mail;
mod members;
mod office;
mod pdf;
mod records;
