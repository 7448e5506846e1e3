//! Replaces the images among a parser's events by the text that tesseract recognizes in them.
//!
//! A PDF page is recognized if it has a picture, outlined letters or a word with a glyph without a
//! Unicode mapping, unless the invisible text of an earlier OCR covers them. A Bates stamp or a
//! court's header therefore does not hide a scan. A page gets a warning if tesseract is unsure of
//! more than 1% of its words, cannot decode it or lacks a language. A tilted page is straightened,
//! and one with pale, highlighted or inverted text is read a second time with its contrast
//! normalized. So is an area that tesseract takes for a photograph, such as a ruled table. A page
//! with a line through some letters is also read in the versions of a redline, and its file gets a
//! warning. Every picture of at least 33 by 8 pixels is read. One of under 60,000 pixels is
//! probably a logo, so its uncertain words cause no warning unless it has several certain ones. A
//! logo or stamp is tried in all four orientations. Outlined letters count only if they have a
//! certain word of three letters, or adjacent shorter ones such as `PX 42`. Of an animation, 25
//! frames are read.

use std::collections::VecDeque;
use std::env;
use std::io::ErrorKind;
use std::mem;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use super::collector::Collector;
use super::error::{ExtractError, Result};
use super::event::{Event, Image, ImageRole};
use super::limits::{MAX_IMAGE_OCR_TIME, MAX_OCR_PROCESSES};
use super::line_numbers::list_unnumbered_readings;
use super::pagination::{join_pages, join_wrapped_lines};
use super::process::{Task, WorkerInput, WorkerLauncher, is_interrupted, run_worker};
use super::readings::{find_new_passages, mark_cut_ends};
use super::recognition::Recognition;
use super::scan::{RENDERED_PAGE_START, list_rotations};
use sealdex_text::PART_SEPARATOR;

/// Selects tesseract's languages, such as `eng+deu`.
const LANGUAGES_VARIABLE: &str = "SEALDEX_OCR_LANGUAGES";
/// Each language slows recognition. If more are installed, the default is English.
const MAX_DEFAULT_LANGUAGES: usize = 4;
/// The resolution of rendered pages. If tesseract has to estimate it from the height of the text, it
/// often takes a ruled table for a photograph.
const RESOLUTION_ARGUMENTS: [&str; 2] = ["--dpi", "300"];
/// Events that wait for the recognition of an earlier image.
const MAX_QUEUED_EVENTS: usize = 64;
const LIBRARY_PATHS: [&str; 6] =
    ["/lib", "/lib64", "/usr/lib", "/usr/lib64", "/usr/local/lib", "/etc/ld.so.cache"];

/// Blocks until an OCR process may start, and returns what it holds. `None` skips the image.
pub type AcquireOcrPermit = Arc<dyn Fn() -> Option<Box<dyn Send>> + Send + Sync>;

/// What the OCR threads of one file share.
struct Recognizer {
    worker_program: PathBuf,
    acquire_permit: AcquireOcrPermit,
    remaining_time: Mutex<Duration>,
}

impl Recognizer {
    /// Returns the standard error of tesseract.
    fn run_task(&self, task: Task, image: &[u8], recognition: &mut Recognition) -> Result<String> {
        let lock_time = || self.remaining_time.lock().expect("no holder panics");
        let permit = (self.acquire_permit)();
        let timeout = MAX_IMAGE_OCR_TIME.min(*lock_time());
        if permit.is_none() || timeout.is_zero() {
            return Err(ExtractError::Timeout(timeout));
        }
        let mut unused = timeout;
        let result = run_worker(
            WorkerLauncher { program: &self.worker_program, fork_servers: None },
            task,
            &mut unused,
            WorkerInput::Pipe(Box::new(image)),
            |row, _| recognition.add_row(row),
        );
        let mut remaining = lock_time();
        *remaining = remaining.saturating_sub(timeout - unused);
        result
    }
}

enum Entry {
    Ready(Event),
    Running(JoinHandle<PassResult>),
}

