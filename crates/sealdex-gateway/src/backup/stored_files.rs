//! The files of a backup in a store. Each has the [format](super::format) of a backup, and is cut
//! into objects, so that a failed request repeats little and a crash leaves nothing invisible.
//!
//! ```text
//! <name>/index
//! <name>/<job>/index-copy
//! <name>/<job>/<file ID>-<chunk index>
//! ```

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use sealdex_client::{Client, MasterKey, Tombstone};
use sealdex_protocol::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use super::format::{
    BackupReader, Entry, FRAME_BYTES, RESTORE_KEY_ERROR, build_error, choose_format,
};
use super::output::BackupOutput;
use crate::admission::UserShare;
use crate::context::GatewayState;
use crate::error::{ApiError, ErrorCode};
use crate::response::stream_body;

const INDEX_NAME: &str = "index";
/// Unlike the index, no delayed put of an earlier job with the backup's name can replace it.
const INDEX_COPY_NAME: &str = "index-copy";
/// A chunk ends once it has this many bytes.
const CHUNK_BYTES: usize = 16 << 20;
/// The chunks of one file that are in transfer.
const MAX_CONCURRENT_CHUNKS: usize = 3;

/// Where one job has its files.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BackupDirectory {
    /// The backup's name.
    pub name: String,
    job: String,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct StoredFile {
    /// The random ID in its header, from which its key derives.
    pub id: [u8; 16],
    pub length: u64,
    chunk_count: u32,
}

/// A store, with the share of the gateway that jobs use.
pub(crate) struct StoreAccess {
    store: Arc<dyn ObjectStore>,
    store_name: String,
    /// Only a directory has a marker.
    marker_path: Option<PathBuf>,
    pub user: UserShare,
    client: Client,
}

impl BackupDirectory {
    /// `job` must differ between all jobs of all clusters.
    pub fn new(name: &str, job: Tombstone) -> Self {
        Self { name: name.to_owned(), job: hex::encode(&codec::encode(&job)[..8]) }
    }

    fn get_path(&self) -> Path {
        Path::from_iter([&*self.name, &self.job])
    }

    fn get_chunk_path(&self, id: [u8; 16], chunk_index: u32) -> Path {
        self.get_path().join(format!("{}-{chunk_index}", hex::encode(id)))
    }

    fn iter_chunk_paths(&self, file: &StoredFile) -> impl Iterator<Item = Path> {
        (0..file.chunk_count).map(|chunk_index| self.get_chunk_path(file.id, chunk_index))
    }
}

impl StoreAccess {
    pub fn open(state: &GatewayState, store_name: &str) -> Result<Self, ApiError> {
        let store = state.backup_stores.open_store(store_name)?;
        // No caller has an empty name.
        Ok(Self {
            store,
            store_name: store_name.to_owned(),
            marker_path: state.backup_stores.get_marker_path(store_name),
            user: state.admission.get_user_share(""),
            client: state.client.clone(),
        })
    }

    fn describe_error(&self, error: object_store::Error) -> ApiError {
        describe_store_error(&self.store_name, &error)
    }

    /// Whether the name of `directory` has anything but its files.
    pub async fn has_other_backup(&self, directory: &BackupDirectory) -> Result<bool, ApiError> {
        let path = directory.get_path();
        let objects = self.store.list(Some(&Path::from(&*directory.name)));
        let mut others =
            objects.try_filter(|object| future::ready(!object.location.prefix_matches(&path)));
        Ok(others.try_next().await.map_err(|error| self.describe_error(error))?.is_some())
    }

