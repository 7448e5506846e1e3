//! Runs two overlapping operations, and checks their replies and their result.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use sealdex_api::ContainerState;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::matter::Matter;
use super::model::{CONTAINER_COUNT, Caller, Label, Members, Model, View};
use super::operation::{Completion, Operation, Reply, complete_operation};
use super::operations::{DeleteContainer, LabelContainer, ReleaseHold, choose_operations};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// About the time in which the faulty gateway applies all batches of a change.
const MAX_OFFSET: Duration = Duration::from_millis(150);

/// How often each fault, and each kind of operation with each reply, has occurred.
pub type EventCounts = BTreeMap<String, u64>;

/// What was known when the second operation began, and when it ended.
struct Overlap {
    completion: Completion,
    is_first_visible: bool,
    is_first_complete: bool,
    /// The members that the hold of the second operation covered after its acknowledgment.
    held_members: Members,
}

/// Returns the state of `matter` after one step from `model`.
pub(super) async fn run_step(
    matter: &Matter,
    model: &Model,
    generator: &mut SmallRng,
    counts: &Mutex<EventCounts>,
) -> Result<Model> {
    let [mut first, mut second] = choose_operations(model, generator);
    first.prepare_request(matter).await?;
    second.prepare_request(matter).await?;
    let waits_for_effect =
        first.needs_ordered_start() || second.needs_ordered_start() || generator.random_bool(0.8);
    let (offset, first_end) = (MAX_OFFSET.mul_f64(generator.random()), CancellationToken::new());
    let run_first = async {
        let _guard = first_end.drop_guard_ref();
        complete_operation(&*first, matter, &matter.faulty_gateway).await
    };
    let run_second = async {
        let mut is_first_visible = false;
        while waits_for_effect && !is_first_visible && !first_end.is_cancelled() {
            sleep(POLL_INTERVAL).await;
            is_first_visible = matter.read_view().await? != model.build_view();
        }
        first_end.run_until_cancelled(sleep(offset)).await;
        let is_first_complete = first_end.is_cancelled();
        let completion = complete_operation(&*second, matter, &matter.healthy_gateway).await?;
        let mut held_members = Members::new();
        if let Some(hold) = second.get_hold().filter(|_| completion.reply == Reply::Applied) {
            held_members = matter.search_members(Caller::Admin).await?;
            held_members
                .retain(|&(_, message), labels| hold.covers_document(Some(message), labels));
        }
        anyhow::Ok(Overlap { completion, is_first_visible, is_first_complete, held_members })
    };
    let (completion, overlap) = tokio::try_join!(run_first, run_second)?;
    let is_concurrent = !overlap.is_first_complete;
    for (operation, reply) in [(&first, &completion.reply), (&second, &overlap.completion.reply)] {
        let [operation, reply] = [format!("{operation:?}"), format!("{reply:?}")]
            .map(|text| String::from_iter(text.chars().take_while(char::is_ascii_alphabetic)));
        *counts.lock().entry(format!("{operation}: {reply}")).or_default() += 1;
    }
    *counts.lock().entry("steps that overlapped".into()).or_default() += u64::from(is_concurrent);
    let description = format!(
        "in {model:?}\n{first:?} got {:?} {} (is_retry = {})\n{second:?} got {:?} {} \
         (is_first_visible = {}, is_concurrent = {is_concurrent})",
        completion.reply,
        completion.message,
        completion.is_retry,
        overlap.completion.reply,
        overlap.completion.message,
        overlap.is_first_visible,
    );
    check_step(matter, model, (&*first, completion), (&*second, overlap)).await.context(description)
}

