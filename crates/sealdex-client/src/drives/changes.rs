//! Puts, moves and deletes of files' documents, each in one command with their entries.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use sealdex_api::{
    EntryKey, EntryOperation, FileState, FileStatus, LABEL_MARKER, PutEntry, hash_time_identity,
};
use sealdex_protocol::codec;
use sealdex_scheme::keys::{DocumentHash, LookupKeys};

use crate::document::validate_id;
use crate::file_entry::{StoredEntry, build_fingerprint_row, build_removal, encode_entry_key};
use crate::holds::HoldTable;
use crate::record::Record;
use crate::snapshot::{LoggedOperation, Row, RowView};
use crate::update::{Dependency, PreparedBatch, Records, RowWriter, UpdateRequest};
use crate::{Attempt, Client, Condition, Document, Error, Operation, Restriction, Result};

/// The put of a file with a source, and its entry. The caller must have checked that `entry.removes`
/// have no documents.
pub struct FilePut {
    /// Its body is a file.
    pub document: Document,
    /// Written in the same command.
    pub entry: PutEntry,
    /// On the stored version of `document`.
    pub condition: Condition,
}

/// The document that a [`FilePut`] has stored.
pub struct StoredFile {
    /// See [`StoredDocument::get_version`](crate::StoredDocument::get_version).
    pub version: String,
    /// Why its text is not completely indexed.
    pub warning: Option<String>,
}

impl Client {
    /// Applies `puts`, which have distinct IDs, all or nothing. Fails with [`Error::PreconditionFailed`]
    /// unless each condition holds.
    pub async fn put_files(
        &self,
        puts: Vec<FilePut>,
        attempt: &Attempt,
        restriction: &Restriction,
    ) -> Result<Vec<StoredFile>> {
        let keys = self.0.cluster.keys.clone();
        let (mut operations, mut entries, mut conditions) = (Vec::new(), Vec::new(), Vec::new());
        for FilePut { document, entry, condition } in puts {
            conditions.push((document.id.clone(), condition));
            entries.push((document.id.clone(), entry));
            operations.push(Operation::Put(document));
        }
        let batch = PreparedBatch::encode(&self.0.cluster, operations, attempt).await?;
        let (mut stored_files, mut files) = (Vec::new(), Vec::new());
        for (put, (id, entry)) in batch.operations.iter().zip(entries) {
            let record = put.record.as_ref();
            let new = StoredEntry { state: entry.state, ..describe_file(&keys, record)? };
            let details = record.and_then(Record::get_details).unwrap_or_default();
            stored_files.push(StoredFile {
                version: record.map(Record::compute_version).unwrap_or_default(),
                warning: details.warning.map(str::to_owned),
            });
            let time_key =
                hash_time_identity(&details.content_hash.map(hex::encode).unwrap_or_default());
            files.push((id, put.get_hash(), entry, new, time_key));
            tokio::task::coop::consume_budget().await;
        }
        let writer: RowWriter = Arc::new(move |view, records, _| {
            let mut rows = Vec::new();
            for (id, hash, entry, new, time_key) in &files {
                let old = records.get(hash);
                let is_deleted = |stored: StoredEntry| stored.state.status != FileStatus::Retired;
                if entry.is_sync
                    && old.is_none()
                    && !entry.removes.contains(&new.key)
                    && view.get_entry(&new.key).is_some_and(is_deleted)
                {
                    return Err(Error::PreconditionFailed { id: id.clone(), exists: false });
                }
                rows.extend(list_detachments(view, new));
                rows.extend(entry.removes.iter().flat_map(|key| list_removals(view, key)));
                // These bytes are stored now, so what an earlier release saw of them is no deletion.
                rows.extend(
                    view.iter_fingerprint_rows(*time_key).map(|row| build_removal(row.key)),
                );
                let replaced = old.and_then(|old| StoredEntry::from_record(&keys, old));
                rows.extend(
                    replaced.map(|replaced| build_removal(encode_entry_key(&replaced.key))),
                );
            }
            rows.extend(files.iter().map(|(_, _, _, new, _)| new.to_row()));
            Ok(rows)
        });
        self.commit_batch_with_rows(batch, restriction, conditions, Some(&writer)).await?;
        Ok(stored_files)
    }

