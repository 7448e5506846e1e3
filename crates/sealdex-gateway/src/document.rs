//! Builds a document from the fields of a JSON body.

use sealdex_client::{Body, Document};

pub(crate) fn build_document(
    id: String,
    keywords: Option<Vec<String>>,
    text: Option<String>,
) -> Document {
    let body = text.map_or(Body::Empty, Body::Text);
    Document { id, keywords: keywords.unwrap_or_default(), body }
}
