//! Chooses the requests of one matter: a sequence of writes, and concurrent reads on every gateway.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::model::{Action, Caller, DOCUMENT_COUNT, Document, Lifecycle, Reply, State};
use super::recorder::Recorder;

const MIN_STEP_COUNT: u32 = 150;
const MAX_PAUSE: Duration = Duration::from_millis(60);
/// A hold makes every update of the cluster conditional, so each period with holds is followed by
/// one without, in which the other workloads test unconditional updates.
const HOLD_PERIOD_SECONDS: u64 = 10;

pub(super) fn is_hold_period(start_time: Instant) -> bool {
    (start_time.elapsed().as_secs() / HOLD_PERIOD_SECONDS).is_multiple_of(2)
}

pub(super) async fn run_matter(
    recorder: &Recorder<'_>,
    generator: &mut SmallRng,
    stop: &CancellationToken,
) -> Result<()> {
    let writer_exit = &CancellationToken::new();
    let readers =
        try_join_all((0..recorder.gateways.len()).map(|gateway| {
            run_reader(recorder, gateway, SmallRng::from_rng(generator), writer_exit)
        }));
    let writer = async {
        let _guard = writer_exit.drop_guard_ref();
        run_writer(recorder, generator, stop).await
    };
    tokio::try_join!(readers, writer).map(drop)
}

async fn run_reader(
    recorder: &Recorder<'_>,
    gateway: usize,
    mut generator: SmallRng,
    stop: &CancellationToken,
) -> Result<()> {
    let reads = list_reads();
    while !stop.is_cancelled() {
        recorder
            .send_read(*reads.choose(&mut generator).expect("there are reads"), gateway)
            .await?;
        sleep(MAX_PAUSE.mul_f64(generator.random())).await;
    }
    Ok(())
}

fn list_reads() -> Vec<Action> {
    let mut reads = vec![Action::ListHolds, Action::ListWalls, Action::UseKey];
    for caller in [Caller::Admin, Caller::User] {
        reads.extend((0..DOCUMENT_COUNT).map(|index| Action::Get { caller, index }));
        reads.extend([false, true].map(|needs_label| Action::Search { caller, needs_label }));
    }
    reads
}

async fn run_writer(
    recorder: &Recorder<'_>,
    generator: &mut SmallRng,
    stop: &CancellationToken,
) -> Result<()> {
    let mut state = State::default();
    let mut writes = vec![Action::Restore(None)];
    for step in 1.. {
        let requests =
            writes.iter().map(|&write| recorder.send_write(write, SmallRng::from_rng(generator)));
        let replies = try_join_all(requests).await?;
        for (&write, &reply) in writes.iter().zip(&replies) {
            if reply == Some(Reply::Applied) {
                state = state.apply_action(write).0;
            }
        }
        // Writes continue while an earlier attempt is running, so that it has something to undo.
        let is_complete = step >= MIN_STEP_COUNT && recorder.attempts.is_empty();
        if is_complete || replies.contains(&None) || stop.is_cancelled() {
            break;
        }
        sleep(MAX_PAUSE.mul_f64(generator.random())).await;
        writes = choose_writes(&state, step, is_hold_period(recorder.start_time), generator);
    }
    recorder.attempts.close();
    recorder.attempts.wait().await;
    for read in list_reads() {
        while !recorder.send_read(read, generator.random_range(0..recorder.gateways.len())).await? {
        }
    }
    for (exists, removal) in [
        (state.hold == Lifecycle::Active, Action::ReleaseHold),
        (state.has_wall, Action::RemoveWall),
    ] {
        if exists {
            recorder.send_write(removal, SmallRng::from_rng(generator)).await?;
        }
    }
    Ok(())
}

/// Returns one write, or a delete and the write that races to protect its document.
fn choose_writes(
    state: &State,
    version: u32,
    may_hold: bool,
    generator: &mut SmallRng,
) -> Vec<Action> {
    let has_hold = state.hold == Lifecycle::Active;
    if has_hold && !may_hold {
        return vec![Action::ReleaseHold];
    }
    let caller = if generator.random_bool(0.3) { Caller::User } else { Caller::Admin };
    let index = generator.random_range(0..DOCUMENT_COUNT);
    let has_label = generator.random();
    let document = Document { version, has_label };
    let delete = Action::Delete { caller, index };
    let delete_all = Action::DeleteByQuery { expected_count: state.count_documents() };
    match generator.random_range(0..100) {
        0..8 if has_hold => vec![Action::ReleaseHold],
        0..5 if may_hold => vec![delete, Action::PlaceHold],
        5..8 if may_hold => vec![delete_all, Action::PlaceHold],
        8..16 if state.has_wall => vec![Action::RemoveWall],
        8..16 => vec![Action::PutWall],
        16..20 if state.key == Lifecycle::Active => vec![Action::RevokeKey],
        // A hold would stop the restore after an unspecified part of it.
        20..22 if !has_hold => vec![Action::Restore(None)],
        22 => vec![Action::Import { index, document }],
        23..30 => vec![delete],
        30..35 => vec![delete, Action::Label { index, has_label: true }],
        35..45 => vec![Action::Label { index, has_label }],
        45..60 => vec![Action::LabelByQuery { has_label }],
        60..66 => vec![delete_all],
        _ => vec![Action::Put { caller, index, document }],
    }
}
