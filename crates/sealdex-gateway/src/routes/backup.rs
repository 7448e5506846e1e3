//! `GET /v1/backup` and `POST /v1/backup`: full and incremental backups.

use axum::extract::Request;
use bytes::Bytes;
use futures::TryStreamExt;
use sealdex_client::{BodyKind, Client, StoredDocument};
use sealdex_scheme::keys::MasterKey;

use crate::access::{DirectoryEntry, DirectoryStore, list_snapshot_entries};
use crate::backup::base::BackupBase;
use crate::backup::drives::write_drives;
use crate::backup::format::{
    BASE_KEY_ERROR, BackupReader, BackupWriter, ChainPosition, Entry, EntryKind, FRAME_BYTES,
    build_error,
};
use crate::backup::version_set::VersionSet;
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::export::scan::{ContentStream, DocumentScan, start_content_read, start_text_read};
use crate::response::{BodyWriter, respond_with_body, stream_body};

const VERSIONS_PER_ENTRY: usize = 128;

/// Get an encrypted backup of one snapshot, with the API keys
#[utoipa::path(get, path = "/v1/backup", responses(
    (status = 200, description = "The backup file", content_type = "application/octet-stream")))]
pub(crate) async fn create_backup(context: &mut RequestContext, _: Request) -> HandlerResult {
    let base_versions = VersionSet::new(context.get_permit().get_memory_account())?;
    let snapshot_time = get_unix_microseconds();
    let position = ChainPosition { chain_id: Some(rand::random()), generation: 0, snapshot_time };
    stream_backup(context, position, base_versions, None).await
}

/// Get a backup without the documents that are unchanged since an earlier one
#[utoipa::path(post, path = "/v1/backup",
    request_body(description = "The earlier backup, or only its manifest and trailer. Those of the backup that the new one replaces may follow, and then those of backups that were written after the base",
        content(("application/octet-stream"))),
    responses((status = 200, description = "The backup file", content_type = "application/octet-stream")))]
pub(crate) async fn create_incremental_backup(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let account = context.get_permit().get_memory_account().clone();
    let base_key = context.state.client.list_master_keys().swap_remove(0);
    let reader = BackupReader::open_base(&base_key, request.into_body(), &account).await?;
    let BackupBase { position: base, versions } = BackupBase::read(reader, &account).await?;
    let position = ChainPosition {
        generation: base.generation + 1,
        snapshot_time: get_unix_microseconds().max(base.snapshot_time + 1),
        ..base
    };
    stream_backup(context, position, versions, Some(base_key)).await
}

fn get_unix_microseconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

async fn stream_backup(
    context: &mut RequestContext,
    ChainPosition { chain_id, generation, snapshot_time }: ChainPosition,
    mut base_versions: VersionSet,
    base_key: Option<MasterKey>,
) -> HandlerResult {
    let state = context.state.clone();
    let mut manifest = VersionSet::new(context.get_permit().get_memory_account())?;
    let read_if_changed = move |client: &Client, document: &StoredDocument| {
        (generation == 0 || !base_versions.remove_version(document.compute_version_hash()))
            .then(|| (start_content_read(client, document), start_text_read(client, document)))
    };
    let (mut scan, settings) =
        DocumentScan::start(state.client.clone(), read_if_changed, context.get_permit()).await?;
    // The key is read after the snapshot, so that a replaced key encrypts no later document.
    let master_key = state.client.list_master_keys().swap_remove(0);
    if base_key.is_some_and(|base_key| base_key.as_bytes() != master_key.as_bytes()) {
        return Err(build_error(BASE_KEY_ERROR));
    }
    let user = context.get_user_share();
    let produce = async move |mut writer: BodyWriter| {
        let mut backup = BackupWriter::start(&master_key, &mut writer.buffer);
        backup.write_entry(&Entry::Generation(generation), &mut writer.buffer);
        backup.write_entry(&Entry::SnapshotTime(snapshot_time), &mut writer.buffer);
        backup.write_entry(&Entry::Origin(state.backup_origin), &mut writer.buffer);
        let mut tombstones = settings.list_tombstones()?;
        if state.access.directory.is_upgraded()? {
            tombstones.push(DirectoryStore::get_unrecorded_tombstone());
        }
        backup.write_entry(&Entry::Tombstones(tombstones), &mut writer.buffer);
        if let Some(time_zone) = settings.get_time_zone()? {
            backup.write_entry(&Entry::TimeZone(time_zone), &mut writer.buffer);
        }
        for hold in settings.list_holds()? {
            backup.write_entry(&Entry::Hold(hold), &mut writer.buffer);
        }
        for entry in list_snapshot_entries(&settings)? {
            let entry = DirectoryEntry::clone(&entry).add_missing_times();
            let json = serde_json::to_string(&entry).expect("an entry serializes");
            backup.write_entry(&Entry::Directory(json), &mut writer.buffer);
            writer.flush_if_full().await?;
        }
        let entries = scan.entries.clone().load_entries().await?;
        write_drives((&state.client, &user), (&settings, &entries), &mut backup, &mut writer)
            .await?;
        drop(entries);
        while let Some((document, reads)) = scan.next_document().await? {
            let version = document.compute_version_hash();
            manifest.add_versions(&[version]).await?;
            let Some((content, text)) = reads else { continue };
            backup.write_entry(&Entry::Version(version), &mut writer.buffer);
            write_content(content, Entry::Content, &mut backup, &mut writer).await?;
            if let Some(text) = text {
                backup.write_entry(&Entry::ReadableText(Bytes::new()), &mut writer.buffer);
                write_content(text, Entry::ReadableText, &mut backup, &mut writer).await?;
            }
            backup.write_entry(&build_document_entry(document), &mut writer.buffer);
            writer.flush_if_full().await?;
        }
        backup.begin_manifest(&mut writer.buffer);
        backup.write_entry(&Entry::Generation(generation), &mut writer.buffer);
        backup.write_entry(&Entry::SnapshotTime(snapshot_time), &mut writer.buffer);
        if let Some(chain_id) = chain_id {
            backup.write_entry(&Entry::ChainId(chain_id), &mut writer.buffer);
        }
        while let Some(versions) = manifest.pop_versions(VERSIONS_PER_ENTRY) {
            backup.write_entry(&Entry::Manifest(versions), &mut writer.buffer);
            writer.flush_if_full().await?;
        }
        backup.finish(&mut writer.buffer);
        Ok(writer)
    };
    let body = stream_body(context.permit.take(), produce).await?;
    Ok(respond_with_body("application/octet-stream", body))
}

async fn write_content(
    mut content: ContentStream,
    create_entry: fn(Bytes) -> Entry,
    backup: &mut BackupWriter,
    writer: &mut BodyWriter,
) -> Result<(), ApiError> {
    while let Some(chunk) = content.try_next().await? {
        for part in chunk.chunks(FRAME_BYTES) {
            backup.write_entry(&create_entry(chunk.slice_ref(part)), &mut writer.buffer);
            writer.flush_if_full().await?;
        }
    }
    Ok(())
}

fn build_document_entry(document: StoredDocument) -> Entry {
    let analysis = document.get_stored_analysis();
    let StoredDocument { id, keywords, kind, source, .. } = document;
    let kind = match (kind, analysis) {
        (kind, Some(analysis)) => EntryKind::Analyzed { kind, source, analysis },
        (BodyKind::Empty, None) => EntryKind::Empty,
        (BodyKind::Text, None) => EntryKind::Text,
        (BodyKind::File { .. }, None) => unreachable!("every file has a stored analysis"),
    };
    Entry::Document { id, keywords, kind }
}
