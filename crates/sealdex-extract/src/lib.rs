//! Extracts the text of a file. `docs/guides/files.md` lists the formats.
//!
//! [`extract_file`] detects the `format` and starts a `worker`, which enters the `sandbox` and calls
//! a parser through `dispatch`. Parsers write to an `output`, and their events return through `ocr`
//! to the `collector`. [`split_container`] lists the members of a mailbox or an archive.

#![forbid(unsafe_code)]

mod appearance;
mod archive;
mod binary;
mod charset;
mod collector;
mod compound;
mod delimited;
mod dispatch;
mod embedded_files;
mod error;
mod escapes;
mod event;
mod fork_server;
mod format;
mod html;
mod input;
mod json_runs;
mod limits;
mod line_numbers;
mod load_file;
mod mail;
mod mail_syntax;
mod members;
mod metafile;
mod ocr;
mod office;
mod options;
mod output;
mod pagination;
mod pdf;
mod plain_text;
mod process;
mod pst;
mod readings;
mod recognition;
#[cfg(target_os = "linux")]
mod sandbox;
mod scan;
mod split;
mod storage;
mod text_file;
mod timestamp;
mod worker;
mod worker_command;
mod zip_directory;

use std::io::Read;
use std::path::Path;

use collector::Collector;
pub use collector::Extraction;
use error::{ExtractError, Result};
use event::Event;
pub use fork_server::{ForkServerPool, run_fork_server};
use format::Format;
pub use format::HEAD_BYTES;
use input::MonitoredInput;
pub use mail::own_headers::MessageHeaders;
pub use ocr::AcquireOcrPermit;
use ocr::OcrQueue;
pub use options::ExtractOptions;
use process::{Task, WorkerInput, WorkerLauncher};
pub use split::member_keys::{find_message_identity, is_mailbox, list_member_keys};
pub use split::{
    ContainerMember, FamilyLink, Fingerprints, Folders, Provenance, SplitInterruption,
    SplitSummary, inspect_file, is_container, may_be_container, split_container,
};
pub use worker::run_extraction_worker;
pub use worker_command::WORKER_SUBCOMMAND;

/// Extracts the text of the file at `path`, whose original name is `file_name`. Blocks.
///
/// A failure is reported in [`Extraction::warning`], beside the text that was read before it.
/// One that the file did not cause is also in [`Extraction::interruption`].
pub fn extract_file(path: &Path, file_name: &str, options: &ExtractOptions) -> Extraction {
    extract_input(Format::open_file(path, file_name), file_name, options)
}

/// Returns the own headers of the file at `path`, unless it is no readable message. Blocks.
///
/// Fails with the reason of an interruption that the file did not cause.
pub fn read_message_headers(
    path: &Path,
    file_name: &str,
    options: &ExtractOptions,
) -> std::result::Result<Option<MessageHeaders>, String> {
    let (file, format) = Format::open_file(path, file_name).map_err(|error| error.to_string())?;
    let Some(program) = &options.worker_program else {
        return Ok(mail::read_own_headers(file, format));
    };
    let launcher = WorkerLauncher { program, fork_servers: options.fork_servers.as_ref() };
    let (task, input) = (Task::ReadHeaders { format }, WorkerInput::File(file));
    let (mut timeout, mut headers) = (options.timeout, None);
    let result = process::run_worker(launcher, task, &mut timeout, input, |line, _| {
        headers = process::parse_event(line)?;
        Ok(())
    });
    result.err().and_then(|error| error.describe_interruption()).map_or(Ok(headers), Err)
}

/// Returns what [`read_message_headers`] does for a file with `bytes`, if that needs no parser process.
pub fn read_plain_headers(bytes: &[u8], file_name: &str) -> Option<MessageHeaders> {
    let headers = mail::plain_headers::match_plain_headers(bytes)?;
    Format::detect(bytes, file_name).is_mime_message().then_some(headers)
}

/// Whether the file with `bytes` is a text that needs no parser process.
pub fn is_plain_text(bytes: &[u8], file_name: &str) -> bool {
    Format::detect(bytes, file_name) == Format::Text
}

