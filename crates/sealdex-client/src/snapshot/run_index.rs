//! What a client holds to search one run.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::{FutureExt, StreamExt, TryStreamExt};
use sealdex_protocol::catalog::{Run, SegmentLayout};
use sealdex_scheme::facets::{FacetIndex, NameCipher, encode_facet_section, expand_facet_section};
use sealdex_scheme::keys::{Keys, LookupKeys};
use sealdex_scheme::ordinals::Ordinals;
use sealdex_scheme::ranking::{RankingIndex, encode_ranking_index};
use sealdex_scheme::resident::{KeywordList, ResidentIndex, encode_resident_index};
use sealdex_scheme::segment::{AttachmentSection, SchemeError, SegmentReader, TextIndex};
use sealdex_transport::transfer::IDLE_TIMEOUT;
use tokio::time::Instant;

use super::keystream::Keystream;
use super::table_store::TableStore;
use crate::cluster::{Cluster, POLL_INTERVAL, run_blocking};
use crate::record::Record;
use crate::{Error, Result};

/// The number of parts of one resident index that are read at once.
const MAX_CONCURRENT_PARTS: usize = 2;
const MAX_BACKOFF: Duration = Duration::from_secs(2);

pub(crate) struct RunIndex {
    pub resident: Arc<ResidentIndex>,
    /// `None` for a segment of format 8.
    facets: Option<FacetIndex>,
    /// Likewise.
    ranking: Option<RankingIndex>,
    pub source: IndexSource,
    /// The size of the first three in the [`TableStore`].
    pub stored_bytes: usize,
}

pub(crate) enum IndexSource {
    /// Servers have the lists that are not resident.
    Segment(Box<SegmentReader>, Box<TextIndex>),
    /// The run is too small for a segment. Every list is resident, and the client holds the records,
    /// so servers see no search of the run.
    Records(Vec<Record>),
}

impl RunIndex {
    /// Fails until a merge has rewritten a segment of format 8.
    pub fn get_facet_index(&self) -> Result<&FacetIndex> {
        self.facets.as_ref().ok_or_else(|| Error::Unavailable {
            reason: "facets, `field:*`, wide ranges and sorting by a field need the segments that \
                     are being rewritten after an upgrade; retry later, or search without them"
                .into(),
        })
    }

    /// Like [`Self::get_facet_index`].
    pub fn get_ranking_index(&self) -> Result<&RankingIndex> {
        self.ranking.as_ref().ok_or_else(|| Error::Unavailable {
            reason: "sorting by relevance needs the segments that are being rewritten after an \
                     upgrade; retry later, or search in another order"
                .into(),
        })
    }

    /// Indexes `records`, which are ordered by ordinal.
    pub fn from_records(keys: &LookupKeys, records: Vec<Record>) -> Self {
        let mut lists = HashMap::<&[u8], Ordinals>::default();
        for (ordinal, record) in (0..).zip(&records) {
            for keyword in record.get_header().iter_keywords() {
                lists.entry(keyword).or_default().push(ordinal);
            }
        }
        let lists = Vec::from_iter(lists.iter().map(|(&keyword, ordinals)| KeywordList {
            keyword,
            digest: keys.digest_keyword(keyword),
            ordinals,
        }));
        let bytes = encode_resident_index(records.len() as u32, lists.iter().copied(), usize::MAX);
        let ranking = encode_ranking_index(records.iter().map(Record::get_words_and_stream));
        let facets = encode_facet_section(records.len() as u32, |ordinal, visit| {
            records[ordinal as usize].visit_field_labels(visit);
        });
        Self {
            resident: Arc::new(ResidentIndex::open(&bytes.into())),
            facets: Some(FacetIndex::open(expand_facet_section(&facets).into(), None)),
            ranking: Some(RankingIndex::open(&ranking.into(), None, records.len() as u32)),
            source: IndexSource::Records(records),
            stored_bytes: 0,
        }
    }

