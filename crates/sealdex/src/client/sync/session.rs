//! What every stage of one `sealdex add` shares.

use super::options::AddOptions;
use super::registry::Registry;
use super::report::Report;
use super::rules::Rules;
use crate::client::GatewayClient;

pub(super) struct Session<'a> {
    pub gateway: &'a GatewayClient,
    pub options: &'a AddOptions,
    pub registry: Registry<'a>,
    pub rules: Rules<'a>,
    pub report: Report,
    /// The number of concurrent uploads.
    pub concurrency: usize,
}
