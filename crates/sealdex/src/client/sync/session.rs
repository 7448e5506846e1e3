//! What every stage of one `sealdex add` shares.

use super::options::AddOptions;
use super::registry::Registry;
use super::report::Report;
use super::rule_moves::RuleMoves;
use super::rules::Rules;
use crate::client::GatewayClient;

pub(super) struct Session<'a> {
    pub gateway: &'a GatewayClient,
    pub options: &'a AddOptions,
    pub registry: Registry<'a>,
    pub rules: Rules<'a>,
    pub rule_moves: RuleMoves,
    pub report: Report,
    /// Whether the current plans have stored members with protected labels, of which they knew nothing.
    pub has_new_members: bool,
    /// The number of concurrent uploads.
    pub concurrency: usize,
}