    /// Reads the summary and all of the resident index, whatever is searched.
    pub(super) async fn from_segment(
        cluster: &Arc<Cluster>,
        store: &Arc<TableStore>,
        run: &Run,
        key_epoch: u32,
    ) -> Result<Self> {
        let segment = &run.segment;
        let keys = &cluster.keys.derive_run_keys(run.id, key_epoch)?;
        let request = SegmentReader::create_summary_request();
        let open_reader = |reply: &[u8]| SegmentReader::open(keys, segment.id.0, reply);
        let reader = cluster.servers.read_segment_part(segment, request.into(), open_reader);
        let reader = Box::new(reader.boxed().await?);
        let read_part = |index| {
            let (reader, request) = (&reader, reader.create_resident_request(index).into());
            let decrypt_part = move |reply: &[u8]| reader.decrypt_resident_part(keys, index, reply);
            read_later_part(cluster, segment, request, decrypt_part).boxed()
        };
        let read_parts = async {
            let reads = Vec::from_iter((0..reader.count_resident_parts()).map(read_part));
            let mut parts = futures::stream::iter(reads).buffered(MAX_CONCURRENT_PARTS);
            let mut bytes = Vec::with_capacity(reader.count_resident_bytes());
            while let Some(part) = parts.try_next().await? {
                bytes.extend(part);
            }
            Ok(bytes.into())
        };
        let bytes = store.read_table(cluster, segment.id.0, read_parts).await?;
        let (keys, store) = (Keys::clone(keys), store.clone());
        let byte_count = bytes.len();
        let open_index = move || {
            // Each section is copied, so that it stays in memory or goes to a file by itself.
            let resident = Bytes::from(reader.expand_resident_index(&keys, &bytes));
            let facets =
                reader.get_section(&bytes, AttachmentSection::Facets).map(expand_facet_section);
            let ranking = reader.get_section(&bytes, AttachmentSection::Ranking);
            let stored_bytes = resident.len()
                + facets.as_ref().map_or(0, Vec::len)
                + ranking.map_or(0, <[u8]>::len);
            let stored =
                store.store_table(resident, |bytes| Ok(ResidentIndex::get_data(bytes).to_vec()))?;
            let resident = Arc::new(match stored.file {
                Some(data) => ResidentIndex::open_with_data(&stored.plaintext, data),
                None => ResidentIndex::open(&stored.plaintext),
            });
            let text = Box::new(reader.open_text_index(&keys, &bytes));
            let facets = facets.map(|index| store_facet_index(&store, index)).transpose()?;
            let ranking = ranking.map(|section| open_ranking_index(&store, section, &resident));
            let ranking = ranking.transpose()?;
            Ok(Self {
                resident,
                facets,
                ranking,
                source: IndexSource::Segment(reader, text),
                stored_bytes,
            })
        };
        run_blocking(byte_count, open_index).await?
    }
}

/// Keeps the expanded `index` in memory, or else in a file with encrypted names.
fn store_facet_index(store: &TableStore, index: Vec<u8>) -> Result<FacetIndex> {
    let keystream = Keystream::generate();
    let cipher: NameCipher = Box::new(move |offset, bytes| keystream.apply_at(offset, bytes));
    let encrypt_names = |bytes: &Bytes| Ok(FacetIndex::encrypt_names(bytes, &cipher));
    let stored = store.store_table(index.into(), encrypt_names)?;
    Ok(match stored.file {
        Some(file) => FacetIndex::open(file, Some(cipher)),
        None => FacetIndex::open(stored.plaintext, None),
    })
}

fn open_ranking_index(
    store: &TableStore,
    section: &[u8],
    resident: &ResidentIndex,
) -> Result<RankingIndex> {
    let copy_data = |bytes: &Bytes| Ok(RankingIndex::get_data(bytes).to_vec());
    let stored = store.store_table(Bytes::copy_from_slice(section), copy_data)?;
    Ok(RankingIndex::open(&stored.plaintext, stored.file, resident.document_count()))
}

/// Reads a part of `segment` after others have been received. A failure would discard those, so it
/// is retried for [`IDLE_TIMEOUT`], unless the segment is lost or replaced.
async fn read_later_part<T>(
    cluster: &Cluster,
    segment: &SegmentLayout,
    request: Bytes,
    check_reply: impl Fn(&[u8]) -> Result<T, SchemeError>,
) -> Result<T> {
    let (mut segment, mut backoff) = (Cow::Borrowed(segment), POLL_INTERVAL);
    let mut deadline = None;
    loop {
        let read = cluster.servers.read_segment_part(&segment, request.clone(), &check_reply);
        let error = match read.await {
            Ok(part) => return Ok(part),
            Err(error) => error,
        };
        let deadline = *deadline.get_or_insert_with(|| Instant::now() + IDLE_TIMEOUT);
        let latest = cluster.read_state(|state| {
            state.catalog.find_segment(segment.id).map(|run| run.segment.clone())
        });
        match latest.filter(|latest| cluster.servers.has_usable_replica(latest)) {
            Some(latest) if Instant::now() < deadline => segment = Cow::Owned(latest),
            _ => return Err(error.into()),
        }
        tokio::time::sleep(backoff).await;
        backoff = MAX_BACKOFF.min(2 * backoff);
    }
}
