//! The commands that call a gateway over HTTP.

mod access;
mod archive;
mod audit;
mod background_job;
mod by_query;
mod documents;
mod download;
mod error;
mod extract;
mod gateway;
mod holds;
mod import;
mod import_batch;
mod import_containers;
mod import_partition;
mod import_spool;
mod import_utf16;
mod jobs;
mod key_rotation;
mod label_table;
mod labels;
mod output;
mod rules;
mod saved_searches;
mod search;
mod search_output;
mod settings;
mod spool_file;
mod staging;
mod status;
mod sync;
mod table_input;
mod term_list;
mod term_report;
mod time_zone;
mod transfer;
mod upgrade;

use anyhow::Result;
pub use gateway::{ConnectionSettings, GatewayClient};
pub use settings::{ConnectionArguments, get_default_local_directory};

#[derive(clap::Subcommand)]
pub enum ClientCommand {
    /// Store files and directories, and index their words
    Add(sync::AddArguments),
    /// Bulk load documents from JSON Lines
    Import(import::ImportArguments),
    /// Print the IDs of the documents that match all terms
    Search(search::SearchArguments),
    /// Count the hits, unique hits and hits with families of each term of a list
    Report(term_report::ReportArguments),
    /// Save searches, and list the documents that have matched one since you last looked
    #[command(alias = "saved-searches")]
    SavedSearch(saved_searches::SavedSearchArguments),
    /// Write a document's stored bytes to standard output
    Get(documents::GetArguments),
    /// Delete documents, by ID or by query
    Delete(documents::DeleteArguments),
    /// Add and remove labels; the content stays
    Label(labels::LabelArguments),
    /// List the directories that `add` follows, and attach one after it has lost its marker
    #[command(alias = "drives")]
    Drive(sync::DriveArguments),
    /// List and remove the directory rules that `add --keyword` and `add --path-labels` store
    #[command(alias = "rules")]
    Rule(rules::RuleArguments),
    /// Place, list and release legal holds
    Hold(holds::HoldArguments),
    /// List, await and cancel imports, backups, restores, verifications and changes by query
    Job(jobs::JobArguments),
    /// Release a container's members from the walls and holds that they inherited in an upgrade
    ReleaseContainer(documents::ReleaseArguments),
    /// Show or set the time zone of the dates that state none, as in a sent MSG
    TimeZone(time_zone::TimeZoneArguments),
    /// Read the audit log of all gateways, and set how long it is kept
    Audit(audit::AuditArguments),
    /// Show the health of the cluster
    Status(status::StatusArguments),
    /// Check every object and segment
    Verify(status::ReportArguments),
    /// Merge segments and remove deleted documents from the servers' files
    Compact(ConnectionArguments),
    /// Switch the cluster to the gateways' next-master.key, and wait until its data is encrypted again
    RotateKey(ConnectionArguments),
    /// Follow a rolling upgrade, and finalize it
    Upgrade(upgrade::UpgradeArguments),
    /// Write an encrypted backup of one snapshot
    Backup(transfer::BackupArguments),
    /// Load a backup into a cluster whose gateway has the backup's master key
    Restore(transfer::RestoreArguments),
    /// Write every document, decrypted, in the import format, or a query's matches as files
    Export(transfer::ExportArguments),
    #[command(flatten)]
    Access(access::AccessCommand),
    /// Print the text that a gateway would index of a local file
    Extract(extract::ExtractArguments),
}

pub async fn run_client_command(command: ClientCommand) -> Result<()> {
    let result = match command {
        ClientCommand::Add(arguments) => sync::add_files(arguments).await,
        ClientCommand::Import(arguments) => import::import_documents(arguments).await,
        ClientCommand::Search(_) => search::search_documents(search::parse_arguments()).await,
        ClientCommand::Report(arguments) => term_report::print_report(arguments).await,
        ClientCommand::SavedSearch(arguments) => {
            saved_searches::run_saved_search_command(arguments).await
        }
        ClientCommand::Get(arguments) => documents::get_document(arguments).await,
        ClientCommand::Delete(arguments) => documents::delete_documents(arguments).await,
        ClientCommand::Label(arguments) => labels::change_labels(arguments).await,
        ClientCommand::Drive(arguments) => sync::run_drive_command(arguments).await,
        ClientCommand::Rule(arguments) => rules::run_rule_command(arguments).await,
        ClientCommand::Job(arguments) => jobs::run_job_command(arguments).await,
        ClientCommand::Hold(arguments) => holds::run_hold_command(arguments).await,
        ClientCommand::ReleaseContainer(arguments) => documents::release_container(arguments).await,
        ClientCommand::TimeZone(arguments) => time_zone::run_time_zone_command(arguments).await,
        ClientCommand::Audit(arguments) => audit::run_audit_command(arguments).await,
        ClientCommand::Status(arguments) => status::print_status(arguments).await,
        ClientCommand::Verify(arguments) => status::verify_cluster(arguments).await,
        ClientCommand::Compact(connection) => status::compact_cluster(connection).await,
        ClientCommand::RotateKey(connection) => key_rotation::rotate_key(connection).await,
        ClientCommand::Upgrade(arguments) => upgrade::run_upgrade_command(arguments).await,
        ClientCommand::Backup(arguments) => transfer::create_backup(arguments).await,
        ClientCommand::Restore(arguments) => transfer::restore_backup(arguments).await,
        ClientCommand::Export(arguments) => transfer::export_documents(arguments).await,
        ClientCommand::Access(command) => access::run_access_command(command).await,
        ClientCommand::Extract(arguments) => extract::print_text(arguments),
    };
    match result {
        Err(error) if error.is::<output::OutputClosed>() => Ok(()),
        result => result.map_err(error::append_hint),
    }
}
