//! What handlers work with: the state of the gateway and the context of one request.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::extract::Request;
use axum::http::StatusCode;
use bytes::Bytes;
use sealdex_api::LOG_INDEX_HEADER;
use sealdex_client::{Arrival, Attempt, Client, Error, Importer, JobKind, SearchRequest};
use sealdex_extract::ExtractOptions;
use sealdex_text::query::Query;
use sealdex_transport::priority::get_core_count;
use serde::Serialize;

use crate::access::{BuiltInKey, Caller, CallerAuthenticator};
use crate::admission::{Admission, RequestClass, RequestPermit, UserShare};
use crate::audit::{AuditLog, AuditRecord, PendingWrite, register_peer_handlers};
use crate::backup::stores::BackupStores;
use crate::config::{GatewayConfig, GatewayError};
use crate::containers::locks::ContainerLocks;
use crate::data_directory::{create_subdirectory, recreate_directory};
use crate::error::{ApiError, ErrorCode};
use crate::extraction::options::attach_time_zone;
use crate::key_files::KeyFiles;
use crate::limits::MAX_IDEMPOTENCY_KEY_BYTES;
use crate::metrics::Metrics;
use crate::response::append_json;
use crate::shared_barrier::SharedBarrier;
use crate::slow_searches::SlowSearchLog;

/// State that all requests of a gateway share. The alignment keeps it off the cache line of its
/// reference count, which every request writes.
#[repr(align(64))]
pub(crate) struct GatewayState {
    pub client: Client,
    pub access: CallerAuthenticator,
    pub admission: Admission,
    pub audit_log: Arc<AuditLog>,
    pub container_locks: ContainerLocks,
    pub metrics: Metrics,
    pub slow_searches: SlowSearchLog,
    pub health_barrier: SharedBarrier,
    pub key_files: KeyFiles,
    /// Identifies this cluster in its backups.
    pub backup_origin: sealdex_client::Tombstone,
    pub backup_stores: BackupStores,
    spool_directory: PathBuf,
    pub extract_options: ExtractOptions,
}

impl GatewayState {
    pub async fn new(client: Client, config: &GatewayConfig) -> Result<Self, GatewayError> {
        let backup_stores = BackupStores::new(&config.backup_stores)
            .map_err(|(name, cause)| GatewayError::InvalidBackupStore(name, cause))?;
        // Removes the plaintext of uploads that a crash interrupted.
        let _ = std::fs::remove_dir_all(config.data_directory.join("upload-spool"));
        let spool_directory = create_subdirectory(config, "upload-spool")?;
        let audit_log = AuditLog::start(create_subdirectory(config, "audit")?);
        register_peer_handlers(&client, &audit_log);
        let built_in_key = BuiltInKey::register(&client, config).await?;
        let extract_options = attach_time_zone(config.extract_options.clone(), client.clone());
        Ok(Self {
            access: CallerAuthenticator::new(client.clone(), built_in_key),
            admission: Admission::new(client.get_memory_budget().clone(), get_core_count())
                .with_partition_check({
                    let client = client.clone();
                    move || client.is_partitioned()
                }),
            client,
            health_barrier: SharedBarrier::default(),
            audit_log,
            container_locks: ContainerLocks::default(),
            metrics: Metrics::new(),
            slow_searches: SlowSearchLog::new(config.slow_search_time),
            key_files: config.key_files.clone(),
            backup_origin: sealdex_client::Tombstone::new("origin", &config.client.cluster_id),
            backup_stores,
            spool_directory,
            extract_options,
        })
    }

    /// Returns the directory for temporary files, which a cleanup job may have removed.
    pub fn prepare_spool_directory(&self) -> &Path {
        recreate_directory(&self.spool_directory);
        &self.spool_directory
    }
}

/// Moves the `arrival` of a change back to its [`LOG_INDEX_HEADER`], because a proxy may have held it.
fn check_log_index(request: &Request, arrival: Arrival, is_job: bool) -> Result<Arrival, ApiError> {
    let value = request.headers().get(LOG_INDEX_HEADER).filter(|_| !request.method().is_safe());
    let Some(value) = value else { return Ok(arrival) };
    let index = value.to_str().ok().and_then(|text| text.parse().ok());
    let index = index
        .ok_or_else(|| ApiError::invalid_input("Sealdex-Log-Index must be a decimal number"))?;
    if is_job {
        return Ok(arrival.with_job_sending_index(index));
    }
    arrival.with_sending_index(index).ok_or_else(|| {
        let message = format!(
            "Sealdex-Log-Index {index} is too old to show that no retry of this request has \
             applied; send it again with the index in this reply"
        );
        ApiError::new(ErrorCode::StaleLogIndex, message)
    })
}

/// Returns whether the client of a request has closed its connection.
#[derive(Clone)]
pub(crate) struct ConnectionMonitor(pub Arc<dyn Fn() -> bool + Send + Sync>);

/// An admitted and authenticated request.
pub(crate) struct RequestContext {
    pub state: Arc<GatewayState>,
    pub caller: Arc<Caller>,
    pub peer: std::net::IpAddr,
    /// A copy of the JSON body, if the request may have to run again.
    pub retained_json: Option<Bytes>,
    /// The request's slot and memory, until its response takes them over.
    pub permit: Option<RequestPermit>,
    /// Set for every request that may change something.
    pub attempt: Option<Attempt>,
    /// JSON that says what the request acted on, or nothing.
    pub audit_target: Vec<u8>,
    pub operation: &'static str,
    pub class: RequestClass,
    /// See [`Self::begin_audit_record`].
    pub early_audit_write: Option<PendingWrite>,
}

impl RequestContext {
    pub fn check_not_revoked(&self) -> Result<(), ApiError> {
        self.state.access.check_not_revoked(&self.caller)
    }

