//! `sealdex add` and `sealdex drive`: keeps the documents of directories equal to their files.
//!
//! | Stage | Modules |
//! |---|---|
//! | Find the source of each directory | `marker`, `registry`, `id_prefix`, `positions`, `registration`, `unmarked_drives` |
//! | Join the files with their entries, and keep the differences | `walker`, `differences` |
//! | Get the entries that bear on those | `evidence`, `claims`, `presence`, `prober`, `mailboxes` |
//! | Get the labels of their directories | `rules`, `rule_moves`, `vanished_rules`, `policies` |
//! | Keep the files that no entry bears on in a temporary file | `unrelated_files`, `spool` |
//! | Decide, without I/O | `matching`, `overlap`, `relations`, `actions`, `labels`, `plan` |
//! | Fail the files for which a wrong guess would do harm | `invariants`, `safety` |
//! | Apply | `executor`, `new_members`, `upload_batch`, `upload_queue`, `upload`, `lost_directories`, `vanished` |

mod actions;
mod claims;
mod differences;
mod drive_command;
mod entries;
mod evidence;
mod executor;
mod id_prefix;
mod invariants;
mod labels;
mod listing_depth;
mod local_file;
mod lost_directories;
mod mailboxes;
mod marker;
mod matching;
#[cfg(test)]
mod model_tests;
mod new_directories;
mod new_members;
mod options;
mod overlap;
mod pass;
mod plan;
mod policies;
mod positions;
mod presence;
mod prober;
mod registration;
mod registry;
mod relations;
mod report;
mod rule_moves;
mod rules;
mod safety;
mod session;
mod siblings;
mod spool;
mod surroundings;
mod unmarked_drives;
mod unrelated_files;
mod upload;
mod upload_batch;
mod upload_progress;
mod upload_queue;
mod vanished;
mod vanished_rules;
mod walker;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use self::drive_command::format_restriction_error;
pub(super) use self::drive_command::{DriveArguments, run_drive_command};
use self::lost_directories::LostDirectories;
use self::options::AddOptions;
pub(super) use self::options::parse_keyword;
use self::pass::run_pass;
use self::positions::resolve_directory;
use self::registration::{attach_drive, open_directory, open_parent};
use self::registry::{Registry, format_directory};
use self::report::Report;
use self::rules::Rules;
use self::session::Session;
use self::walker::GivenPath;
use super::error::RequestError;
use super::{ConnectionArguments, GatewayClient};

/// What a first listing may take, whatever its size.
const MEMORY_BUDGET_BYTES: usize = 300 << 20;

#[derive(clap::Args)]
pub struct AddArguments {
    /// Files, and directories to add recursively. A file's ID is its path, as its directory was
    /// first given
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    options: AddOptions,
    /// Concurrent uploads for each gateway
    #[arg(short, long, default_value_t = 32, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn add_files(arguments: AddArguments) -> Result<()> {
    let AddArguments { paths, options, jobs, connection } = &arguments;
    check_paths(paths, options)?;
    sealdex_process::adapt_to_memory_budget(MEMORY_BUDGET_BYTES);
    // Without the entries of its directories, a moved file would lose its labels.
    let gateway = &connection.connect()?.for_bulk_command();
    let (registry, rules) =
        tokio::try_join!(Registry::load(gateway, options.dry_run), Rules::load(gateway, options))?;
    for (option, is_given) in [("--sync", options.sync), ("--skip", options.skip)] {
        ensure!(!is_given || !registry.is_restricted, format_restriction_error(option));
    }
    let concurrency = usize::from(*jobs) * gateway.gateway_count();
    let report = Report::new(options.dry_run);
    let (rule_moves, has_new_members) = Default::default();
    let session = &mut Session {
        gateway,
        options,
        registry,
        rules,
        rule_moves,
        report,
        has_new_members,
        concurrency,
    };
    let (paths, is_complete) = &open_paths(session, paths).await?;

