//! Uploads, label changes, deletions and moves of whole containers.

use anyhow::{Context, Result};
use futures::future::BoxFuture;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use reqwest::{Method, RequestBuilder};
use sealdex_api::EntryOperation;
use serde_json::json;

use super::arguments::{
    choose_caller, choose_container, choose_label, choose_stored_container, get_label_field,
};
use crate::containers::matter::Matter;
use crate::containers::model::{
    CONTAINER_COUNT, Caller, Container, ContainerIndex, Label, Labels, MESSAGE_COUNT, Messages,
    Model, set_label,
};
use crate::containers::operation::{Operation, Reply};
use crate::gateway_client::GatewayClient;

#[derive(Debug)]
struct Upload {
    caller: Caller,
    index: ContainerIndex,
    file: Messages,
    labels: Labels,
}

pub(super) fn generate_upload(
    model: &Model,
    generator: &mut SmallRng,
) -> Option<Box<dyn Operation>> {
    let (caller, index) = (choose_caller(generator), choose_container(model, generator));
    let message_count = generator.random_range(4..=usize::from(MESSAGE_COUNT));
    let file = Messages::from_iter((0..MESSAGE_COUNT).choose_multiple(generator, message_count));
    let mut labels = model.containers.get(&index).map(|old| old.labels.clone()).unwrap_or_default();
    set_label(&mut labels, choose_label(caller, generator), generator.random());
    Some(Box::new(Upload { caller, index, file, labels }))
}

/// Also changes a label, so that the upload has a visible effect before its split.
pub(super) fn generate_upload_of_deleted_member(
    model: &Model,
    _: &mut SmallRng,
) -> Option<Box<dyn Operation>> {
    let (&index, old) = model.containers.iter().find(|(_, old)| !old.deleted.is_empty())?;
    let (file, mut labels) = (Messages::from_iter(0..MESSAGE_COUNT), old.labels.clone());
    set_label(&mut labels, Label::Wall, !old.labels.contains(&Label::Wall));
    Some(Box::new(Upload { caller: Caller::Admin, index, file, labels }))
}

impl Operation for Upload {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        let container = model.containers.entry(self.index).or_default();
        let old = container.clone();
        for labels in container.members.values_mut() {
            labels.retain(|label| self.labels.contains(label) || !old.labels.contains(label));
            labels.extend(self.labels.difference(&old.labels));
        }
        // A label reaches the members before the split, so a hold on it keeps those that the file lacks.
        let labeled = container.members.clone();
        container.members.retain(|message, _| self.file.contains(message));
        for &message in self.file.difference(&old.deleted) {
            container.members.entry(message).or_insert_with(|| self.labels.clone());
        }
        (container.labels, container.file) = (self.labels.clone(), self.file.clone());
        container.has_bytes =
            self.file.is_disjoint(&old.deleted) || container.has_held_document(model.hold);
        let is_allowed = old.is_accessible(self.caller) && self.caller.may_access(&self.labels);
        let labeled = Container { members: labeled, ..container.clone() };
        let loses_held_document = |old: &Container| old.loses_held_document(container, model.hold);
        match is_allowed && !loses_held_document(&old) && !loses_held_document(&labeled) {
            true => Reply::Applied,
            false => Reply::Refused,
        }
    }

    /// The bytes of a held container may only grow at their end, and the rules for copies can refuse a user.
    fn may_be_refused(&self, model: &Model) -> bool {
        let old = model.containers.get(&self.index).zip(model.hold);
        self.caller == Caller::User
            || old.is_some_and(|(old, hold)| hold.covers_document(None, &old.labels))
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        matter.build_upload(gateway, self.index, &self.file, &self.labels)
    }

    fn get_caller(&self) -> Caller {
        self.caller
    }
}

#[derive(Debug)]
pub(in crate::containers) struct LabelContainer {
    pub caller: Caller,
    pub index: ContainerIndex,
    pub label: Label,
    pub is_added: bool,
}

pub(super) fn generate_label_change(
    model: &Model,
    generator: &mut SmallRng,
) -> Option<Box<dyn Operation>> {
    let (caller, index) = (choose_caller(generator), choose_stored_container(model, generator)?);
    let label = choose_label(caller, generator);
    let is_added = model.containers[&index].labels.contains(&label) == generator.random_bool(0.1);
    Some(Box::new(LabelContainer { caller, index, label, is_added }))
}

impl Operation for LabelContainer {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        let Some(container) = model.containers.get_mut(&self.index) else { return Reply::Refused };
        let old = container.clone();
        for labels in container.members.values_mut().chain([&mut container.labels]) {
            set_label(labels, self.label, self.is_added);
        }
        match old.is_accessible(self.caller) && !old.loses_held_document(container, model.hold) {
            true => Reply::Applied,
            false => Reply::Refused,
        }
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        let change = json!({get_label_field(self.is_added): [matter.format_label(self.label)]});
        let id = matter.format_container_id(self.index);
        Ok(matter.build_document_request(gateway, Method::PATCH, &id).json(&change))
    }

    fn get_caller(&self) -> Caller {
        self.caller
    }
}

#[derive(Debug)]
pub(in crate::containers) struct DeleteContainer {
    pub caller: Caller,
    pub index: ContainerIndex,
}

pub(super) fn generate_deletion(
    model: &Model,
    generator: &mut SmallRng,
) -> Option<Box<dyn Operation>> {
    let index = choose_stored_container(model, generator)?;
    Some(Box::new(DeleteContainer { caller: choose_caller(generator), index }))
}

impl Operation for DeleteContainer {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        match model.containers.remove(&self.index) {
            Some(old) if !old.is_accessible(self.caller) || old.has_held_document(model.hold) => {
                Reply::Refused
            }
            _ => Reply::Applied,
        }
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        Ok(matter.build_document_request(
            gateway,
            Method::DELETE,
            &matter.format_container_id(self.index),
        ))
    }

    fn get_caller(&self) -> Caller {
        self.caller
    }
}

/// What `add --sync` sends for a renamed file.
#[derive(Debug)]
struct MoveContainer {
    index: ContainerIndex,
    new_index: ContainerIndex,
    labels: Labels,
    etag: String,
}

pub(super) fn generate_move(model: &Model, generator: &mut SmallRng) -> Option<Box<dyn Operation>> {
    let index = choose_stored_container(model, generator)?;
    let new_index = (0..CONTAINER_COUNT).find(|index| !model.containers.contains_key(index))?;
    let labels = model.containers[&index].labels.clone();
    Some(Box::new(MoveContainer { index, new_index, labels, etag: String::new() }))
}

impl Operation for MoveContainer {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        let moved = model.containers.remove(&self.index);
        match moved.filter(|container| !container.has_held_document(model.hold)) {
            Some(container) => {
                model.containers.insert(self.new_index, container);
                Reply::Applied
            }
            None => Reply::Refused,
        }
    }

    fn prepare_request<'a>(&'a mut self, matter: &'a Matter) -> BoxFuture<'a, Result<()>> {
        Box::pin(async {
            self.etag =
                matter.get_container(self.index).await?.context("the container is missing")?.etag;
            Ok(())
        })
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        let operation = EntryOperation::Move {
            id: matter.format_container_id(self.index),
            etag: self.etag.trim_matches('"').into(),
            new_id: matter.format_container_id(self.new_index),
            source: matter.format_source(self.new_index),
            keywords: matter.format_labels(&self.labels),
            state: Default::default(),
        };
        Ok(gateway
            .build_request(Method::POST, "/v1/file-entries/commit")
            .json(&json!({"operations": [operation]})))
    }

    fn needs_ordered_start(&self) -> bool {
        true
    }
}
