//! The bearer token of a person who has signed in. Names and groups stay in the directory, so its
//! size is constant.

use std::time::SystemTime;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

const PREFIX: &str = "sdt_";

#[derive(Serialize, Deserialize)]
pub(crate) struct TokenClaims {
    pub person_id: String,
    /// The person's `token_generation` at the sign-in.
    pub generation: u64,
    /// Shared by the tokens that one browser gets for this person until it signs out.
    pub session_id: u64,
    pub expiry: SystemTime,
}

impl TokenClaims {
    pub fn encode_token(&self, token_key: &[u8; 32]) -> String {
        let mut bytes = postcard::to_stdvec(self).expect("claims serialize");
        bytes.extend(compute_tag(token_key, &bytes).as_bytes());
        format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }

    pub fn decode_token(token: &[u8], token_key: &[u8; 32]) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(token.strip_prefix(PREFIX.as_bytes())?).ok()?;
        let (claims, tag) = bytes.split_last_chunk::<32>()?;
        // `blake3::Hash` compares in constant time.
        (compute_tag(token_key, claims) == *tag).then(|| postcard::from_bytes(claims).ok())?
    }
}

/// Format 1 used `token_key` itself, so none of its tokens verifies.
fn compute_tag(token_key: &[u8; 32], claims: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&blake3::derive_key("sealdex sign-in token 2", token_key), claims)
}
