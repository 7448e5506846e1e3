//! Decrypts the updates of the tail, and reads those that are in objects.
//!
//! With many servers most texts are too large for the log, and a search waits for those that are not
//! cached. The concurrent updates of a gateway share an object, which is therefore read once.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use sealdex_protocol::state::TailEntry;
use sealdex_protocol::{ObjectId, codec};
use sealdex_scheme::keys::Purpose;
use sealdex_transport::Lane;

use super::LoggedUpdate;
use crate::Result;
use crate::cluster::{Cluster, Extent, Extents, Layouts, Payload, run_blocking};
use crate::record::Record;

/// At 50 ms each, these keep up with 2,500 objects a second.
const MAX_CONCURRENT_READS: usize = 128;

/// Returns the update of each of `entries` with its index. It reads none that `find_update` returns,
/// and uses `earlier` for objects that have left the catalog.
pub(crate) async fn load_updates(
    cluster: &Cluster,
    entries: &[Arc<TailEntry>],
    mut find_update: impl FnMut(&TailEntry) -> Option<LoggedUpdate>,
    earlier: &Layouts,
    lane: Lane,
) -> Result<Vec<(u64, LoggedUpdate)>> {
    let (mut updates, mut in_one_object) = (Vec::new(), Vec::new());
    for entry in entries {
        tokio::task::coop::consume_budget().await;
        if let Some(update) = find_update(entry) {
            updates.push((entry.index, update));
            continue;
        }
        let mut payload = cluster.servers.decrypt_envelope(Purpose::Update, &[], &entry.records)?;
        if let Payload::Stored(extents) = &payload
            && let Some(bytes) = cluster.update_cache.take_update(extents)
        {
            payload = Payload::Inline(bytes);
        }
        match payload {
            Payload::Stored(Extents(extents)) if extents.len() == 1 => {
                in_one_object.push((extents[0].object, (entry.index, extents[0].range.clone())));
            }
            payload => {
                let update = payload.load_value(&cluster.servers, earlier, lane).await?;
                updates.push((entry.index, check_formats(update)?));
            }
        }
    }
    let objects = in_one_object.into_iter().into_group_map();
    let reads = Vec::from_iter(
        objects.into_iter().map(|ranges| read_object_updates(cluster, ranges, earlier, lane)),
    );
    let mut reads = futures::stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS);
    while let Some(read) = reads.try_next().await? {
        updates.extend(read);
    }
    updates.sort_unstable_by_key(|(index, _)| *index);
    Ok(updates)
}

/// Reads the update with each log index from its range of `object`.
async fn read_object_updates(
    cluster: &Cluster,
    (object, ranges): (ObjectId, Vec<(u64, Range<u64>)>),
    earlier: &Layouts,
    lane: Lane,
) -> Result<Vec<(u64, LoggedUpdate)>> {
    let bounds = ranges.iter().flat_map(|(_, range)| [range.start, range.end]);
    let (start, end) = bounds.minmax().into_option().expect("a group is not empty");
    let extents = Extents(vec![Extent { object, range: start..end }]);
    let bytes = cluster.servers.read_extents_with(&extents, earlier, lane).await?;
    run_blocking(bytes.len(), move || {
        let decode_update = |(index, range): (u64, Range<u64>)| {
            let encoded = &bytes[(range.start - start) as usize..(range.end - start) as usize];
            Ok((index, check_formats(codec::decode(encoded)?)?))
        };
        ranges.into_iter().map(decode_update).collect()
    })
    .await?
}

fn check_formats(update: LoggedUpdate) -> Result<LoggedUpdate> {
    let mut records = update.operations.iter().flat_map(|operation| &operation.record);
    records.try_for_each(Record::check_format)?;
    Ok(update)
}
