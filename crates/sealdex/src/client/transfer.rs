//! `sealdex backup`, `restore` and `export`, and the streaming of input files.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use reqwest::{Body, Method, RequestBuilder, Response};
use sealdex_api::{
    BACKUP_TRAILER_BYTES, BackupJobBody, BackupTrailer, ConcordanceOptions, ExportByQueryBody,
    RestoreJobBody, RestoreResponse, decode_backup_trailer,
};
use tokio_util::io::ReaderStream;

use super::ConnectionArguments;
use super::archive::export_matches;
use super::background_job::{JobOutput, print_restore, run_job};
use super::by_query::check_query_option;
use super::download::{
    Download, EndMarker, FileSuffix, READ_BUFFER_BYTES, RequestBody, stream_suffixes,
    write_download,
};
use super::output::start_progress;

/// Copies of a chain that are made together can differ by this much in their modification times.
const MAX_COPY_DURATION: Duration = Duration::from_secs(600);
/// How the manifests of the formats without a snapshot time begin.
const UNTIMED_MANIFEST_HEADERS: [[u8; 9]; 2] = [*b"SEALDEXM\x02", *b"SEALDEXM\x03"];

#[derive(clap::Args)]
struct StoreArguments {
    /// Use this one of the gateways' backup_stores instead of files. All gateways then share the
    /// work, which continues after a crash
    #[arg(long)]
    store: Option<String>,
    /// Print the job's ID instead of waiting for its end
    #[arg(long, requires = "store")]
    no_wait: bool,
}

impl StoreArguments {
    fn get_job_output(&self) -> JobOutput {
        if self.no_wait { JobOutput::Id } else { JobOutput::Summary }
    }
}

fn get_backup_name(argument: &Path) -> String {
    argument.to_string_lossy().into_owned()
}

