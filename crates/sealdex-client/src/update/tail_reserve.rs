//! Divides the reserve of a full tail among users, whom the log does not know.

use foldhash::HashMap;
use parking_lot::Mutex;
use sealdex_protocol::limits::MAX_USER_RESERVE_BYTES;
use sealdex_protocol::state::ClusterState;

/// A user gets at most this fraction of the free reserve, so that other users always find room.
const FREE_BYTES_PER_USER_BYTE: u64 = 4;

#[derive(Default)]
pub(crate) struct TailReserve(Mutex<Charges>);

/// What this client has granted since the seal up to `sealed_index`.
#[derive(Default)]
struct Charges {
    sealed_index: u64,
    bytes_by_user: HashMap<String, u64>,
}

impl TailReserve {
    /// Charges `record_bytes` to the share of `user` until the next seal, and returns whether they fit.
    pub fn try_charge(&self, state: &ClusterState, user: &str, record_bytes: u64) -> bool {
        let mut charges = self.0.lock();
        if charges.sealed_index != state.catalog.sealed_index {
            *charges = Charges { sealed_index: state.catalog.sealed_index, ..Charges::default() };
        }
        let share_bytes =
            MAX_USER_RESERVE_BYTES.min(state.count_free_reserve_bytes() / FREE_BYTES_PER_USER_BYTE);
        let charged_bytes = charges.bytes_by_user.entry(user.to_owned()).or_default();
        let is_within_share = *charged_bytes + record_bytes <= share_bytes;
        if is_within_share {
            *charged_bytes += record_bytes;
        }
        is_within_share
    }
}
