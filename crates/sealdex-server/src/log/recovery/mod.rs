//! Detection of a disk that has lost writes, and the evidence on which a restarted server resumes.

pub(super) mod decision;
pub(super) mod gateway_heads;
#[cfg(test)]
mod model_tests;
pub(super) mod reports;
pub(super) mod required_log;
pub(super) mod verification;