    /// Applies `operations` simultaneously, all or nothing. `is_ignored` must hold for the removal of an
    /// entry that has a document, and for a change of one that the caller may not see.
    pub async fn commit_entries(
        &self,
        mut operations: Vec<EntryOperation>,
        is_ignored: impl Fn(&EntryOperation) -> bool,
        attempt: &Attempt,
        restriction: &Restriction,
    ) -> Result<()> {
        let keys = self.0.cluster.keys.clone();
        let hashes = list_document_hashes(&keys, &operations)?;
        // No batch starts with an empty ID.
        let digest =
            attempt.hash_request(&codec::encode(&("", "entries", format!("{operations:?}"))));
        operations.retain(|operation| !is_ignored(operation));
        let operations = Arc::new(operations);
        let (writer_keys, writer_operations) = (keys.clone(), operations.clone());
        let writer: RowWriter = Arc::new(move |view, records, written| {
            list_entry_rows(&writer_keys, view, &writer_operations, records, written)
        });
        let update = UpdateRequest {
            hashes: &hashes,
            attempt,
            digest,
            // In a swap, the versions of one ID are different documents.
            restriction: &restriction.without_protected_labels(),
            streamed: &[],
            dependency: Dependency::Rows(&writer),
            cache: &Default::default(),
        };
        let (client, restriction) = (self.clone(), restriction.clone());
        let decide = move |records: &Records| {
            // A precondition must not test a guess about a hidden document.
            restriction.check_records(records.values())?;
            let holds = client.0.holds.load_table(&client.0.cluster)?;
            Ok((list_document_writes(&keys, &operations, records, &restriction, &holds)?, ()))
        };
        self.modify_records(update, decide).await.map(drop)
    }
}

fn describe_file(keys: &LookupKeys, record: Option<&Record>) -> Result<StoredEntry> {
    let entry = record.and_then(|record| StoredEntry::from_record(keys, record));
    entry.ok_or_else(|| Error::from_input("entry", "needs a document with a source and a SHA-256"))
}

/// Returns the documents that `operations` read, and fails if two of them have one origin or target.
fn list_document_hashes(
    keys: &LookupKeys,
    operations: &[EntryOperation],
) -> Result<Vec<DocumentHash>> {
    let [mut origins, mut targets] = [HashSet::default(), HashSet::default()];
    let insert_id = |ids: &mut HashSet<_>, field, id: &String| {
        validate_id(id)?;
        match ids.insert(keys.hash_document_id(id.as_bytes())) {
            true => Ok(()),
            false => Err(Error::from_input(field, format!("{id:?} is in several operations"))),
        }
    };
    for operation in operations {
        if let EntryOperation::Move { id, .. } | EntryOperation::Delete { id, .. } = operation {
            insert_id(&mut origins, "id", id)?;
        }
        if let EntryOperation::Move { new_id, .. } = operation {
            insert_id(&mut targets, "new_id", new_id)?;
        }
    }
    Ok(origins.union(&targets).copied().collect())
}

/// Returns one write for each ID that `operations` vacate or fill.
fn list_document_writes(
    keys: &LookupKeys,
    operations: &[EntryOperation],
    records: &Records,
    restriction: &Restriction,
    holds: &HoldTable,
) -> Result<Vec<LoggedOperation>> {
    let (mut writes, mut moved) = (HashMap::default(), Vec::new());
    for operation in operations {
        let (EntryOperation::Move { id, etag, .. } | EntryOperation::Delete { id, etag }) =
            operation
        else {
            continue;
        };
        let hash = keys.hash_document_id(id.as_bytes());
        let Some(old) = records.get(&hash).filter(|old| old.compute_version() == *etag) else {
            return Err(Error::PreconditionFailed {
                id: id.clone(),
                exists: records.contains_key(&hash),
            });
        };
        writes.insert(hash, None);
        let EntryOperation::Move { new_id, source, keywords, .. } = operation else { continue };
        // The file name is a part of the content that a hold preserves.
        let keeps_name = new_id == id && holds.check_replacement(old, None).is_err();
        let name = source.rsplit('/').next().filter(|_| !keeps_name);
        let new =
            old.replace_labels(keywords)?.rename_file(new_id, source, name)?.record_move(old)?;
        restriction.check_replacement(Some(old), Some(&new))?;
        moved.push((new_id, new));
    }
    for (id, new) in moved {
        let hash = keys.hash_document_id(id.as_bytes());
        if writes.insert(hash, Some(new)).is_none() && records.contains_key(&hash) {
            return Err(Error::PreconditionFailed { id: id.clone(), exists: true });
        }
    }
    Ok(writes.into_iter().map(|(hash, record)| LoggedOperation::new(hash, record)).collect())
}