    let lost_directories = &mut LostDirectories::default();
    let mut vanished = run_pass(session, paths, *is_complete, lost_directories).await?;
    let needs_second_listing = options.delete && vanished.needs_second_listing()
        || options.sync && session.rules.has_followed_rename;
    if needs_second_listing && !options.dry_run {
        session.report.is_second_listing = true;
        vanished = run_pass(session, paths, *is_complete, lost_directories).await?;
    }
    let mut deletion = Ok(());
    if options.sync {
        let directories = paths.iter().filter(|path| path.is_directory);
        let sources = BTreeSet::from_iter(directories.map(|path| &*path.position.source));
        session.registry.count_synchronization(&sources).await?;
        deletion = vanished.process_documents(session, lost_directories).await;
    }
    let summary = session.report.print_summary();
    deletion.and(summary)
}

fn check_paths(paths: &[PathBuf], options: &AddOptions) -> Result<()> {
    let (has_file, has_directory) =
        (paths.iter().any(|path| path.is_file()), paths.iter().any(|path| path.is_dir()));
    let directory_options = [
        ("--path-labels", options.path_labels.is_some()),
        ("--public", options.public),
        ("--drive", options.drive.is_some()),
    ];
    for (option, is_given) in directory_options {
        ensure!(
            !is_given || !has_file,
            "{option} applies to directories, not to files\nhint: give the directory that contains the file"
        );
    }
    for (option, is_given) in
        [("--skip", options.skip), ("--moved-from", options.moved_from.is_some())]
    {
        ensure!(
            !is_given || !has_directory,
            "{option} applies to files, not to directories\nhint: give the file"
        );
    }
    ensure!(
        paths.len() == 1 || options.drive.is_none() && options.moved_from.is_none(),
        "--drive and --moved-from apply to one PATH\nhint: run the command once for each"
    );
    Ok(())
}

/// Resolves `paths` and stores their rules. Also returns whether none of them has failed.
async fn open_paths(
    session: &mut Session<'_>,
    paths: &[PathBuf],
) -> Result<(Vec<GivenPath>, bool)> {
    let Session { registry, rules, report, options, .. } = session;
    if let Some(name) = &options.drive {
        attach_drive(registry, Some(name), &paths[0], true).await?;
    }
    // A file can be in a drive that this command creates.
    let (directories, files) = paths.iter().partition::<Vec<_>, _>(|path| path.is_dir());
    let (mut given_paths, directory_count) = (Vec::<GivenPath>::new(), directories.len());
    for (index, path) in directories.into_iter().chain(files).enumerate() {
        let is_directory = index < directory_count;
        let previous = given_paths
            .last()
            .filter(|last| !last.is_directory && last.path.parent() == path.parent());
        let result = match (previous, path.symlink_metadata()) {
            (_, Err(error)) => Err(error.into()),
            _ if is_directory => open_directory(registry, path).await,
            (Some(previous), _) => Ok(previous.position.clone()),
            _ => open_parent(registry, path).await,
        };
        let position = match result {
            Err(error) if error.is::<RequestError>() => return Err(error),
            Err(error) => {
                report.record_failure(path, &error);
                continue;
            }
            Ok(position) => position,
        };
        let directory = if is_directory { path } else { path.parent().unwrap_or(path) };
        let id_prefix = registry.build_id(&position.source).filter(|_| position.is_in_drive);
        if let Some(prefix) = id_prefix.filter(|prefix| *prefix != format_directory(directory))
            && previous.is_none()
        {
            report.print_problem(
                "note",
                path,
                &format!("the IDs in this directory start with {prefix:?}"),
            );
        }
        if is_directory {
            rules.add_given_directory(&position.source).await?;
        }
        given_paths.push(GivenPath { path: path.clone(), is_directory, position });
    }
    let is_complete = given_paths.len() == paths.len();
    Ok((given_paths, is_complete))
}

/// Returns the source of the local `directory`, which its rules have.
pub(super) async fn find_directory_source(
    gateway: &GatewayClient,
    directory: &Path,
) -> Result<String> {
    ensure!(directory.is_dir(), "{directory:?} is not a directory");
    Ok(resolve_directory(&mut Registry::load(gateway, true).await?, directory).await?.source)
}