/// What one run of tesseract yields. A page can have several.
struct PassResult {
    events: Vec<Event>,
    role: ImageRole,
    /// The text of a scanned page, with and without line numbers.
    page_text: Option<(String, String)>,
    has_words: bool,
    /// The page's warning, if it is a scan in which no other pass finds a word.
    scan_warning: Option<String>,
    is_last_pass: bool,
    /// See [`super::Extraction::interruption`].
    interruption: Option<String>,
}

/// Recognizes several images at once, and passes all events on in their original order.
pub(super) struct OcrQueue<'a> {
    recognizer: Arc<Recognizer>,
    /// Reads the versions of redlines, which must not use the time of later pages. `None` skips them.
    redline_recognizer: Option<Arc<Recognizer>>,
    pub collector: &'a mut Collector,
    entries: VecDeque<Entry>,
    running_count: usize,
    /// The warning for the current scan, while no pass has found a word in it.
    empty_scan_warning: Option<String>,
    /// The last page of the current part, without line numbers.
    previous_lines: String,
    is_previous_scan: bool,
    /// That page as it is displayed, unless other text follows it.
    adjacent_text: String,
}

impl<'a> OcrQueue<'a> {
    pub(super) fn new(
        worker_program: &'a Path,
        timeout: Duration,
        acquire_permit: &AcquireOcrPermit,
        reads_redline_versions: bool,
        collector: &'a mut Collector,
    ) -> Self {
        let create_recognizer = || {
            Arc::new(Recognizer {
                worker_program: worker_program.to_owned(),
                acquire_permit: acquire_permit.clone(),
                remaining_time: Mutex::new(timeout),
            })
        };
        Self {
            recognizer: create_recognizer(),
            redline_recognizer: reads_redline_versions.then(create_recognizer),
            collector,
            entries: VecDeque::new(),
            running_count: 0,
            empty_scan_warning: None,
            previous_lines: String::new(),
            is_previous_scan: false,
            adjacent_text: String::new(),
        }
    }

    pub(super) fn push_event(&mut self, event: Event) {
        let entry = match event {
            Event::Image(image) => {
                let recognizer = match image.role.is_redline_version() {
                    true => self.redline_recognizer.clone(),
                    false => Some(self.recognizer.clone()),
                };
                let Some(recognizer) = recognizer else { return };
                self.drain_entries(MAX_OCR_PROCESSES - 1);
                self.running_count += 1;
                Entry::Running(thread::spawn(move || recognize_image(&recognizer, image)))
            }
            event => Entry::Ready(event),
        };
        self.entries.push_back(entry);
        self.drain_entries(if self.entries.len() > MAX_QUEUED_EVENTS {
            0
        } else {
            MAX_OCR_PROCESSES
        });
    }

    /// Waits until at most `max_running` images are in progress.
    pub(super) fn drain_entries(&mut self, max_running: usize) {
        while self.running_count > max_running
            || matches!(self.entries.front(), Some(Entry::Ready(_)))
        {
            match self.entries.pop_front().expect("a running image has an entry") {
                Entry::Ready(Event::TextPage(lines)) => self.add_text_page(lines),
                Entry::Ready(event) => {
                    match &event {
                        Event::Text(text) if text.starts_with(PART_SEPARATOR) => {
                            self.previous_lines.clear()
                        }
                        Event::Text(text) if !text.trim().is_empty() => self.adjacent_text.clear(),
                        _ => {}
                    }
                    self.collector.add_event(event);
                }
                Entry::Running(thread) => {
                    self.running_count -= 1;
                    self.add_pass(thread.join().expect("recognition does not panic"));
                }
            }
        }
    }

    /// The parser joins two text pages itself.
    fn add_text_page(&mut self, lines: String) {
        if mem::take(&mut self.is_previous_scan) {
            for passage in join_pages(&self.previous_lines, &lines) {
                self.collector.add_event(Event::Alternative(mark_cut_ends(passage)));
            }
        }
        self.previous_lines = lines;
    }

