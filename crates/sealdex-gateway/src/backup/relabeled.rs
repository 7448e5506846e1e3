//! The documents of which a later backup has only the labels, until a restore reads the base with the rest.

use std::collections::HashMap;

use sealdex_client::{MemoryAccount, MemoryReservation};

use crate::backup::format::VersionHash;
use crate::error::ApiError;
use crate::reservation::resize_reservation;

/// Of a hash table that is half full.
const BYTES_PER_DOCUMENT: usize = 2 * size_of::<(VersionHash, Box<[u8]>)>();

pub(crate) struct RelabeledDocuments {
    /// The encoded labels of each [body](crate::backup::format::Entry::Body).
    labels: HashMap<VersionHash, Box<[u8]>>,
    byte_count: usize,
    reservation: MemoryReservation,
}

impl RelabeledDocuments {
    pub fn new(account: &MemoryAccount) -> Result<Self, ApiError> {
        Ok(Self { labels: HashMap::new(), byte_count: 0, reservation: account.try_reserve(0)? })
    }

    pub async fn add_labels(
        &mut self,
        body: VersionHash,
        keywords: &[String],
    ) -> Result<(), ApiError> {
        let encoded = postcard::to_stdvec(keywords).expect("labels serialize");
        self.byte_count += BYTES_PER_DOCUMENT + encoded.len();
        if self.byte_count > self.reservation.get_bytes() {
            resize_reservation(&mut self.reservation, self.byte_count + self.byte_count / 8)
                .await?;
        }
        self.labels.insert(body, encoded.into());
        Ok(())
    }

    pub fn remove_labels(&mut self, body: VersionHash) -> Option<Vec<String>> {
        Some(
            postcard::from_bytes(&self.labels.remove(&body)?)
                .expect("the labels were encoded here"),
        )
    }

    pub fn count_documents(&self) -> usize {
        self.labels.len()
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reservation.get_bytes()
    }
}
