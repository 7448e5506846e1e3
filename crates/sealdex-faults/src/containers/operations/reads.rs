//! Exports, reports and downloads, each of which must show a container before or after its change.

use anyhow::Result;
use bytes::Bytes;
use rand::Rng;
use rand::rngs::SmallRng;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde_json::{Value, json};

use super::arguments::{choose_caller, choose_container};
use crate::containers::matter::Matter;
use crate::containers::model::{Caller, ContainerIndex, Label, Members, Messages, Model};
use crate::containers::operation::{Operation, Reply};
use crate::gateway_client::GatewayClient;

/// The members that `caller` may read, and that have `label` if that is set.
#[derive(Debug)]
struct Selection {
    caller: Caller,
    label: Option<Label>,
}

impl Selection {
    fn generate(generator: &mut SmallRng) -> Self {
        let label = [None, Some(Label::Tag), Some(Label::Wall)][generator.random_range(0..3)];
        Self { caller: choose_caller(generator), label }
    }

    fn list_members(&self, model: &Model) -> Members {
        let mut members = model.list_members(self.caller);
        members.retain(|_, labels| self.label.is_none_or(|label| labels.contains(&label)));
        members
    }

    fn format_query(&self, matter: &Matter) -> String {
        matter.format_labels(&self.label.into_iter().collect()).join(" ")
    }
}

#[derive(Debug)]
struct ExportByQuery(Selection);

pub(super) fn generate_export_by_query(
    _: &Model,
    generator: &mut SmallRng,
) -> Option<Box<dyn Operation>> {
    // A user's export omits a match that is walled while the export runs.
    Some(Box::new(ExportByQuery(Selection {
        caller: Caller::Admin,
        ..Selection::generate(generator)
    })))
}

impl Operation for ExportByQuery {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        Reply::from_value(Messages::from_iter(
            self.0.list_members(model).into_keys().map(|(_, message)| message),
        ))
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        Ok(gateway
            .build_request(Method::POST, "/v1/export-by-query")
            .json(&json!({"query": self.0.format_query(matter)})))
    }

    fn parse_reply(&self, matter: &Matter, body: Bytes) -> Result<Reply> {
        Ok(Reply::from_value(matter.find_messages(&body)))
    }
}

#[derive(Debug)]
struct Report(Selection);

pub(super) fn generate_report(_: &Model, generator: &mut SmallRng) -> Option<Box<dyn Operation>> {
    Some(Box::new(Report(Selection::generate(generator))))
}

impl Operation for Report {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        Reply::from_value(Some(self.0.list_members(model).len()))
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        let report =
            json!({"query": matter.format_scope(), "terms": [self.0.format_query(matter)]});
        Ok(gateway.build_request(Method::POST, "/v1/term-report").json(&report))
    }

    fn parse_reply(&self, _: &Matter, body: Bytes) -> Result<Reply> {
        Ok(Reply::from_value(serde_json::from_slice::<Value>(&body)?["terms"][0]["hits"].as_u64()))
    }

    fn get_caller(&self) -> Caller {
        self.0.caller
    }
}

/// The user's, which has only the documents of the matter.
#[derive(Debug)]
struct FullExport;

pub(super) fn generate_full_export(_: &Model, _: &mut SmallRng) -> Option<Box<dyn Operation>> {
    Some(Box::new(FullExport))
}

impl Operation for FullExport {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        Reply::from_value(model.list_members(Caller::User))
    }

    fn build_request(&self, _: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        Ok(gateway.build_request(Method::GET, "/v1/export"))
    }

    fn parse_reply(&self, matter: &Matter, body: Bytes) -> Result<Reply> {
        #[derive(Deserialize)]
        struct Line {
            id: String,
            keywords: Vec<String>,
        }
        let mut members = Members::new();
        for line in serde_json::Deserializer::from_slice(&body).into_iter() {
            let Line { id, keywords } = line?;
            members.extend(
                matter.parse_member_id(&id).map(|member| (member, matter.parse_labels(&keywords))),
            );
        }
        Ok(Reply::from_value(members))
    }

    fn get_caller(&self) -> Caller {
        Caller::User
    }
}

#[derive(Debug)]
struct Download {
    caller: Caller,
    index: ContainerIndex,
}

pub(super) fn generate_download(
    model: &Model,
    generator: &mut SmallRng,
) -> Option<Box<dyn Operation>> {
    Some(Box::new(Download {
        caller: choose_caller(generator),
        index: choose_container(model, generator),
    }))
}

impl Operation for Download {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        let file = model
            .containers
            .get(&self.index)
            .and_then(|container| container.get_download(self.caller));
        file.map_or(Reply::Refused, Reply::from_value)
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        let path = format!("/v1/documents/{}/content", matter.format_container_id(self.index));
        Ok(gateway.build_request(Method::GET, &path))
    }

    fn parse_reply(&self, matter: &Matter, body: Bytes) -> Result<Reply> {
        Ok(Reply::from_value(matter.find_messages(&body)))
    }

    fn get_caller(&self) -> Caller {
        self.caller
    }
}