    /// Returns whether the caller's rule has changed, and adopts the new one.
    pub fn refresh_caller(&mut self) -> Result<bool, ApiError> {
        let Some(successor) = self.state.access.refresh_caller(&self.caller)? else {
            return Ok(false);
        };
        self.caller = successor;
        self.bind_attempt_to_caller();
        Ok(true)
    }

    /// Lets the attempt change documents only while the caller has its present rights.
    fn bind_attempt_to_caller(&self) {
        let Some(attempt) = &self.attempt else { return };
        let (state, caller) = (self.state.clone(), self.caller.clone());
        // A restore may itself install a wall that applies to its caller.
        let ignores_rule = self.class == RequestClass::Backup;
        attempt.set_access_check(move || {
            let result = match ignores_rule {
                true => state.access.refresh_caller(&caller).map(drop),
                false => state.access.check_not_revoked(&caller),
            };
            result.map_err(|ApiError { code, message: reason, .. }| match code {
                ErrorCode::Unauthorized => Error::Unauthorized { reason },
                _ => Error::RightsChanged { reason },
            })
        });
    }

    /// Adopts the rights that the caller had when the request arrived, or later ones.
    pub async fn synchronize_caller(&mut self) -> Result<(), ApiError> {
        self.get_attempt().synchronize().await?;
        self.refresh_caller()?;
        Ok(())
    }

    /// Begins the attempt under the request's `Idempotency-Key`, before it waits in a queue.
    #[expect(clippy::disallowed_methods, reason = "this is the request's only attempt")]
    pub fn begin_attempt(&mut self, request: &Request, is_job: bool) -> Result<(), ApiError> {
        let key = self.read_idempotency_key(request)?;
        let arrival = request
            .extensions()
            .get()
            .map(|&arrival| check_log_index(request, arrival, is_job && key.is_some()))
            .transpose()?;
        let attempt = self.state.client.begin_attempt(key.as_deref(), arrival);
        if let Some(ConnectionMonitor(is_disconnected)) = request.extensions().get().cloned() {
            attempt.monitor_connection(move || is_disconnected());
        }
        attempt.set_user(&self.caller.name, self.caller.get_job_owner());
        self.attempt = Some(attempt);
        self.bind_attempt_to_caller();
        Ok(())
    }

    /// Returns the request's `Idempotency-Key`, scoped to the caller.
    pub fn read_idempotency_key(&self, request: &Request) -> Result<Option<String>, ApiError> {
        let Some(key) = request.headers().get("idempotency-key") else { return Ok(None) };
        if key.is_empty() {
            Err(ApiError::invalid_input("Idempotency-Key must not be empty"))
        } else if key.len() > MAX_IDEMPOTENCY_KEY_BYTES {
            Err(ApiError::too_large("Idempotency-Key", MAX_IDEMPOTENCY_KEY_BYTES))
        } else {
            Ok(Some(self.caller.scope_idempotency_key(key.as_bytes())))
        }
    }

    pub fn get_attempt(&self) -> &Attempt {
        self.attempt.as_ref().expect("the request's class is not `Read`")
    }

    /// Begins an import whose buffer is charged to the request.
    pub async fn begin_import(&mut self, kind: JobKind) -> Result<Importer, ApiError> {
        let spool_directory = self.state.prepare_spool_directory().to_owned();
        let client = &self.state.client;
        let importer =
            client.begin_importer(self.get_attempt().clone(), kind, spool_directory).await?;
        self.get_permit().reserve_memory(importer.get_buffer_bytes())?;
        Ok(importer)
    }

    /// Applies the user's limits to `search`, and waits for its turn if it has a phrase, a prefix or hits.
    pub async fn admit_search(&mut self, search: &mut SearchRequest) -> Result<(), ApiError> {
        let permit = self.get_permit();
        let is_text_leaf = |leaf: &Query| matches!(leaf, Query::Check(_) | Query::Prefix(_));
        if search.keeps_hits
            || search.query.as_ref().is_some_and(|query| query.has_leaf(is_text_leaf))
        {
            Box::pin(permit.reclassify_read(RequestClass::TextSearch)).await?;
        }
        search.caller_limit = Some(permit.user.get_large_search_limit());
        Ok(())
    }

    pub fn get_user_share(&self) -> UserShare {
        self.state.admission.get_user_share(&self.caller.name)
    }

    pub fn get_permit(&mut self) -> &mut RequestPermit {
        self.permit.as_mut().expect("the response has not begun")
    }

    pub fn set_audit_target(&mut self, target: &impl Serialize) {
        self.audit_target.clear();
        self.audit_target.reserve(128);
        append_json(&mut self.audit_target, target);
    }

    /// Records the request as successful before it runs, so that the fsync overlaps with it.
    pub fn begin_audit_record(&mut self) {
        if self.early_audit_write.is_none() {
            self.early_audit_write = Some(self.append_audit_record(StatusCode::OK.as_u16()));
        }
    }

    /// Returns the write of the record with `status`, which is appended unless it was begun.
    pub fn finish_audit_record(&mut self, status: u16) -> PendingWrite {
        let early_write = self.early_audit_write.take_if(|_| status == StatusCode::OK);
        early_write.unwrap_or_else(|| self.append_audit_record(status))
    }

    fn append_audit_record(&self, status: u16) -> PendingWrite {
        let record = AuditRecord {
            api_key: self.caller.get_key_name(),
            person: self.caller.person.as_deref(),
            peer: self.peer,
            operation: self.operation,
            status,
            target_json: &self.audit_target,
        };
        self.state.audit_log.append_correction(&record, self.early_audit_write.as_ref())
    }
}