    /// Fails if the store is a directory without its marker, as an empty mount point is.
    pub async fn check_marker(&self) -> Result<(), ApiError> {
        let Some(path) = &self.marker_path else { return Ok(()) };
        tokio::fs::metadata(path).await.map(drop).map_err(|error| {
            let message = format!(
                "the backup store {:?} is not mounted on this gateway, or is new: {path:?}: {error}. \
                 Mount its file system; in a new store, create that empty file once",
                self.store_name
            );
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }

    /// Fails if the store cannot be listed, or lacks its marker.
    pub async fn check_access(&self, name: &str) -> Result<(), ApiError> {
        self.check_marker().await?;
        let listing = self.store.list_with_delimiter(Some(&Path::from(name))).await;
        listing.map(drop).map_err(|error| self.describe_error(error))
    }

    /// Stores what `produce` writes as a new file, and returns it once all of it is durable.
    pub async fn write_file<T: Send + 'static, F>(
        &self,
        directory: &BackupDirectory,
        key: &MasterKey,
        produce: impl FnOnce(BackupOutput) -> F + Send + 'static,
    ) -> Result<(StoredFile, T), ApiError>
    where
        F: Future<Output = Result<(BackupOutput, T), ApiError>> + Send,
    {
        let mut file = StoredFile { id: rand::random(), length: 0, chunk_count: 0 };
        let (body, value) =
            encode_file(key.clone(), (choose_format(&self.client), file.id), false, produce)
                .await?;
        let mut frames = body.into_data_stream().fuse();
        let mut uploads = JoinSet::<object_store::Result<()>>::new();
        loop {
            let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
            while chunk_bytes < CHUNK_BYTES
                && let Some(frame) = frames.try_next().await.map_err(ApiError::internal)?
            {
                chunk_bytes += frame.len();
                chunk.push(frame);
            }
            let max_pending = if chunk_bytes == 0 { 0 } else { MAX_CONCURRENT_CHUNKS - 1 };
            while uploads.len() > max_pending
                && let Some(result) = uploads.join_next().await
            {
                result?.map_err(|error| self.describe_error(error))?;
            }
            if chunk_bytes == 0 {
                self.check_marker().await?;
                return Ok((file, value.await.map_err(ApiError::internal)?));
            }
            let (store, path) =
                (self.store.clone(), directory.get_chunk_path(file.id, file.chunk_count));
            uploads.spawn(
                async move { store.put(&path, PutPayload::from_iter(chunk)).await.map(drop) },
            );
            file.length += chunk_bytes as u64;
            file.chunk_count += 1;
        }
    }

    pub async fn write_value(
        &self,
        directory: &BackupDirectory,
        key: &MasterKey,
        value: &impl Serialize,
    ) -> Result<StoredFile, ApiError> {
        let bytes = codec::encode(value).into();
        Ok(self.write_file(directory, key, |output| write_bytes(output, bytes)).await?.0)
    }

    /// Writes one object, so that the backup appears whole, and before that a copy in `directory`.
    pub async fn write_index(
        &self,
        directory: &BackupDirectory,
        key: &MasterKey,
        index: &impl Serialize,
    ) -> Result<(), ApiError> {
        let bytes = codec::encode(index).into();
        let (body, _) = encode_file(
            key.clone(),
            (choose_format(&self.client), rand::random()),
            true,
            |output| write_bytes(output, bytes),
        )
        .await?;
        let bytes = axum::body::to_bytes(body, usize::MAX).await.map_err(ApiError::internal)?;
        let path = build_index_path(&directory.name);
        for path in [&directory.get_path().join(INDEX_COPY_NAME), &path] {
            let put = self.store.put(path, bytes.clone().into());
            put.await.map_err(|error| self.describe_error(error))?;
        }
        // The file system may have been unmounted during the write, and even mounted again.
        self.store.head(&path).await.map_err(|error| self.describe_error(error))?;
        self.check_marker().await
    }

    /// Opens `file`, which has one of `keys`.
    pub async fn open_file(
        &self,
        directory: &BackupDirectory,
        file: &StoredFile,
        keys: Vec<MasterKey>,
    ) -> Result<BackupReader, ApiError> {
        let (store, store_name) = (self.store.clone(), self.store_name.clone());
        let downloads = stream::iter(Vec::from_iter(directory.iter_chunk_paths(file))).map(move |path| {
            let (store, store_name) = (store.clone(), store_name.clone());
            let download = async move { store.get(&path).await?.bytes().await };
            let download = AbortOnDropHandle::new(tokio::spawn(download));
            async move { download.await?.map_err(|error| describe_store_error(&store_name, &error)) }
        });
        // The reader reserves memory for all that it has received.
        let frames = downloads.buffered(MAX_CONCURRENT_CHUNKS).map_ok(|chunk: Bytes| {
            let starts = stream::iter((0..chunk.len()).step_by(FRAME_BYTES));
            starts.map(move |start| {
                Ok::<_, ApiError>(chunk.slice(start..chunk.len().min(start + FRAME_BYTES)))
            })
        });
        let location = format!("{}/{}", directory.get_path(), hex::encode(file.id));
        let body = Body::from_stream(frames.try_flatten());
        let account = self.user.get_memory_account();
        let reader =
            BackupReader::open_part(keys, RESTORE_KEY_ERROR, body, account, location.clone())
                .await?;
        if reader.get_backup_id() != file.id {
            return Err(build_error(format!("{location}: the file was replaced with another one")));
        }
        Ok(reader)
    }

    /// Reverses [`Self::write_value`], and also returns the file's key.
    pub async fn read_value<T: DeserializeOwned>(
        &self,
        directory: &BackupDirectory,
        file: &StoredFile,
        keys: Vec<MasterKey>,
    ) -> Result<(T, MasterKey), ApiError> {
        decode_value(self.open_file(directory, file, keys).await?, false).await
    }

    /// Whether the store has the start of `file`.
    pub async fn has_file(
        &self,
        directory: &BackupDirectory,
        file: &StoredFile,
    ) -> Result<bool, ApiError> {
        match self.store.head(&directory.get_chunk_path(file.id, 0)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            result => result.map(|_| true).map_err(|error| self.describe_error(error)),
        }
    }

    /// Returns the path of each copy of an index that a job has written for the backup `name`.
    pub async fn list_index_copies(&self, name: &str) -> Result<Vec<Path>, ApiError> {
        let paths = self.store.list(Some(&Path::from(name))).map_ok(|object| object.location);
        let copies =
            paths.try_filter(|path| future::ready(path.filename() == Some(INDEX_COPY_NAME)));
        copies.try_collect().await.map_err(|error| self.describe_error(error))
    }

    /// Reads the index of the backup `name`, or its copy at `copy_path`.
    pub async fn read_index<T: DeserializeOwned>(
        &self,
        name: &str,
        copy_path: Option<Path>,
        (keys, wrong_key_message): (Vec<MasterKey>, &'static str),
    ) -> Result<(T, MasterKey), ApiError> {
        let path = copy_path.unwrap_or_else(|| build_index_path(name));
        let bytes = async { self.store.get(&path).await?.bytes().await }.await.map_err(
            |error| match error {
                object_store::Error::NotFound { .. } => build_error(format!(
                    "the store {:?} has no finished backup named {name:?}",
                    self.store_name
                )),
                error => self.describe_error(error),
            },
        )?;
        let account = self.user.get_memory_account();
        let reader =
            BackupReader::open_part(keys, wrong_key_message, bytes.into(), account, path.into());
        decode_value(reader.await?, true).await
    }

    /// Fails unless `directory` has each chunk of `files`, and those have their lengths.
    pub async fn check_files(
        &self,
        directory: &BackupDirectory,
        files: &[StoredFile],
    ) -> Result<(), ApiError> {
        let lengths = self.list_chunks(directory).await?;
        for file in files {
            let length: u64 =
                directory.iter_chunk_paths(file).filter_map(|path| lengths.get(&path)).sum();
            if length != file.length {
                return Err(build_error(format!(
                    "the backup {:?} is missing or incomplete: the store has {length} of the {} bytes of {}/{}",
                    directory.name,
                    file.length,
                    directory.get_path(),
                    hex::encode(file.id),
                )));
            }
        }
        Ok(())
    }

    /// Deletes what failed attempts have left in `directory`, besides `files`.
    pub async fn remove_other_files(
        &self,
        directory: &BackupDirectory,
        files: &[StoredFile],
    ) -> Result<(), ApiError> {
        let kept = HashSet::<Path>::from_iter(
            files.iter().flat_map(|file| directory.iter_chunk_paths(file)),
        );
        for path in self.list_chunks(directory).await?.into_keys() {
            // A store that keeps every object for a period refuses this.
            if !kept.contains(&path)
                && let Err(error) = self.store.delete(&path).await
            {
                tracing::warn!(%error, "cannot delete the unused files of a backup");
                break;
            }
        }
        Ok(())
    }

    async fn list_chunks(
        &self,
        directory: &BackupDirectory,
    ) -> Result<HashMap<Path, u64>, ApiError> {
        let objects = self.store.list(Some(&directory.get_path()));
        let lengths = objects.map_ok(|object| (object.location, object.size)).try_collect();
        lengths.await.map_err(|error| self.describe_error(error))
    }
}

fn build_index_path(name: &str) -> Path {
    Path::from_iter([name, INDEX_NAME])
}

fn describe_store_error(store_name: &str, error: &object_store::Error) -> ApiError {
    ApiError::new(
        ErrorCode::Unavailable,
        format!("the backup store {store_name:?} failed: {error}"),
    )
}

/// Returns the bytes of a file, and the value that `produce` has returned by their end.
async fn encode_file<T: Send + 'static, F>(
    key: MasterKey,
    header: (u8, [u8; 16]),
    is_index: bool,
    produce: impl FnOnce(BackupOutput) -> F + Send + 'static,
) -> Result<(Body, oneshot::Receiver<T>), ApiError>
where
    F: Future<Output = Result<(BackupOutput, T), ApiError>> + Send,
{
    let (sender, receiver) = oneshot::channel();
    let encode = move |body| async move {
        let mut output = BackupOutput::start(&key, header, body);
        output.write_entry(&Entry::StoreFile { is_index }).await?;
        let (mut output, value) = produce(output).await?;
        _ = sender.send(value);
        output.begin_manifest();
        Ok(output.finish())
    };
    Ok((stream_body(None, encode).await?, receiver))
}

async fn write_bytes(
    mut output: BackupOutput,
    bytes: Bytes,
) -> Result<(BackupOutput, ()), ApiError> {
    output.write_chunk(&bytes, Entry::Content).await?;
    Ok((output, ()))
}

async fn decode_value<T: DeserializeOwned>(
    mut reader: BackupReader,
    expects_index: bool,
) -> Result<(T, MasterKey), ApiError> {
    let (mut bytes, mut is_expected) = (Vec::new(), false);
    while let Some(entries) = reader.read_entries().await? {
        for entry in entries {
            match entry {
                Entry::StoreFile { is_index } => is_expected = is_index == expects_index,
                Entry::Content(part) if is_expected => bytes.extend_from_slice(&part),
                _ => {}
            }
        }
    }
    let value = codec::decode(&bytes)
        .map_err(|_| build_error("the backup's index is another kind of file"))?;
    Ok((value, reader.get_master_key().clone()))
}