async fn check_step(
    matter: &Matter,
    model: &Model,
    (first, completion): (&dyn Operation, Completion),
    (second, overlap): (&dyn Operation, Overlap),
) -> Result<Model> {
    let mut view = matter.read_view().await?;
    for key @ (_, message) in overlap.held_members.keys() {
        let is_held = view.members.get(key).zip(second.get_hold());
        let is_held =
            is_held.is_some_and(|(labels, hold)| hold.covers_document(Some(*message), labels));
        ensure!(is_held, "the member {key:?} has left an acknowledged hold: {view:?}");
    }
    let first_reply = completion.reply;
    if first_reply == Reply::Incomplete && second.get_hold().is_some() {
        // The repeat of an upload derives no change from labels that the container already has.
        let untagged = view.containers.iter().filter(|&(index, labels)| {
            let had_tag =
                model.containers.get(index).is_some_and(|old| old.labels.contains(&Label::Tag));
            had_tag && !labels.contains(&Label::Tag)
        });
        let removals = Vec::from_iter(untagged.map(|(&index, _)| LabelContainer {
            caller: Caller::Admin,
            index,
            label: Label::Tag,
            is_added: false,
        }));
        let removals = removals.iter().map(|removal| removal as &dyn Operation);
        for operation in [&ReleaseHold, first].into_iter().chain(removals) {
            let Completion { reply, message, .. } =
                complete_operation(operation, matter, &matter.healthy_gateway).await?;
            ensure!(reply == Reply::Applied, "{operation:?} cannot finish the change: {message}");
        }
        view = matter.read_view().await?;
        let result = apply_in_order(model, &[(first, &Reply::Applied)], &view);
        return check_access(
            matter,
            result.with_context(|| format!("the repeat has left {view:?}"))?,
            false,
        )
        .await;
    }
    let (first, second_reply) = ((first, &first_reply), &overlap.completion.reply);
    // Members change one at a time, so a read or a refusal may precede a change that has begun.
    let may_swap = !overlap.is_first_complete
        && (!overlap.is_first_visible || *second_reply != Reply::Applied);
    let orders = [[first, (second, second_reply)], [(second, second_reply), first]];
    let mut results = Vec::new();
    for order in &orders[..1 + usize::from(may_swap)] {
        if let Some(result) = apply_in_order(model, order, &view) {
            let has_hold_change = !overlap.is_first_complete && model.hold != result.hold;
            results.push(check_access(matter, result, has_hold_change).await);
        }
    }
    results.sort_by_key(Result::is_err);
    let mut results = results.into_iter();
    let result = results
        .next()
        .with_context(|| format!("no serial order gives those replies and {view:?}"))??;
    match results.flatten().all(|other| other == result) {
        true => Ok(result),
        false => clear_matter(matter, result).await,
    }
}

/// No read shows which messages stay deleted, so this ends a state that depends on the order.
async fn clear_matter(matter: &Matter, model: Model) -> Result<Model> {
    let mut operations =
        Vec::<Box<dyn Operation>>::from_iter(model.hold.map(|_| Box::new(ReleaseHold) as _));
    let build_deletion = |index| Box::new(DeleteContainer { caller: Caller::Admin, index }) as _;
    operations.extend(model.containers.into_keys().map(build_deletion));
    for operation in operations {
        let Completion { reply, message, .. } =
            complete_operation(&*operation, matter, &matter.healthy_gateway).await?;
        ensure!(reply == Reply::Applied, "{operation:?} got {message}");
    }
    Ok(Model::default())
}

/// Returns the state after `operations`, if it has `view` and they get their replies.
fn apply_in_order(
    model: &Model,
    operations: &[(&dyn Operation, &Reply)],
    view: &View,
) -> Option<Model> {
    let mut model = model.clone();
    for &(operation, reply) in operations {
        let mut next = model.clone();
        let expected = operation.apply_to_model(&mut next);
        if *reply != Reply::Refused && *reply == expected {
            model = next;
        } else if *reply != Reply::Refused
            || *reply != expected && !operation.may_be_refused(&model)
        {
            return None;
        }
    }
    (model.build_view() == *view).then_some(model)
}

/// Checks what each caller gets of the idle matter. Whether bytes with a deleted member are kept
/// depends on the instant of a concurrent hold, so after one the result takes that from the cluster.
async fn check_access(matter: &Matter, mut model: Model, has_hold_change: bool) -> Result<Model> {
    let members = matter.search_members(Caller::User).await?;
    ensure!(members == model.list_members(Caller::User), "the walled user finds {members:?}");
    for index in 0..CONTAINER_COUNT {
        let Some(container) = model.containers.get_mut(&index) else { continue };
        let state = matter.get_container(index).await?.and_then(|stored| stored.container);
        let has_bytes = state == Some(ContainerState::Complete);
        if has_hold_change && !container.file.is_disjoint(&container.deleted) {
            container.has_bytes = has_bytes;
        }
        ensure!(has_bytes == container.has_bytes, "container {index} has the state {state:?}");
        for caller in [Caller::Admin, Caller::User] {
            let download = matter.download_container(caller, index).await?;
            ensure!(
                download.as_ref() == container.get_download(caller),
                "{caller:?} downloads {download:?} from container {index}"
            );
        }
    }
    Ok(model)
}
