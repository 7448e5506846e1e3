//! The hash chain over the accepted commands, and the state that protects it against replays.
//!
//! Gateways compute and check the authenticators.
//!
//! # Integrity of the log
//!
//! Suppose that a gateway puts a document at index 41 and deletes it at 42. A leader that drops the
//! deletion changes the digest at 42, so every command written afterwards is invalid. One that
//! repeats the put repeats its request ID. One that ends the log at 41 contradicts the other
//! servers, and the head that the writer has stored and sent to the other gateways.
//!
//! | A gateway accepts | Only if |
//! |---|---|
//! | A gateway's command | Its tag is valid, the head that its author had seen is among the last 65,536 of the gateway's own chain, its request ID is new, and the state machine accepts it. The tag covers all of those. |
//! | A server's command | It changes only placement, liveness, sessions, or the progress of a membership change that an operator began. |
//! | A whole state | Its hash is in a *checkpoint*, which is a gateway's command. The hash covers the runs, every deletion delta, the tail, the settings, the members, and the recent digests and request IDs. |
//! | A new head | A majority of the verified members has applied it, each identified by its certificate, and it extends the gateway's own head and those of the other gateways. |
//! | A commit | It finds the command in its own chain. Only then does it acknowledge. |
//!
//! **Claim.** Whatever all servers do, a gateway's documents and settings are the result of a
//! sequence of commands that gateways created, each applied at most once and after everything that
//! its author had seen. A violation needs a forged 256-bit tag or a BLAKE3 collision.
//!
//! **Argument.** Use induction over the moments at which any gateway changes its state. Equal
//! digests imply equal sequences of commands, and so equal states. A command is applied only in a
//! chain that contains its author's head, so a seal or a merge meets the state from which it was
//! computed, and the state machine rejects it if another publication came between. A copy of a
//! command is valid for at most 65,536 indexes, and request IDs are remembered for 262,144, so no
//! copy applies twice. Servers' commands change no document and no setting. A whole state equals
//! one that a gateway had earlier, for which the claim holds.
//!
//! **Freshness** cannot be proved by a tag, so it needs a witness:
//!
//! | A read includes an acknowledged update if | Even if |
//! |---|---|
//! | it goes through the gateway that acknowledged it, and that gateway is running or has kept its head file | all servers lie |
//! | the writer reached the reading gateway before it acknowledged, for which it waits up to 50 ms unless their last exchange was slower, or the two have exchanged heads since | all servers lie |
//! | its majority includes an honest server that has applied the update | the leader lies |
//!
//! A gateway that has missed over 65,536 commands checks that a whole state includes its own last
//! command, unless 1,024 other clients have written since, but no longer that it includes all that
//! it has read. Servers can create such a gap with their own commands, but need a checkpoint of
//! that branch from a client that is cut off.
//!
//! **Adoption.** A new cluster, or one upgraded from 0.1.0, has no checkpoint. The first gateway
//! commits one for the state that the leader shows it, and each honest server compares that with
//! its own. A gateway refuses a second adoption if it has a head, if any server reports a
//! checkpoint, or if the state has any ciphertext that was written after the adoption, which its
//! version byte shows. So all servers together can show a gateway without a head file only an empty
//! cluster or data from before the upgrade. Adopting that starts a separate chain: it accepts no
//! command of the true one, and its checkpoints are refused by every gateway that has a head. The
//! claim above holds for each chain, from its adopted state.
//!
//! **Files.** A server deletes a file only on a gateway's order. An object's old fragments stay
//! until a gateway has verified its new ones. So every object keeps a layout with `k + f` holders
//! that a gateway wrote or checked, and the fragments of any `k` honest holders determine it.
//! Finding those can take long. Every 2 s, gateways deposit their encrypted heads with each server,
//! outside its log, and each start of a gateway has its own deposit. A gateway orders deletions on
//! a server only if its own chain includes all heads there. So a rolled-back log deletes no older
//! file from an honest server, even through a gateway that has lost its disk. A Rust client orders
//! deletions only in a purge, or if the state that it is shown lists no gateway, as the start of
//! every log does.

mod authors;
mod deduplication;
mod head;
mod link;
mod log_state;

pub use deduplication::{AppliedRequest, DeduplicationWindow};
pub use head::{ChainHead, Digest};
pub use link::HashedProposal;
pub use log_state::{CheckpointedLog, LogState};
