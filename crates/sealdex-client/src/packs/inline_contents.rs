//! Moves the large contents of records out of them.

use bytes::Bytes;
use sealdex_protocol::pack::Address;

use super::encoding::EncodedContent;
use crate::record::{ContentLocation, Record};

/// For each of some records, the body and the text that are too large to stay inline.
pub(crate) struct InlineContents(Vec<[Option<EncodedContent>; 2]>);

impl InlineContents {
    /// Takes about as long as compressing the contents.
    pub fn encode(records: &[Record]) -> Self {
        let encode_contents = |record: &Record| {
            let contents = record.get_contents();
            [Some(contents.body), contents.text]
                .map(|location| Some(EncodedContent::encode(location?.get_oversized_bytes()?)))
        };
        Self(records.iter().map(encode_contents).collect())
    }

    /// Iterates over the bytes to store.
    pub fn iter_frames(&self) -> impl Iterator<Item = &Bytes> {
        self.0.iter().flatten().flatten().flat_map(|content| &content.frames)
    }

    /// Makes the encoded `records` refer to the frames, which are stored from `address` on.
    pub fn set_locations<'a>(
        &self,
        records: impl IntoIterator<Item = &'a mut Record>,
        mut address: Address,
    ) {
        for (record, encoded) in records.into_iter().zip(&self.0) {
            let [body, text] = encoded.each_ref().map(|content| {
                let content = content.as_ref()?.locate_at(address);
                address = content.get_addresses().end;
                Some(ContentLocation::Packed(content))
            });
            if body.is_some() || text.is_some() {
                let mut contents = record.get_contents();
                (contents.body, contents.text) =
                    (body.unwrap_or(contents.body), text.or(contents.text));
                record.set_contents(&contents);
            }
        }
    }
}
