//! Memory reservations of long transfers, which wait for memory instead of failing at once.

use sealdex_client::{Error, MemoryReservation};

use crate::limits::TRANSFER_MEMORY_TIMEOUT;

/// Resizes `reservation` to `bytes`, within the timeout of transfers.
pub(crate) async fn resize_reservation(
    reservation: &mut MemoryReservation,
    bytes: usize,
) -> Result<(), Error> {
    reservation.resize_with_timeout(bytes, TRANSFER_MEMORY_TIMEOUT).await
}
