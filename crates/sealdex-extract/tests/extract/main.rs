//! Text extraction. LibreOffice wrote the `clauses`, `compared`, `drop-cap`, `lease`, `redline`, `rent` and `hearing` fixtures, and
//! ReportLab and qpdf the other PDF files. The tests build all other inputs.

mod archives;
mod attachments;
mod charsets;
mod chat_exports;
mod clause_numbers;
mod displayed_text;
mod exported_mail;
mod files;
mod formatted_runs;
mod guessed_formats;
mod helpers;
mod interruptions;
mod lookalikes;
mod mail;
mod mail_fields;
mod mail_syntax;
mod markup_readings;
mod members;
mod metafiles;
mod ocr_timeouts;
mod office;
mod pdf;
mod pdf_layout;
mod pst;
mod pst_writer;
mod quoted_mail;
mod reading_order;
mod records;
mod size_limits;
mod splitting;
mod text_files;
mod tracked_changes;
mod two_readings;
mod typed_headers;
mod workbooks;