/// Like [`extract_file`] for a file with `bytes`. Returns `None` unless it [`is_plain_text`].
pub fn extract_plain_text(
    bytes: &[u8],
    file_name: &str,
    options: &ExtractOptions,
) -> Option<Extraction> {
    is_plain_text(bytes, file_name)
        .then(|| extract_input(Ok((bytes, Format::Text)), file_name, options))
}

fn extract_input(
    input: std::io::Result<(impl Read + Send, Format)>,
    file_name: &str,
    options: &ExtractOptions,
) -> Extraction {
    let mut collector = Collector::new(options.max_text_bytes);
    let (format, result) = match input {
        Ok((file, format)) => (format, read_input(file, format, options, &mut collector)),
        Err(error) => (Format::Unsupported, Err(ExtractError::from_interruption(error))),
    };
    if let Err(error) = result {
        collector.interruption = error.describe_interruption().or(collector.interruption);
        collector.add_event(Event::Warning(error.to_string()));
        collector.add_event(Event::UnreadMembers);
    }
    let mut extraction = collector.into_extraction(format.get_media_type(file_name));
    let time_zone = (options.get_time_zone)();
    extraction.zoneless_dates.apply_time_zone(&mut extraction.fields.dates, &time_zone);
    extraction
}

/// Like [`read_file`], but a read error of `input` is an interruption, whatever the parser reports.
fn read_input(
    input: impl Read + Send,
    format: Format,
    options: &ExtractOptions,
    collector: &mut Collector,
) -> Result {
    let mut input = MonitoredInput::new(input);
    let result = read_file(&mut input, format, options, collector);
    input.check_reads().and(result)
}

fn read_file(
    file: impl Read + Send,
    format: Format,
    options: &ExtractOptions,
    collector: &mut Collector,
) -> Result {
    match (format, &options.worker_program) {
        (Format::Unsupported, _) => Err(ExtractError::Unsupported),
        (Format::Text, _) | (_, None) => {
            dispatch::parse_stream(file, format, false, &mut |event| collector.add_event(event));
            Ok(())
        }
        (_, Some(program)) => {
            let has_ocr = !options.ocr_timeout.is_zero() && ocr::get_tesseract_task()?.is_some();
            let task = Task::Parse { format, has_ocr };
            let mut queue = OcrQueue::new(
                program,
                options.ocr_timeout,
                &options.acquire_ocr_permit,
                options.reads_redline_versions,
                collector,
            );
            let mut timeout = options.timeout;
            let input = WorkerInput::Pipe(Box::new(file));
            let launcher = WorkerLauncher { program, fork_servers: options.fork_servers.as_ref() };
            let result = process::run_worker(launcher, task, &mut timeout, input, |line, time| {
                let event = process::parse_event(line)?;
                if matches!(event, Event::Image(_)) {
                    *time = time.saturating_add(limits::PARSER_TIME_PER_IMAGE);
                }
                queue.push_event(event);
                if !options.keeps_overflow && queue.collector.has_overflow() {
                    return Err(ExtractError::TooLarge {
                        limit_bytes: options.max_text_bytes as u64,
                    });
                }
                Ok(())
            });
            queue.drain_entries(0);
            result.map(drop)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::time::Duration;

    use super::*;

    struct FailingReader;

    impl Read for FailingReader {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::Error::other("planted"))
        }
    }

    #[test]
    fn read_error_after_the_head_is_an_interruption() {
        // This worker fails, as a parser may on an input that ends early.
        let worker = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/scripted-worker.sh");
        for worker_program in [None, Some(worker.into())] {
            let options = ExtractOptions {
                worker_program,
                ocr_timeout: Duration::ZERO,
                ..Default::default()
            };
            for format in [Format::Text, Format::Pdf] {
                let input = b"%PDF-1.4\ncat >/dev/null; exit 1\n".chain(FailingReader);
                let result = read_input(input, format, &options, &mut Collector::new(1 << 20));
                let reason = result.unwrap_err().describe_interruption().unwrap();
                assert!(reason.contains("planted"), "{reason}");
            }
        }
    }
}
