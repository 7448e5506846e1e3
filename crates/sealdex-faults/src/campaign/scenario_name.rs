//! The names of the long scenarios.

/// A schedule that starts and ends with a healthy cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// After a growth from 1 server to 3, the first returns with an old disk, and a gateway with an empty one
    OldFounder,
    /// A server that was down during a growth from 3 servers to 5 is needed for the majority
    MissedGrowth,
    /// Only servers that campaign late have the last acknowledged update
    LostLastWrite,
    /// Only a gateway that was cut off from the servers knows of the lost updates
    ReceivedHead,
    /// An old disk and a lagging minority reach only a gateway that has missed the lost updates
    LaggingGateway,
    /// A minority and a gateway stay down after a power loss, and an admin accepts that
    AcceptedLoss,
    /// Every server is rolled back, and a gateway cannot read its head file
    UnreadableHead,
    /// Every server is rolled back after a gateway's last writes of its head file have failed
    UnwritableHead,
    /// A minority is destroyed just after another one was cut off
    DestroyedHolders,
    /// Each process is replaced in turn, and no request may fail
    RollingUpgrade,
}
