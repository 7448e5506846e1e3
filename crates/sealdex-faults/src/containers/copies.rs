//! Imports and restores an earlier state of a matter. A restore concerns the whole cluster, so that
//! has only one matter.
//!
//! Each document of the input then has its labels from there, plus in a restore the walled one that it
//! had. All other documents are unchanged, but for the wall that a restore adds to their container.
//! That holds after a retry, after a canceled first run, while another change is half applied, and if
//! an import lacks some members. Nothing stays pending, and nobody downloads a deleted or a walled
//! message.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use reqwest::{Method, RequestBuilder};
use sealdex_api::ContainerState;
use serde_json::{Value, json};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::matter::Matter;
use super::model::{Caller, Label, Labels, Model, View};
use super::operation::{Operation, Reply, complete_operation};
use super::operations::{choose_first_operation, choose_second_operation};
use super::step::EventCounts;
use crate::gateway_client::{GatewayClient, send_request};
use crate::retry::retry_until_success;

const RESTORE_PATH: &str = "/v1/restore?trust_labels=true";
const PATHS: [&str; 4] = [RESTORE_PATH, RESTORE_PATH, "/v1/import", "/v1/import?atomic=true"];
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// About the time that a copy takes on the faulty gateway.
const MAX_CANCEL_DELAY: Duration = Duration::from_millis(400);

/// The restore of a backup, or the import of an export.
struct Copy {
    path: &'static str,
    input: Bytes,
    /// The state that `input` has.
    source: Model,
}

#[derive(Clone, Copy, Debug)]
enum Disturbance {
    /// The faulty gateway gets the copy.
    Faults,
    /// The job of a first run is canceled.
    Cancellation,
    /// The faulty gateway is applying another change.
    PendingChange,
}

impl std::fmt::Debug for Copy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} of {:?}", self.path, self.source)
    }
}

impl Copy {
    /// Removes the line of a random member from an export.
    fn omit_member(&mut self, matter: &Matter, generator: &mut SmallRng) -> Result<()> {
        let members = self.source.list_members(Caller::Admin).into_keys();
        let Some((index, message)) = members.choose(generator) else { return Ok(()) };
        self.source.containers.entry(index).or_default().members.remove(&message);
        let (id, mut input) = (matter.format_member_id(index, message), Vec::new());
        for line in self.input.split_inclusive(|&byte| byte == b'\n') {
            if serde_json::from_slice::<Value>(line)?["id"] != id {
                input.extend_from_slice(line);
            }
        }
        self.input = input.into();
        Ok(())
    }
}

impl Operation for Copy {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        let is_restore = self.path == RESTORE_PATH;
        for (&index, line) in &self.source.containers {
            let container = model.containers.entry(index).or_default();
            let old = container.clone();
            let keeps_bytes =
                is_restore && old.has_bytes && !line.has_bytes && old.file == line.file;
            if is_restore
                && line.labels.contains(&Label::Wall)
                && !old.labels.contains(&Label::Wall)
            {
                // A container that stays gets the label like any other change, before the lines.
                container.labels.insert(Label::Wall);
                let members = container.members.iter_mut();
                for (_, labels) in
                    members.filter(|(own, _)| keeps_bytes || !line.members.contains_key(own))
                {
                    labels.insert(Label::Wall);
                }
            }
            let container_labels = if keeps_bytes { &container.labels } else { &old.labels };
            for (&message, labels) in &line.members {
                let stored = container.members.get(&message).unwrap_or(container_labels);
                let kept = stored.get(&Label::Wall).filter(|_| is_restore);
                let labels = labels.iter().chain(kept).copied().collect();
                container.members.insert(message, labels);
            }
            container.deleted.extend(line.deleted.iter().filter(|_| is_restore));
            container.deleted.retain(|message| !container.members.contains_key(message));
            if keeps_bytes {
                continue;
            }
            let kept = old.labels.get(&Label::Wall).filter(|_| is_restore);
            container.labels = line.labels.iter().chain(kept).copied().collect();
            (container.file, container.has_bytes) = (line.file.clone(), line.has_bytes);
        }
        Reply::Applied
    }

    fn build_request(&self, _: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        Ok(gateway.build_request(Method::POST, self.path).body(self.input.clone()))
    }
}