    fn add_pass(&mut self, mut pass: PassResult) {
        self.collector.interruption = pass.interruption.or(self.collector.interruption.take());
        if let Some((text, lines)) = pass.page_text.filter(|_| pass.has_words) {
            let joins = Vec::from_iter(join_pages(&self.previous_lines, &lines));
            let known = format!("{} {text}", self.adjacent_text);
            let passages = find_new_passages(&[&known], &joins.join(&PART_SEPARATOR.to_string()));
            pass.events.extend(passages.into_iter().map(Event::Alternative));
            (self.adjacent_text, self.previous_lines) = (text, lines);
            self.is_previous_scan = true;
        }
        if pass.role == ImageRole::Scan {
            self.empty_scan_warning = pass.scan_warning;
        } else if pass.has_words && self.empty_scan_warning.take().is_some() {
            pass.events.extend(pass.scan_warning.map(Event::Warning));
        }
        if pass.is_last_pass {
            pass.events.extend(self.empty_scan_warning.take().map(Event::Warning));
        }
        pass.events.into_iter().for_each(|event| self.collector.add_event(event));
    }
}

fn recognize_image(recognizer: &Recognizer, image: Image) -> PassResult {
    let mut recognition = Recognition::default();
    let run_tesseract = |bytes: &[u8], extra_arguments: &[&str], recognition: &mut Recognition| {
        let mut task = get_tesseract_task()?.ok_or(ExtractError::OcrUnavailable)?;
        if let Task::Execute { arguments, .. } = &mut task {
            arguments.extend(extra_arguments.iter().map(|&argument| argument.to_owned()));
        }
        recognizer.run_task(task, bytes, recognition)
    };
    let mut arguments = Vec::new();
    if image.bytes.starts_with(RENDERED_PAGE_START) {
        arguments.extend(RESOLUTION_ARGUMENTS);
    }
    if image.role.is_single_block() || image.role == ImageRole::LightText {
        // One block of text. The analysis of a page's layout discards a lone word.
        arguments.extend(["--psm", "6"]);
    }
    let mut result = run_tesseract(&image.bytes, &arguments, &mut recognition);
    let mut other_texts = Vec::new();
    let discard_noise = |recognition: &mut Recognition| {
        if matches!(image.role, ImageRole::Outlines { .. }) {
            recognition.discard_noise();
        }
    };
    // tesseract cannot detect the orientation of a few words, so each is tried.
    for bytes in list_rotations(&image.bytes).take(3 * usize::from(image.role.is_single_block())) {
        if result.is_err() || !recognition.may_be_rotated() {
            break;
        }
        let mut rotated = Recognition::default();
        result = run_tesseract(&bytes, &arguments, &mut rotated).and(result);
        if rotated.is_clearly_better(&recognition) {
            discard_noise(&mut recognition);
            other_texts.push(mem::replace(&mut recognition, rotated).text);
        }
    }
    if result.is_ok()
        && let Some(mut second) = recognition.select_skipped_areas()
    {
        // Sparse text, for which no area counts as a photograph. Mode 12 also detects rotation.
        let arguments = [RESOLUTION_ARGUMENTS, ["--psm", "12"]];
        result = run_tesseract(&image.bytes, arguments.as_flattened(), &mut second).and(result);
        other_texts.push(recognition.merge_skipped_areas(second));
    }
    discard_noise(&mut recognition);
    let is_uncertain_text = recognition.is_uncertain_text();
    let Recognition { text, has_page, word_count, uncertain_count, .. } = recognition;
    let interruption = result.as_ref().err().and_then(ExtractError::describe_interruption);
    let failure = match result {
        Err(ExtractError::Timeout(_)) => {
            Some("not read, because the OCR of this file exceeded its timeout".to_owned())
        }
        Err(error) => Some(error.to_string()),
        // tesseract exits with status 0 in the next two cases.
        Ok(_) if !has_page => Some("OCR cannot decode the image".to_owned()),
        Ok(message) if message.contains("Failed loading language") => {
            Some(format!("OCR lacks a language of {LANGUAGES_VARIABLE}: {}", message.trim()))
        }
        Ok(_) => None,
    };
    let uncertainty = (uncertain_count * 100 > word_count)
        .then(|| format!("OCR may have misread {uncertain_count} of {word_count} words"));
    let (warning, scan_warning) = match image.role {
        _ if failure.is_some() => (failure, None),
        ImageRole::Scan if word_count == 0 => (None, Some("OCR found no text".to_owned())),
        ImageRole::SmallPicture | ImageRole::Outlines { .. } if is_uncertain_text => {
            (uncertainty, None)
        }
        ImageRole::SmallPicture | ImageRole::Outlines { is_long: false } | ImageRole::LightText => {
            (None, uncertainty)
        }
        ImageRole::RedlineVersion { .. } => (None, uncertainty),
        _ => (uncertainty, None),
    };
    let unnumbered = list_unnumbered_readings(&text);
    let lines = unnumbered.first().unwrap_or(&text);
    let mut readings = vec![text.replace("-\n", "")];
    readings.extend(unnumbered.iter().flat_map(|lines| join_wrapped_lines(lines)));
    let rejoined = find_new_passages(&[&text], &readings.join(&PART_SEPARATOR.to_string()));
    let page_text = (image.role == ImageRole::Scan).then(|| (text.clone(), lines.clone()));
    let create_event = match image.role {
        ImageRole::Scan | ImageRole::Picture => Event::Text,
        _ => Event::Alternative,
    };
    let mut events = vec![create_event(text + "\n")];
    events.extend(rejoined.into_iter().chain(other_texts).map(Event::Alternative));
    events.extend((word_count > 0).then_some(Event::OcrText));
    events.extend(warning.map(|warning| Event::Warning(image.location.clone() + &warning)));
    PassResult {
        events,
        role: image.role,
        page_text,
        has_words: word_count > 0,
        scan_warning: scan_warning.map(|warning| image.location + &warning),
        is_last_pass: image.is_last_pass,
        interruption,
    }
}

