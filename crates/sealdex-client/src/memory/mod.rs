//! A gateway's memory [`budget`], and how each [`request`] and the [`records`] that it reads are charged.

mod budget;
mod records;
mod request;
#[cfg(test)]
mod tests;

pub use budget::{MemoryAccount, MemoryBudget, MemoryReservation, MemoryShare};
pub(crate) use records::{LookupMemory, MEMORY_PER_RECORD_BYTE, RecordCharge};
