//! Keeps uploaded contents until a command refers to them.

use std::sync::Arc;

use sealdex_protocol::pack::PackUpload;

use crate::cluster::SessionGuard;

/// Durable packs with their session, which stays open until the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Uploaded {
    pub packs: Vec<PackUpload>,
    _session: Arc<SessionGuard>,
}

impl Uploaded {
    pub fn new(packs: Vec<PackUpload>, session: Arc<SessionGuard>) -> Self {
        Self { packs, _session: session }
    }
}