/// Returns the state of `matter` after some changes, and the copy of a state between those.
pub(super) async fn run_copy_step(
    matter: &Matter,
    mut model: Model,
    generator: &mut SmallRng,
    counts: &Mutex<EventCounts>,
) -> Result<Model> {
    apply_changes(matter, &mut model, generator).await?;
    let path = *PATHS.choose(generator).expect("there are paths");
    let source_path = if path == RESTORE_PATH { "/v1/backup" } else { "/v1/export" };
    let read_input = || async { Ok(matter.healthy_gateway.get_bytes(source_path).await?) };
    let input = retry_until_success(source_path, read_input).await?;
    let mut copy = Copy { path, input, source: model.clone() };
    apply_changes(matter, &mut model, generator).await?;
    if path != RESTORE_PATH && generator.random() {
        copy.omit_member(matter, generator)?;
        *counts.lock().entry("partial import".into()).or_default() += 1;
    }

    let disturbances = [Disturbance::Faults, Disturbance::Cancellation, Disturbance::PendingChange];
    let disturbance = *disturbances.choose(generator).expect("there are disturbances");
    *counts.lock().entry(format!("{path}: {disturbance:?}")).or_default() += 1;
    let mut description = format!("{copy:?}\nin {model:?}\nwith {disturbance:?}");
    let earlier = model.clone();
    let completion = match disturbance {
        Disturbance::Faults => complete_operation(&copy, matter, &matter.faulty_gateway).await?,
        Disturbance::Cancellation => {
            run_canceled_copy(matter, &copy, MAX_CANCEL_DELAY.mul_f64(generator.random())).await?;
            complete_operation(&copy, matter, &matter.healthy_gateway).await?
        }
        Disturbance::PendingChange => {
            let mut change = choose_first_operation(&model, generator);
            change.prepare_request(matter).await?;
            description += &format!(" {change:?}");
            let (view, change_end) = (model.build_view(), CancellationToken::new());
            let run_change = async {
                let _guard = change_end.drop_guard_ref();
                complete_operation(&*change, matter, &matter.faulty_gateway).await
            };
            let run_copy = async {
                while !change_end.is_cancelled() && matter.read_view().await? == view {
                    sleep(POLL_INTERVAL).await;
                }
                complete_operation(&copy, matter, &matter.healthy_gateway).await
            };
            let (change_completion, completion) = tokio::try_join!(run_change, run_copy)?;
            description += &format!(" {:?} {}", change_completion.reply, change_completion.message);
            let mut next = model.clone();
            if change.apply_to_model(&mut next) == Reply::Applied {
                model = next;
            }
            completion
        }
    };
    ensure!(completion.reply == Reply::Applied, "{description}\ngot {}", completion.message);
    check_copy(matter, [&earlier, &model], &copy).await.context(description)
}

/// Applies a few operations one by one, so they also show that an earlier copy has left nothing pending.
async fn apply_changes(matter: &Matter, model: &mut Model, generator: &mut SmallRng) -> Result<()> {
    for _ in 0..generator.random_range(1..4) {
        let choose = [choose_first_operation, choose_second_operation].choose(generator).copied();
        let mut change = choose.expect("there are two tables")(model, generator);
        let mut next = model.clone();
        let expected = change.apply_to_model(&mut next);
        if expected != Reply::Applied || change.get_hold().is_some() {
            continue;
        }
        change.prepare_request(matter).await?;
        let completion = complete_operation(&*change, matter, &matter.healthy_gateway).await?;
        let view = matter.read_view().await?;
        ensure!(
            completion.reply == expected && view == next.build_view(),
            "in {model:?}\n{change:?} got {:?} {} and left {view:?}",
            completion.reply,
            completion.message
        );
        *model = next;
    }
    Ok(())
}

/// Sends `copy`, and cancels its job after `delay`. Returns once the job has ended.
async fn run_canceled_copy(matter: &Matter, copy: &Copy, delay: Duration) -> Result<()> {
    let gateway = &matter.healthy_gateway;
    let cancel_jobs = || async {
        let reply: Value = serde_json::from_slice(&gateway.get_bytes("/v1/jobs").await?)?;
        let jobs = reply["jobs"].as_array().context("the reply has no jobs")?.iter();
        for job in jobs.filter(|job| job["status"] == "running" || job["status"] == "interrupted") {
            gateway.post_json(&format!("/v1/jobs/{}/cancel", job["id"]), &json!({})).await?;
        }
        Ok(())
    };
    let cancel_later = async {
        sleep(delay).await;
        retry_until_success("a cancellation", cancel_jobs).await
    };
    let request = copy.build_request(matter, &matter.faulty_gateway)?;
    tokio::join!(send_request(request), cancel_later).1?;
    retry_until_success("a cancellation", cancel_jobs).await
}

