//! The field `analysis` of an exported line: a hash of the fields that it stands for, and then a
//! [`StoredAnalysis`], in base64. The hash lets an import notice that someone has edited the line.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use sealdex_client::{Body, BodyKind, StoredAnalysis, StoredDocument};
use sealdex_protocol::codec;
use sealdex_text::ExtractedText;
use sha2::{Digest, Sha256};

use crate::error::ApiError;

type InputHash = [u8; 32];

/// Returns the field for `document`, whose line has `extracted`. A document of which only the words
/// are known has none, so that an import reads its content.
pub(crate) fn encode_analysis(
    document: &StoredDocument,
    extracted: Option<&ExtractedText>,
) -> Option<String> {
    let input_hash = match &document.kind {
        BodyKind::File { name, .. } => hash_file_fields(name, &document.words, extracted?),
        BodyKind::Text | BodyKind::Empty => document.content_hash?,
    };
    let StoredAnalysis(analysis) = document.get_stored_analysis()?;
    Some(BASE64_STANDARD.encode([&input_hash[..], &analysis].concat()))
}

/// Returns `body` as indexed by the `field` of its line, or as edited if that stands for another.
pub(crate) fn apply_analysis(mut body: Body, field: &str) -> Result<Body, ApiError> {
    let bytes = BASE64_STANDARD.decode(field);
    let bytes = bytes.map_err(|error| ApiError::invalid_input(error).with_location("analysis"))?;
    let input_hash: InputHash = match &body {
        Body::Text(text) => Sha256::digest(text).into(),
        Body::File { name, words, extracted: Some(extracted), .. } => {
            hash_file_fields(name, words, extracted)
        }
        _ => return Ok(body),
    };
    let is_edited = !bytes.starts_with(&input_hash);
    let start = input_hash.len().min(bytes.len());
    let analysis = StoredAnalysis(Bytes::from(bytes).slice(start..));
    if is_edited {
        body.mark_as_edited(&analysis);
        return Ok(body);
    }
    let (kind, content, source) = match body {
        Body::Text(text) => (BodyKind::Text, Bytes::from(text).into(), None),
        Body::File { name, media_type, content, source, .. } => {
            (BodyKind::File { name, media_type }, content, source)
        }
        _ => unreachable!("other bodies have no hash"),
    };
    Ok(Body::Analyzed { kind, content, source, analysis })
}

fn hash_file_fields(name: &str, words: &[String], extracted: &ExtractedText) -> InputHash {
    Sha256::digest(codec::encode(&(name, words, extracted))).into()
}