/// Only success is cached, so that installing tesseract needs no restart.
pub(super) fn get_tesseract_task() -> Result<Option<Task>> {
    static TASK: OnceLock<Task> = OnceLock::new();
    if let Some(task) = TASK.get() {
        return Ok(Some(task.clone()));
    }
    Ok(find_tesseract()?.map(|task| TASK.get_or_init(|| task).clone()))
}

fn find_tesseract() -> Result<Option<Task>> {
    let paths = env::var_os("PATH");
    let mut directories = paths.iter().flat_map(env::split_paths);
    let program = directories.find_map(|directory| directory.join("tesseract").canonicalize().ok());
    let Some(program) = program else { return Ok(None) };
    let mut command = Command::new(&program);
    command
        .arg("--list-langs")
        .env_clear()
        .envs(env::vars_os().filter(|(name, _)| name == "TESSDATA_PREFIX"));
    let reason = match command.output() {
        Ok(output) if is_interrupted(output.status) => output.status.to_string(),
        Ok(output) => return Ok(build_tesseract_task(program, output.stdout)),
        // It is not an executable file, or its interpreter is missing.
        Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotFound) => {
            return Ok(None);
        }
        Err(error) => error.to_string(),
    };
    Err(ExtractError::from_interruption(format!(
        "cannot list the languages of tesseract: {reason}"
    )))
}

fn build_tesseract_task(program: PathBuf, listing: Vec<u8>) -> Option<Task> {
    let listing = String::from_utf8(listing).ok()?;
    let model_directory = listing.split('"').nth(1)?;
    let (orientation_models, mut languages): (Vec<&str>, Vec<&str>) =
        listing.lines().skip(1).partition(|&name| name == "osd");
    languages.sort_by_key(|&name| name != "eng");
    if languages.len() > MAX_DEFAULT_LANGUAGES {
        languages.truncate(1);
    }
    let languages = env::var(LANGUAGES_VARIABLE).unwrap_or_else(|_| languages.join("+"));
    // Mode 1 also detects rotated pages.
    let segmentation_mode = if orientation_models.is_empty() { "3" } else { "1" };
    let arguments = [
        ["stdin", "stdout"],
        ["--tessdata-dir", model_directory],
        ["-l", &languages],
        ["--psm", segmentation_mode],
        ["-c", "tessedit_create_tsv=1"],
    ];
    let arguments = arguments.as_flattened().iter().map(|&argument| argument.to_owned()).collect();
    let mut readable_paths = Vec::from(LIBRARY_PATHS.map(PathBuf::from));
    readable_paths.extend([
        program.clone(),
        model_directory.into(),
        program.parent()?.with_file_name("lib"),
    ]);
    Some(Task::Execute { program, arguments, readable_paths })
}