/// Returns the state after `copy`, which was applied to `old`. A concurrent change led from `earlier` to that.
async fn check_copy(matter: &Matter, [earlier, old]: [&Model; 2], copy: &Copy) -> Result<Model> {
    let mut model = old.clone();
    copy.apply_to_model(&mut model);
    if copy.path == RESTORE_PATH {
        verify_walls_of_kept_members(matter, [old, &model], &copy.source).await?;
    }
    let view = matter.read_view().await?;
    adopt_container_labels(&mut model, old, &view);
    if copy.path == RESTORE_PATH {
        let views = [earlier, old, &copy.source].map(Model::build_view);
        adopt_walls_of_deleted_documents(&mut model, &views, &view);
    }
    ensure!(view == model.build_view(), "the copy has left {view:?}");
    let members = matter.search_members(Caller::User).await?;
    ensure!(members == model.list_members(Caller::User), "the walled user finds {members:?}");
    for (index, container) in model.containers.clone() {
        let state = matter.get_container(index).await?.and_then(|stored| stored.container);
        ensure!(state != Some(ContainerState::Expanding), "container {index} is not expanded");
        // An import of other bytes cannot tell whether they contain a member that the cluster has
        // deleted, and withholds them.
        let has_new_bytes = copy.source.containers.contains_key(&index)
            && old
                .containers
                .get(&index)
                .is_none_or(|old| !old.has_bytes || old.file != container.file);
        let is_withheld =
            copy.path != RESTORE_PATH && has_new_bytes && !container.deleted.is_empty();
        let is_complete = container.file.iter().all(|own| container.members.contains_key(own));
        let has_further_members = container.members.keys().any(|own| !container.file.contains(own));
        for caller in [Caller::Admin, Caller::User] {
            let download = matter.download_container(caller, index).await?;
            // See `journal/bugs/open/further-member-hides-partial-import.md` for an equal count.
            let has_other_count = container.members.len() != container.file.len();
            let is_refused =
                is_withheld || caller == Caller::User && !is_complete && has_other_count;
            ensure!(
                download.as_ref() == container.get_download(caller).filter(|_| !is_refused)
                    || download.is_none() && caller == Caller::User && has_further_members,
                "{caller:?} downloads {download:?} from container {index}"
            );
        }
        // The models of the other operations have neither state.
        if container.has_bytes && (is_withheld || !is_complete) {
            let (gateway, id) = (&matter.healthy_gateway, matter.format_container_id(index));
            let delete = || async {
                Ok(send_request(matter.build_document_request(gateway, Method::DELETE, &id))
                    .await?)
            };
            retry_until_success("a deletion", delete).await?;
            model.containers.remove(&index);
        }
    }
    Ok(model)
}

/// A member that the backup of `source` lacks gets its container's new wall as an unverified label. This
/// checks that the wall hides it, and then replaces that label with the plain one, as an admin would.
async fn verify_walls_of_kept_members(
    matter: &Matter,
    [old, new]: [&Model; 2],
    source: &Model,
) -> Result<()> {
    let [old, new, source] = [old, new, source].map(|model| model.list_members(Caller::Admin));
    let visible = matter.search_members(Caller::User).await?;
    let (gateway, wall) = (&matter.healthy_gateway, matter.format_label(Label::Wall));
    let change = json!({"add_keywords": [wall], "remove_keywords": [format!("unverified {wall}")]});
    for (member @ &(index, message), labels) in &new {
        let had_no_wall = old.get(member).is_some_and(|labels| !labels.contains(&Label::Wall));
        if had_no_wall && labels.contains(&Label::Wall) && !source.contains_key(member) {
            ensure!(!visible.contains_key(member), "the walled user finds the kept {member:?}");
            let id = matter.format_member_id(index, message);
            let send_change = || async {
                let request = matter.build_document_request(gateway, Method::PATCH, &id);
                Ok(send_request(request.json(&change)).await?)
            };
            retry_until_success("a label change", send_change).await?;
        }
    }
    Ok(())
}

/// Lets each member that has returned have further labels, if its stored container had them.
fn adopt_container_labels(model: &mut Model, old: &Model, view: &View) {
    for (&(index, message), actual) in &view.members {
        let stored = old.containers.get(&index);
        let expected =
            model.containers.get_mut(&index).and_then(|own| own.members.get_mut(&message));
        if let Some((stored, expected)) = stored.zip(expected)
            && !stored.members.contains_key(&message)
        {
            expected.extend(actual.intersection(&stored.labels));
        }
    }
}

/// Lets each `restored` document that a concurrent change has deleted keep the walled label that it had
/// before. That change led from `earlier` to `old`.
fn adopt_walls_of_deleted_documents(
    model: &mut Model,
    [earlier, old, restored]: &[View; 3],
    actual: &View,
) {
    let is_kept = |[earlier, old, restored, actual]: [Option<&Labels>; 4]| {
        let has_wall = |labels: &Labels| labels.contains(&Label::Wall);
        earlier.is_some_and(has_wall)
            && old.is_none()
            && restored.is_some()
            && actual.is_some_and(has_wall)
    };
    let views = [earlier, old, restored, actual];
    for (index, container) in &mut model.containers {
        if is_kept(views.map(|view| view.containers.get(index))) {
            container.labels.insert(Label::Wall);
        }
        for (&message, labels) in &mut container.members {
            if is_kept(views.map(|view| view.members.get(&(*index, message)))) {
                labels.insert(Label::Wall);
            }
        }
    }
}
