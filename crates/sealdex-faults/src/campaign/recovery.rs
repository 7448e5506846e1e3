//! The long scenarios, in which the cluster recovers from old or lost disks.

use anyhow::Result;

use super::Campaign;
use super::lost_writes::HeadAccess;
use super::scenario_name::Scenario;

/// A campaign runs these groups alternately.
const SCENARIO_GROUPS: [&[Scenario]; 2] = [
    &[
        Scenario::LostLastWrite,
        Scenario::ReceivedHead,
        Scenario::LaggingGateway,
        Scenario::UnreadableHead,
        Scenario::UnwritableHead,
        Scenario::DestroyedHolders,
    ],
    &[Scenario::AcceptedLoss, Scenario::OldFounder, Scenario::MissedGrowth],
];

impl Campaign<'_> {
    pub(super) async fn run_scenario_group(&mut self, group_count: usize) -> Result<()> {
        self.run_scenarios(SCENARIO_GROUPS[group_count % SCENARIO_GROUPS.len()]).await
    }

    /// Skips the scenarios that need more processes. The cluster has at least its first size afterwards.
    pub(super) async fn run_scenarios(&mut self, scenarios: &[Scenario]) -> Result<()> {
        for scenario in scenarios {
            match scenario {
                Scenario::OldFounder => self.restore_disk_from_before_growth().await?,
                Scenario::MissedGrowth => self.restart_majority_that_missed_growth().await?,
                Scenario::UnreadableHead => {
                    self.roll_back_with_head_error(HeadAccess::Read).await?
                }
                Scenario::UnwritableHead => {
                    self.roll_back_with_head_error(HeadAccess::Write).await?
                }
                _ if self.cluster.members.len() < 3 => continue,
                Scenario::LostLastWrite => self.lose_last_write().await?,
                Scenario::DestroyedHolders => self.destroy_holders().await?,
                _ if self.cluster.gateways.len() < 2 => continue,
                Scenario::RollingUpgrade => self.run_rolling_upgrade().await?,
                Scenario::ReceivedHead => self.roll_back_received_heads().await?,
                Scenario::LaggingGateway => self.roll_back_beside_lagging_gateway().await?,
                Scenario::AcceptedLoss => self.accept_loss_of_minority().await?,
            }
            self.cluster.wait_until_healthy().await?;
        }
        // Later updates would overwrite the documents that show a loss.
        self.workload.read_all_documents().await?;
        self.resize_cluster(self.founder_count.max(self.cluster.members.len())).await
    }
}
