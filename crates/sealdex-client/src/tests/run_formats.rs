//! Run descriptors of other releases.

use sealdex_protocol::catalog::{Run, SegmentLayout};
use sealdex_protocol::{RunId, Shard};
use sealdex_scheme::keys::Purpose;

use super::*;
use crate::cluster::Extents;
use crate::snapshot::{PurgePoint, RunDescriptor, RunFormat, encode_run_identity};

fn decrypt_descriptor(client: &Client, format: impl serde::Serialize) -> Result<RunDescriptor> {
    let (id, shard, cluster) = (RunId::generate(), Shard::ROOT, &client.0.cluster);
    let fields = (1_u32, 2_u64, Extents::default(), false, PurgePoint::default(), format);
    let identity = encode_run_identity(id, shard, 1);
    let descriptor =
        cluster.servers.encrypt_envelope(Purpose::RunDescriptor, &identity, &fields, []);
    let run = Run { id, shard, version: 1, descriptor, segment: SegmentLayout::ABSENT };
    RunDescriptor::decrypt(cluster, &run)
}

#[tokio::test]
async fn unknown_run_format_is_refused_by_name() {
    let (_servers, client) = start_cluster(1).await;
    assert!(decrypt_descriptor(&client, ()).unwrap().format == RunFormat::Segment5);
    let error = decrypt_descriptor(&client, (35_u32, [7_u64; 4])).err().unwrap();
    assert_eq!(
        error.to_string(),
        "the run has format version 40, which needs a newer release of Sealdex"
    );
}
