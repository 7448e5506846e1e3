//! The bearer token of a person who has signed in. Every gateway accepts it until it expires.

use std::time::SystemTime;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

const PREFIX: &str = "sdt_";

/// What the identity provider said of a person.
#[derive(Serialize, Deserialize)]
pub(crate) struct TokenClaims {
    pub person: String,
    pub groups: Vec<String>,
    pub expiry: SystemTime,
}

impl TokenClaims {
    pub fn encode_token(&self, token_key: &[u8; 32]) -> String {
        let mut bytes = postcard::to_stdvec(self).expect("claims serialize");
        bytes.extend(blake3::keyed_hash(token_key, &bytes).as_bytes());
        format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }

    pub(super) fn decode_token(token: &[u8], token_key: &[u8; 32]) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(token.strip_prefix(PREFIX.as_bytes())?).ok()?;
        let (claims, tag) = bytes.split_last_chunk::<32>()?;
        // `blake3::Hash` compares in constant time.
        (blake3::keyed_hash(token_key, claims) == *tag)
            .then(|| postcard::from_bytes(claims).ok())?
    }
}
