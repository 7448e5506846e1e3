//! Memory reservations of long transfers, which wait for memory instead of failing at once.

use std::time::Duration;

use sealdex_client::{Error, MemoryReservation};
use tokio::time::{Instant, sleep};

use crate::limits::TRANSFER_MEMORY_TIMEOUT;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Resizes `reservation` to `bytes`. The timeout ends a cycle of transfers that wait for each other.
pub(crate) async fn resize_reservation(
    reservation: &mut MemoryReservation,
    bytes: usize,
) -> Result<(), Error> {
    let deadline = Instant::now() + TRANSFER_MEMORY_TIMEOUT;
    loop {
        match reservation.try_resize(bytes) {
            Err(Error::Overloaded { .. }) if Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}
