//! Label changes and deletions of members, by ID and by query.

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use reqwest::{Method, RequestBuilder};
use serde_json::json;

use super::arguments::{
    choose_caller, choose_label, choose_message, choose_stored_container, get_label_field,
};
use crate::containers::matter::Matter;
use crate::containers::model::{Caller, ContainerIndex, Label, Message, Model, set_label};
use crate::containers::operation::{Operation, Reply};
use crate::gateway_client::GatewayClient;

#[derive(Debug)]
struct LabelMember {
    caller: Caller,
    index: ContainerIndex,
    message: Message,
    label: Label,
    is_added: bool,
}

pub(super) fn generate_label_change(
    model: &Model,
    generator: &mut SmallRng,
) -> Option<Box<dyn Operation>> {
    let (caller, index) = (choose_caller(generator), choose_stored_container(model, generator)?);
    let (message, label) = (choose_message(generator), choose_label(caller, generator));
    Some(Box::new(LabelMember { caller, index, message, label, is_added: generator.random() }))
}

impl Operation for LabelMember {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        let Some(container) = model.containers.get_mut(&self.index) else { return Reply::Refused };
        let old = container.clone();
        match container
            .members
            .get_mut(&self.message)
            .filter(|labels| self.caller.may_access(labels))
        {
            Some(labels) => set_label(labels, self.label, self.is_added),
            None => return Reply::Refused,
        }
        if old.loses_held_document(container, model.hold) { Reply::Refused } else { Reply::Applied }
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        let change = json!({get_label_field(self.is_added): [matter.format_label(self.label)]});
        let id = matter.format_member_id(self.index, self.message);
        Ok(matter.build_document_request(gateway, Method::PATCH, &id).json(&change))
    }

    fn get_caller(&self) -> Caller {
        self.caller
    }
}

#[derive(Debug)]
struct DeleteMember {
    caller: Caller,
    index: ContainerIndex,
    message: Message,
}

pub(super) fn generate_deletion(
    model: &Model,
    generator: &mut SmallRng,
) -> Option<Box<dyn Operation>> {
    let index = choose_stored_container(model, generator)?;
    Some(Box::new(DeleteMember {
        caller: choose_caller(generator),
        index,
        message: choose_message(generator),
    }))
}

impl Operation for DeleteMember {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        let Some(container) = model.containers.get_mut(&self.index) else { return Reply::Applied };
        let Some(labels) = container.members.get(&self.message) else { return Reply::Applied };
        let is_refused = match container.has_bytes {
            true => {
                !container.is_accessible(self.caller) || container.has_held_document(model.hold)
            }
            false => {
                let mut members = container.members.iter();
                let is_held = |(&message, labels)| {
                    model.hold.is_some_and(|hold| hold.covers_document(Some(message), labels))
                };
                !self.caller.may_access(labels) || members.any(is_held)
            }
        };
        container.members.remove(&self.message);
        container.deleted.insert(self.message);
        container.has_bytes = false;
        if is_refused { Reply::Refused } else { Reply::Applied }
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        let id = matter.format_member_id(self.index, self.message);
        Ok(matter.build_document_request(gateway, Method::DELETE, &id))
    }

    fn get_caller(&self) -> Caller {
        self.caller
    }
}

/// Changes a label of every member of the matter.
#[derive(Debug)]
struct LabelByQuery {
    label: Label,
    is_added: bool,
}

/// Deletes `message`, if exactly one container has it.
#[derive(Debug)]
struct DeleteByQuery {
    message: Message,
}

pub(super) fn generate_change_by_query(
    _: &Model,
    generator: &mut SmallRng,
) -> Option<Box<dyn Operation>> {
    Some(match generator.random_bool(0.7) {
        true => Box::new(LabelByQuery {
            label: choose_label(Caller::Admin, generator),
            is_added: generator.random(),
        }),
        false => Box::new(DeleteByQuery { message: choose_message(generator) }),
    })
}

impl Operation for LabelByQuery {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        let Self { label, is_added } = *self;
        let mut members = model.list_members(Caller::Admin).into_keys();
        let is_applied = members.all(|(index, message)| {
            LabelMember { caller: Caller::Admin, index, message, label, is_added }
                .apply_to_model(model)
                == Reply::Applied
        });
        if is_applied { Reply::Applied } else { Reply::Refused }
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        let labels = [matter.format_label(self.label)];
        let change =
            json!({"query": matter.format_scope(), get_label_field(self.is_added): labels});
        Ok(gateway.build_request(Method::POST, "/v1/update-by-query").json(&change))
    }

    fn needs_ordered_start(&self) -> bool {
        true
    }
}

impl Operation for DeleteByQuery {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        let members = model.list_members(Caller::Admin).into_keys();
        match Vec::from_iter(members.filter(|&(_, message)| message == self.message))[..] {
            [(index, message)] => {
                DeleteMember { caller: Caller::Admin, index, message }.apply_to_model(model)
            }
            _ => Reply::Refused,
        }
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        let query = format!("{} {}", matter.format_scope(), matter.format_word(self.message));
        let deletion = json!({"query": query, "expected_count": 1});
        Ok(gateway.build_request(Method::POST, "/v1/delete-by-query").json(&deletion))
    }

    fn needs_ordered_start(&self) -> bool {
        true
    }
}
