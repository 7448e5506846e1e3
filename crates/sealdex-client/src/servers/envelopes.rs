//! Encrypted, versioned values in the log and the catalog.

use bytes::Bytes;
use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::{ObjectId, codec};
use sealdex_scheme::envelope::{decrypt_message, encrypt_message};
use sealdex_scheme::keys::Purpose;
use sealdex_transport::Lane;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Extents, Layouts};
use crate::cluster::{Cluster, run_blocking};
use crate::{Error, Result};

/// The format of every envelope's plaintext, and of the object data that it refers to.
const FORMAT_VERSION: u8 = 1;

/// An encoded value that is in the envelope if it is small, and in objects otherwise.
#[derive(Serialize, Deserialize)]
pub(crate) enum Payload {
    Inline(Bytes),
    Stored(Extents),
}

impl Cluster {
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
        let ciphertext = encrypt_message(&self.keys, purpose, associated, &plaintext).into();
        Envelope { ciphertext, objects }
    }

    pub fn decrypt_envelope<T: DeserializeOwned>(
        &self,
        purpose: Purpose,
        associated: &[u8],
        envelope: &Envelope,
    ) -> Result<T> {
        match &decrypt_message(&self.keys, purpose, associated, &envelope.ciphertext)?[..] {
            [FORMAT_VERSION, value @ ..] => Ok(codec::decode(value)?),
            &[version, ..] => Err(Error::UnsupportedFormat { name: "envelope", version }),
            [] => Err(Error::Corrupt { reason: "an envelope is empty".into() }),
        }
    }

    /// Decrypts an envelope that holds a [`Payload`], and loads and decodes its value.
    pub async fn load_payload<T: DeserializeOwned + Send + 'static>(
        &self,
        purpose: Purpose,
        associated: &[u8],
        envelope: &Envelope,
        lane: Lane,
    ) -> Result<T> {
        let bytes = match self.decrypt_envelope(purpose, associated, envelope)? {
            Payload::Inline(bytes) => bytes,
            Payload::Stored(extents) => {
                self.read_extents_with(&extents, &Layouts::default(), lane).await?
            }
        };
        Ok(run_blocking(bytes.len(), move || codec::decode(&bytes)).await??)
    }
}
