//! Randomly edited replies to a sync, each with a consistent chain that all servers confirm.

use rand::prelude::*;
use sealdex_protocol::ClusterId;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::SessionId;
use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::chain::LogState;
use sealdex_protocol::command::{Publication, Update};
use sealdex_protocol::message::Witness;
use sealdex_protocol::version::Version;
use sealdex_replica::Keyring;
use sealdex_replica::test_hooks::LogKey;
use sealdex_replica::test_hooks::VerifiedSync;

use super::*;

const CHECKPOINT_INDEX: usize = 9;

/// Returns the state at each index of a log, and its proposals.
fn create_log(key: &LogKey) -> (Vec<LogState>, Vec<HashedProposal>) {
    let mut states = vec![LogState::from(ClusterState::new(&[ServerAddress::default()]))];
    let mut proposals = Vec::new();
    for step in (4..5).chain(0..4).chain(0..5).chain(0..4) {
        let mut state = states.last().unwrap().clone();
        let value = Envelope { ciphertext: vec![state.index as u8; 8].into(), objects: Vec::new() };
        let command = match step {
            0 => Command::OpenSession(Task::Seal),
            1 => Command::Update(Update {
                records: value,
                record_bytes: 8,
                uploads: Vec::new(),
                read_index: None,
            }),
            2 => Command::PutSetting {
                name: "keys".into(),
                expected_version: state.get_setting_version("keys"),
                value,
            },
            3 => Command::Publish(Publication {
                session: SessionId(state.index - 2),
                version: state.catalog.version + 1,
                runs: Vec::new(),
                deletions: value,
                is_cumulative: false,
                uploads: Vec::new(),
            }),
            _ => Command::clone(&key.create_checkpoint(&state).command),
        };
        let request_id = sealdex_protocol::ids::RequestId([state.index as u8; 16]);
        let proposal = key.authenticate_proposal(
            &Proposal::with_request_id(command, 0, request_id, 0).into(),
            state.get_head(),
        );
        state.append_proposal(&proposal).unwrap();
        states.push(state);
        proposals.push(proposal);
    }
    (states, proposals)
}

/// Encodes what determines the results of reads.
fn encode_contents(state: &ClusterState) -> Vec<u8> {
    let updates = Vec::from_iter(state.tail.iter().map(|entry| &entry.records));
    codec::encode(&(updates, &state.catalog, &state.settings))
}

fn forge_reply(
    honest: &SyncReply,
    history: &[HashedProposal],
    random: &mut StdRng,
) -> Option<SyncReply> {
    let mut reply = honest.clone();
    if random.random() {
        let mut bytes = codec::encode(&reply.changes);
        *bytes.choose_mut(random)? ^= 1 << random.random_range(0..8);
        reply.changes = codec::decode(&bytes).ok()?;
        edit_proposals(&mut reply, |_| ());
    } else {
        edit_proposals(&mut reply, |proposals| {
            let [first, second] = [(); 2].map(|()| random.random_range(0..proposals.len()));
            let other = history.choose(random).unwrap().get_proposal().clone();
            match random.random_range(0..5) {
                0 => _ = proposals.remove(first),
                1 => proposals.swap(first, second),
                2 => proposals.insert(first + 1, other),
                3 => proposals[first].command = other.command,
                _ => {
                    let origin =
                        *[Origin::Format5, Origin::Unauthenticated].choose(random).unwrap();
                    let request_id = sealdex_protocol::ids::RequestId(random.random());
                    let version =
                        if origin == Origin::Format5 { Version::V9 } else { other.version };
                    proposals.insert(first, Proposal { origin, request_id, version, ..other });
                }
            }
        });
    }
    (codec::encode(&reply) != codec::encode(honest)).then_some(reply)
}

#[test]
fn million_forged_replies_leave_the_contents_of_a_prefix_of_the_log() {
    let reply_count = 1_000_000;
    let keys = Keyring::new(&MasterKey::from_bytes([1; 32]), ClusterId([1; 16]), 1);
    let key = keys.installed[0].log_key.clone();
    let (states, history) = create_log(&key);
    let expected =
        Vec::from_iter(states[CHECKPOINT_INDEX..].iter().map(|state| encode_contents(state)));
    let base = &states[CHECKPOINT_INDEX];
    let proposals = history[CHECKPOINT_INDEX..].to_vec();
    let leader = Witness { head: states.last().unwrap().get_head(), ..Witness::default() };
    let honest = [
        (
            Some(base.index),
            Changes::Commands { previous: base.get_head().digest, proposals: proposals.clone() },
        ),
        (None, Changes::State(Box::new(CheckpointedLog { base: base.clone(), proposals }))),
    ]
    .map(|(after_index, changes)| {
        (after_index, SyncReply { leader, voter_sets: Arc::default(), changes })
    });
    let mut random = StdRng::seed_from_u64(1);
    let replies = honest.iter().cycle().filter_map(|(after_index, honest)| {
        Some((*after_index, forge_reply(honest, &history, &mut random)?))
    });
    let mut changed_count = 0;
    for (after_index, reply) in replies.take(reply_count) {
        let Ok(mut sync) = VerifiedSync::verify_reply(&keys, 0, after_index, reply.clone()) else {
            continue;
        };
        let mut state =
            sync.take_base(&LogState::default()).map_or_else(|| base.clone(), |state| *state);
        if sync.is_on_chain(&state) {
            _ = sync.apply_commands(&mut state);
        }
        assert!(expected.contains(&encode_contents(&state)), "{reply:?}");
        changed_count += usize::from(state.index > base.index);
    }
    assert!(changed_count > reply_count / 4, "only {changed_count} replies had a valid prefix");
}

#[test]
fn second_adoption_shares_no_command_with_the_true_chain() {
    let keys = Keyring::new(&MasterKey::from_bytes([1; 32]), ClusterId([1; 16]), 1);
    let key = keys.installed[0].log_key.clone();
    let (mut states, history) = create_log(&key);
    // It has the same head as the true first state.
    let mut cluster = ClusterState::clone(&states[0]);
    cluster.tail_bytes = 1;
    let mut base = LogState::from(cluster);
    let second = key.create_checkpoint(&base);

    let proposals = history.iter().chain([&second]).cloned().collect();
    let changes = Changes::State(Box::new(CheckpointedLog { base: base.clone(), proposals }));
    let mut reply = SyncReply { leader: Witness::default(), voter_sets: Arc::default(), changes };
    edit_proposals(&mut reply, |_| ());
    assert!(VerifiedSync::verify_reply(&keys, 0, None, reply).is_err());

    let early =
        key.authenticate_proposal(&history[1].get_proposal().clone().into(), base.get_head());
    base.append_proposal(&second).unwrap();
    assert!(base.append_proposal(&early).is_err());

    let Command::Checkpoint(mut checkpoint) = *second.command else {
        panic!("expected a checkpoint")
    };
    checkpoint.index = 3;
    let proposal = Proposal::new(Command::Checkpoint(checkpoint), 0);
    let proposal = key.authenticate_proposal(&proposal.into(), states[3].get_head());
    assert!(states[3].append_proposal(&proposal).is_err());
}