/// Returns the rows of `operations`, which replace `records` by `written`. The last row of a key counts.
fn list_entry_rows(
    keys: &LookupKeys,
    view: &RowView,
    operations: &[EntryOperation],
    records: &Records,
    written: &[LoggedOperation],
) -> Result<Vec<Row>> {
    let written =
        HashMap::from_iter(written.iter().map(|next| (next.get_hash(), next.record.as_ref())));
    let describe_old = |id: &str| {
        StoredEntry::from_record(keys, records.get(&keys.hash_document_id(id.as_bytes()))?)
    };
    let [mut changed, mut vacated, mut added] = [const { Vec::new() }; 3];
    for operation in operations {
        match operation {
            EntryOperation::Move { id, new_id, state, .. } => {
                let record =
                    written.get(&keys.hash_document_id(new_id.as_bytes())).copied().flatten();
                let new = StoredEntry { state: *state, ..describe_file(keys, record)? };
                changed.extend(list_detachments(view, &new));
                vacated
                    .extend(describe_old(id).map(|old| build_removal(encode_entry_key(&old.key))));
                added.push(new.to_row());
            }
            EntryOperation::Delete { id, .. } => vacated.extend(describe_old(id).map(|old| {
                let state = view.get_entry(&old.key).map_or(old.state, |stored| stored.state);
                let state = FileState { status: FileStatus::Retired, ..state };
                StoredEntry { document: None, state, ..old }.to_row()
            })),
            &EntryOperation::Record { ref key, state } => {
                // The state of an overlapping command would turn a retired entry into a deletion.
                let stored = view.get_entry(key).filter(|stored| {
                    stored.document.is_some() || stored.state.status != FileStatus::Retired
                });
                changed.extend(stored.map(|stored| StoredEntry { state, ..stored }.to_row()));
            }
            &EntryOperation::Skip { ref path, content, ref label_hashes, state } => {
                let key = EntryKey { path: path.clone(), content, id_hash: 0 };
                let label_hashes =
                    Vec::from_iter(std::collections::BTreeSet::from_iter(label_hashes.clone()));
                added.push(StoredEntry { key, document: None, state, label_hashes }.to_row());
            }
            EntryOperation::Remove { key } => vacated.extend(list_removals(view, key)),
        }
    }
    Ok([changed, vacated, added].concat())
}

/// Keeps the entries of earlier documents with the ID of `new` from naming its document.
fn list_detachments(view: &RowView, new: &StoredEntry) -> Vec<Row> {
    let former = view.iter_former_entries(new);
    former.map(|former| StoredEntry { document: None, ..former }.to_row()).collect()
}

/// Removes the entry with `key`, or else the fingerprints that appear under it: a version, or labels.
fn list_removals(view: &RowView, key: &EntryKey) -> Vec<Row> {
    let has_fingerprint = |second| view.get_row(&build_fingerprint_row([key.id_hash, second]).key);
    let rows = match view.get_row(&encode_entry_key(key)) {
        Some(row) => vec![row],
        None if has_fingerprint(LABEL_MARKER).is_some() => {
            view.iter_fingerprint_rows(key.id_hash).collect()
        }
        None => Vec::from_iter(has_fingerprint(key.content.get_prefix())),
    };
    rows.into_iter().map(|row| build_removal(row.key)).collect()
}
