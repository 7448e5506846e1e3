//! `GET /v1/backup` and `POST /v1/backup`: full and incremental backups as one file.

use axum::extract::Request;
use sealdex_client::{BodyKind, Client, StoredDocument};
use sealdex_scheme::keys::MasterKey;

use crate::backup::base::BackupBase;
use crate::backup::format::{
    BASE_KEY_ERROR, BackupReader, ChainPosition, Entry, VersionHash, build_error, choose_format,
};
use crate::backup::output::{
    BackupOutput, DocumentReads, get_unix_microseconds, start_document_reads,
};
use crate::backup::version_set::VersionSet;
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::export::scan::DocumentScan;
use crate::response::{BodyWriter, respond_with_body, stream_body};

const VERSIONS_PER_ENTRY: usize = 128;

/// What a backup has of one document.
struct PlannedDocument {
    version: VersionHash,
    /// Set if this backup or its bases have an [`Entry::Body`] with it.
    body: Option<VersionHash>,
    change: Change,
}

/// How a document differs from the base.
enum Change {
    None,
    Labels(VersionHash),
    Whole(DocumentReads),
}

impl PlannedDocument {
    fn new(client: &Client, document: &StoredDocument, base: &mut VersionSet) -> Self {
        let version = document.compute_version_hash();
        let body = (document.kind != BodyKind::Empty).then(|| document.compute_body_hash());
        let base_body = body.filter(|&body| base.remove_version(body));
        let (body, change) = match (base.remove_version(version), base_body) {
            (true, _) => (base_body, Change::None),
            (false, Some(body)) => (base_body, Change::Labels(body)),
            (false, None) => (body, Change::Whole(start_document_reads(client, document))),
        };
        Self { version, body, change }
    }
}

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

async fn stream_backup(
    context: &mut RequestContext,
    position: ChainPosition,
    mut base_versions: VersionSet,
    base_key: Option<MasterKey>,
) -> HandlerResult {
    let state = context.state.clone();
    let account = context.get_permit().get_memory_account();
    let (mut versions, mut bodies) = (VersionSet::new(account)?, VersionSet::new(account)?);
    let plan_document = move |client: &Client, document: &StoredDocument| {
        Some(PlannedDocument::new(client, document, &mut base_versions))
    };
    let (mut scan, snapshot) =
        DocumentScan::start(state.client.clone(), plan_document, context.get_permit()).await?;
    // The key is read after the snapshot, so that a replaced key encrypts no later document.
    let master_key = state.client.list_master_keys().swap_remove(0);
    if base_key.is_some_and(|base_key| base_key.as_bytes() != master_key.as_bytes()) {
        return Err(build_error(BASE_KEY_ERROR));
    }
    let user = context.get_user_share();
    let produce = async move |writer: BodyWriter| {
        let mut output = BackupOutput::start(
            &master_key,
            (choose_format(&state.client), rand::random()),
            writer,
        );
        output.write_settings((&state, &user), position, snapshot).await?;
        while let Some((document, Some(planned))) = scan.next_document().await? {
            let PlannedDocument { version, body, change } = planned;
            versions.add_versions(&[version]).await?;
            bodies.add_versions(body.as_slice()).await?;
            match change {
                Change::None => {}
                Change::Labels(body) => {
                    let keywords = document.keywords;
                    output.write_entry(&Entry::Relabeled { version, body, keywords }).await?
                }
                Change::Whole(reads) => {
                    output.write_document(document, (version, body), reads).await?
                }
            }
        }
        output.begin_manifest();
        output.write_entry(&Entry::Generation(position.generation)).await?;
        output.write_entry(&Entry::SnapshotTime(position.snapshot_time)).await?;
        if let Some(chain_id) = position.chain_id {
            output.write_entry(&Entry::ChainId(chain_id)).await?;
        }
        while let Some(hashes) = versions.pop_versions(VERSIONS_PER_ENTRY) {
            output.write_entry(&Entry::Manifest(hashes)).await?;
        }
        while let Some(hashes) = bodies.pop_versions(VERSIONS_PER_ENTRY) {
            output.write_entry(&Entry::ManifestBodies(hashes)).await?;
        }
        Ok(output.finish())
    };
    let body = stream_body(context.permit.take(), produce).await?;
    Ok(respond_with_body("application/octet-stream", body))
}