#[derive(clap::Args)]
pub struct BackupArguments {
    /// The file to write; `-` is standard output. With --store, the backup's name
    file: PathBuf,
    /// Omit the documents that are unchanged since this earlier backup
    #[arg(long, value_name = "BACKUP")]
    since: Option<PathBuf>,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The file to write; `-` is standard output. With --query, a new directory or a .zip file
    #[arg(default_value = "-")]
    file: PathBuf,
    /// Export the matches of this query as files, with a CSV manifest
    #[arg(long, requires = "file", allow_hyphen_values = true)]
    query: Option<String>,
    /// With --query, also select the message and all attachments of each match
    #[arg(long, requires = "query")]
    include_family: bool,
    /// With --query, export equal files and messages once, with all their custodians
    #[arg(long, alias = "dedupe", requires = "query")]
    deduplicate: bool,
    /// With --query, write a production for a review tool: natives, texts and a load file
    #[arg(long, requires_all = ["query", "bates_prefix"], value_parser = ["concordance"], ignore_case = true)]
    format: Option<String>,
    /// What precedes the number of each produced document, such as ABC
    #[arg(long, requires = "format", value_name = "PREFIX")]
    bates_prefix: Option<String>,
    /// The number of the first produced document [default: 1]
    #[arg(long, requires = "format", value_name = "NUMBER")]
    bates_start: Option<u32>,
    /// Further columns of the load file: label fields, document.id or document.warning
    #[arg(long, requires = "format", value_delimiter = ',')]
    fields: Vec<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// A full backup, then its incremental backups, oldest first; `-` is standard input. With
    /// --store, the name of one backup
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Confirm that the last file is the newest, if the files are of a release that recorded no time
    #[arg(long)]
    assume_order: bool,
    /// Confirm that no deleted document gained a walled label after the backup, so that none
    /// returns with the label restored:unreviewed
    #[arg(long)]
    trust_labels: bool,
    #[command(flatten)]
    store: StoreArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn create_backup(arguments: BackupArguments) -> Result<()> {
    if let Some(store) = arguments.store.store.clone() {
        let (name, since) =
            (get_backup_name(&arguments.file), arguments.since.as_deref().map(get_backup_name));
        let (gateway, body) =
            (arguments.connection.connect()?, BackupJobBody { store, name, since });
        return run_job(&gateway, "/v1/backup-jobs", &body, arguments.store.get_job_output()).await;
    }
    let mut body = None;
    if let Some(base) = arguments.since {
        let manifest = find_manifest(&base)
            .with_context(|| format!("cannot use {} as the earlier backup", base.display()))?;
        ensure!(
            fs::canonicalize(&arguments.file).ok() != Some(fs::canonicalize(&base)?),
            "the new backup would replace {}, which it needs\nhint: choose another file name",
            base.display()
        );
        // The gateway refuses to replace a backup that the base may need.
        let replaced =
            find_manifest(&arguments.file).ok().filter(|_| arguments.file != Path::new("-"));
        let later = list_later_manifests(&base);
        // The second manifest is always that of the replaced file.
        let replaced = replaced.or_else(|| (!later.is_empty()).then(|| manifest.clone()));
        body = Some(RequestBody::Files([vec![manifest], Vec::from_iter(replaced), later].concat()));
    }
    let gateway = &arguments.connection.connect()?;
    let requirement = if body.is_some() { " and the earlier backups" } else { "" };
    let download =
        Download { gateway, path: "/v1/backup", body, end_marker: EndMarker::BackupTrailer };
    write_download(&download, &arguments.file).await?;
    eprintln!(
        "The backup holds no key. Restoring it needs this cluster's master key{requirement}."
    );
    Ok(())
}

/// Returns the manifests of the backups in the directory of `base` that were written after it. They
/// may have replaced files that it needs.
fn list_later_manifests(base: &Path) -> Vec<FileSuffix> {
    let (entries, base_time) =
        (fs::read_dir(base.with_file_name(".")), get_modification_time(base));
    let mut paths = Vec::from_iter(entries.into_iter().flatten().flatten().map(|next| next.path()));
    paths.retain(|path| get_modification_time(path) > base_time);
    paths.sort();
    paths.iter().filter_map(|path| find_manifest(path).ok()).collect()
}

fn get_modification_time(path: &Path) -> Option<SystemTime> {
    fs::metadata(path).and_then(|metadata| metadata.modified()).ok()
}

/// Fails if the first of `manifests` records no time, and another's file was written after it. The
/// gateway cannot tell an older backup without new documents from one that follows their deletion.
fn check_modification_times(manifests: &[FileSuffix]) -> Result<()> {
    let Some((last, bases)) = manifests.split_first() else { return Ok(()) };
    let mut header = [0; 9];
    File::open(&last.path)?.read_exact_at(&mut header, last.offset)?;
    let newest = bases.iter().max_by_key(|base| get_modification_time(&base.path));
    if let Some(newest) = newest.filter(|_| UNTIMED_MANIFEST_HEADERS.contains(&header))
        && let Some(last_time) = get_modification_time(&last.path)
    {
        ensure!(
            get_modification_time(&newest.path) <= Some(last_time + MAX_COPY_DURATION),
            "{} was modified after {}, and their format does not record which backup is newer\n\
             hint: end the list with the newest backup. If it is the last already, pass --assume-order",
            newest.path.display(),
            last.path.display()
        );
    }
    Ok(())
}

/// Returns the manifest and the trailer of the backup at `path`.
fn find_manifest(path: &Path) -> Result<FileSuffix> {
    // Opening a pipe would wait for its writer.
    ensure!(fs::metadata(path)?.is_file(), "it is not a regular file");
    let mut file = File::open(path)?;
    let offset = file.metadata()?.len().saturating_sub(BACKUP_TRAILER_BYTES as u64);
    let mut trailer = BackupTrailer::default();
    file.seek(SeekFrom::Start(offset))?;
    file.read_exact(&mut trailer)?;
    let offset = decode_backup_trailer(&trailer).and_then(|length| offset.checked_sub(length));
    offset.map(|offset| FileSuffix { path: path.to_owned(), offset }).context(
        "it is not a backup, is truncated, or was written by version 0.1\nhint: take a full backup",
    )
}

pub(super) async fn export_documents(arguments: ExportArguments) -> Result<()> {
    let gateway = &arguments.connection.connect()?;
    if let Some(query) = arguments.query {
        check_query_option(&query)?;
        let ExportArguments {
            include_family, deduplicate, bates_prefix, bates_start, fields, ..
        } = arguments;
        let concordance = bates_prefix.map(|bates_prefix| ConcordanceOptions {
            bates_prefix,
            bates_start,
            fields,
        });
        let body = ExportByQueryBody {
            query,
            include_family,
            deduplicate,
            concordance,
            ..Default::default()
        };
        return export_matches(gateway, body, &arguments.file).await;
    }
    let path = "/v1/export?end_marker=true";
    let download = Download { gateway, path, body: None, end_marker: EndMarker::EmptyLine };
    write_download(&download, &arguments.file).await
}

pub(super) async fn restore_backup(arguments: RestoreArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    if let Some(store) = arguments.store.store.clone() {
        let [name] = &arguments.files[..] else {
            anyhow::bail!(
                "--store takes the name of one backup\nhint: name only the newest, which finds its bases"
            );
        };
        let body = RestoreJobBody {
            store,
            name: get_backup_name(name),
            trust_labels: arguments.trust_labels,
        };
        return run_job(&gateway, "/v1/restore-jobs", &body, arguments.store.get_job_output())
            .await;
    }
    let inputs = arguments.files.iter().rev().map(|file| inspect_input(file));
    let (paths, lengths): (Vec<_>, Vec<_>) = inputs.collect::<Result<_>>()?;
    let length: Option<u64> = lengths.into_iter().sum();
    // With the manifests first, the gateway checks the order before it installs anything.
    let manifests = paths.iter().map(|path| find_manifest(path.as_ref()?).ok());
    let manifests = manifests.collect::<Option<Vec<_>>>().filter(|all| all.len() > 1);
    let RestoreArguments { assume_order, trust_labels, .. } = arguments;
    let route = &format!("/v1/restore?assume_order={assume_order}&trust_labels={trust_labels}");
    if !assume_order {
        check_modification_times(manifests.as_deref().unwrap_or_default())?;
    }
    let progress = start_progress(length);
    let is_consumed = Arc::new(AtomicBool::new(false));
    let attach_body = |request: RequestBuilder| {
        if is_consumed.load(Relaxed) {
            // A pipe cannot be read twice. The first attempt's error is the one reported.
            let error = std::io::Error::other("the input cannot be read again");
            return request
                .body(Body::wrap_stream(futures::stream::iter([Err::<Bytes, _>(error)])));
        }
        let (progress, is_consumed) = (progress.clone(), is_consumed.clone());
        progress.set_position(0);
        let chunks = futures::stream::iter(paths.clone()).flat_map(stream_input);
        let chunks = chunks.inspect_ok(move |chunk| {
            is_consumed.store(length.is_none(), Relaxed);
            progress.inc(chunk.len() as u64);
        });
        let manifests = stream_suffixes(manifests.clone().unwrap_or_default());
        request.body(Body::wrap_stream(manifests.chain(chunks)))
    };
    let reply: RestoreResponse =
        gateway.send_request(0, Method::POST, route, attach_body, Response::json).await?;
    progress.finish_and_clear();
    print_restore(&reply, Some(progress.elapsed()))
}

/// Returns the path, or `None` for standard input, and the length of a readable regular file.
pub(super) fn inspect_input(path: &Path) -> Result<(Option<PathBuf>, Option<u64>)> {
    if path == "-" {
        return Ok((None, None));
    }
    let context = || format!("cannot read {}", path.display());
    let metadata = fs::metadata(path).with_context(context)?;
    ensure!(
        !metadata.is_dir(),
        "{} is a directory\nhint: `sealdex add` stores the files of a directory",
        path.display()
    );
    if metadata.is_file() {
        File::open(path).with_context(context)?;
    }
    Ok((Some(path.to_owned()), metadata.is_file().then_some(metadata.len())))
}

/// Streams the file at `path`, or standard input for `None`.
fn stream_input(path: Option<PathBuf>) -> impl Stream<Item = std::io::Result<Bytes>> {
    let open_input = async move {
        let input: Box<dyn tokio::io::AsyncRead + Send + Unpin> = match path {
            Some(path) => Box::new(tokio::fs::File::open(path).await?),
            None => Box::new(tokio::io::stdin()),
        };
        Ok(ReaderStream::with_capacity(input, READ_BUFFER_BYTES))
    };
    open_input.try_flatten_stream()
}
