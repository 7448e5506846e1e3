//! Encrypted, versioned values in the log and the catalog.

use std::sync::Arc;

use bytes::Bytes;
use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::command::{Task, Upload};
use sealdex_protocol::{ObjectId, codec};
use sealdex_scheme::envelope::{decrypt_message, encrypt_message};
use sealdex_scheme::keys::Purpose;
use sealdex_transport::Lane;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Extents, Layouts, ObjectWriter, Servers};
use crate::log::SessionGuard;
use crate::tasks::run_blocking;
use crate::{Error, Result};

/// The format of every envelope's plaintext, and of the object data that it refers to.
const FORMAT_VERSION: u8 = 1;

/// An encoded value that is in the envelope if it is small, and in objects otherwise.
#[derive(Serialize, Deserialize)]
pub enum Payload {
    Inline(Bytes),
    Stored(Extents),
}

impl Payload {
    /// Reads and decodes the value, using `earlier` for objects that have left the catalog.
    pub async fn load_value<T: DeserializeOwned + Send + 'static>(
        self,
        servers: &Servers,
        earlier: &Layouts,
        lane: Lane,
    ) -> Result<T> {
        let bytes = self.read_bytes(servers, earlier, lane).await?;
        Ok(run_blocking(bytes.len(), move || codec::decode(&bytes)).await??)
    }

    async fn read_bytes(self, servers: &Servers, earlier: &Layouts, lane: Lane) -> Result<Bytes> {
        match self {
            Self::Inline(bytes) => Ok(bytes),
            Self::Stored(extents) => servers.read_extents_with(&extents, earlier, lane).await,
        }
    }
}

impl Servers {
    /// Encrypts `value` under the current key, bound to `associated`. It keeps `objects` alive.
    pub fn encrypt_envelope(
        &self,
        purpose: Purpose,
        associated: &[u8],
        value: &impl Serialize,
        objects: impl IntoIterator<Item = ObjectId>,
    ) -> Envelope {
        let plaintext = codec::encode(&(FORMAT_VERSION, value));
        let mut objects = Vec::from_iter(objects);
        // The order of first use would tell servers about the documents' hashes.
        objects.sort_unstable();
        objects.dedup();
        let keys = &self.context.keys.get_data_keys().current;
        Envelope {
            ciphertext: encrypt_message(keys, purpose, associated, &plaintext).into(),
            objects,
        }
    }

    /// Returns `envelope` under the current key, and bound to `associated` instead of `previous`.
    pub fn rebind_envelope(
        &self,
        purpose: Purpose,
        previous: &[u8],
        associated: &[u8],
        envelope: &Envelope,
    ) -> Result<Envelope> {
        let plaintext = self.decrypt_plaintext(purpose, previous, envelope)?;
        let keys = &self.context.keys.get_data_keys().current;
        let ciphertext = encrypt_message(keys, purpose, associated, &plaintext).into();
        Ok(Envelope { ciphertext, objects: envelope.objects.clone() })
    }

    fn decrypt_plaintext(
        &self,
        purpose: Purpose,
        associated: &[u8],
        envelope: &Envelope,
    ) -> Result<Vec<u8>> {
        let decrypt = |keys: &_| decrypt_message(keys, purpose, associated, &envelope.ciphertext);
        Ok(self.context.keys.get_data_keys().try_keys(decrypt)?)
    }

    /// Reverses [`Self::encrypt_envelope`], under the current or the previous key.
    pub fn decrypt_envelope<T: DeserializeOwned>(
        &self,
        purpose: Purpose,
        associated: &[u8],
        envelope: &Envelope,
    ) -> Result<T> {
        match &self.decrypt_plaintext(purpose, associated, envelope)?[..] {
            [FORMAT_VERSION, value @ ..] => Ok(codec::decode(value)?),
            &[version, ..] => Err(Error::UnsupportedFormat { name: "envelope", version }),
            [] => Err(Error::Corrupt { reason: "an envelope is empty".into() }),
        }
    }

    /// Uploads `bytes` under a new session, which must outlive their commit. An object of the shared
    /// uploader would keep the contents of deleted documents.
    pub async fn store_payload(
        self: &Arc<Self>,
        bytes: &[u8],
    ) -> Result<(Payload, Vec<Upload>, SessionGuard)> {
        let session = self.log.open_session(Task::Upload).await?;
        let mut writer = ObjectWriter::new(self, session.id);
        let payload = Payload::Stored(writer.append_bytes(bytes).await?);
        Ok((payload, writer.finish_uploads().await?, session))
    }

    /// Decrypts an envelope that holds a [`Payload`], and loads and decodes its value.
    pub async fn load_payload<T: DeserializeOwned + Send + 'static>(
        &self,
        purpose: Purpose,
        associated: &[u8],
        envelope: &Envelope,
        lane: Lane,
    ) -> Result<T> {
        let payload: Payload = self.decrypt_envelope(purpose, associated, envelope)?;
        payload.load_value(self, &Layouts::default(), lane).await
    }

    /// Like [`Self::load_payload`], but does not decode the value.
    pub async fn read_payload(
        &self,
        purpose: Purpose,
        associated: &[u8],
        envelope: &Envelope,
        lane: Lane,
    ) -> Result<Bytes> {
        let payload: Payload = self.decrypt_envelope(purpose, associated, envelope)?;
        payload.read_bytes(self, &Layouts::default(), lane).await
    }
}
