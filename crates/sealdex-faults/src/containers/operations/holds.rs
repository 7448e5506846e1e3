//! Places and releases the one hold of a matter.

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use reqwest::{Method, RequestBuilder};
use serde_json::json;

use super::arguments::choose_message;
use crate::containers::matter::Matter;
use crate::containers::model::{Hold, Label, Model};
use crate::containers::operation::{Operation, Reply};
use crate::gateway_client::GatewayClient;

#[derive(Debug)]
struct PlaceHold(Hold);

pub(super) fn generate_hold(model: &Model, generator: &mut SmallRng) -> Option<Box<dyn Operation>> {
    let holds = [Hold::Matter, Hold::Tag, Hold::Word(choose_message(generator))];
    let hold = holds[generator.random_range(0..holds.len())];
    model.hold.is_none().then(|| Box::new(PlaceHold(hold)) as _)
}

impl Operation for PlaceHold {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        if *model.hold.get_or_insert(self.0) == self.0 { Reply::Applied } else { Reply::Refused }
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        let query = match self.0 {
            Hold::Matter => matter.format_scope(),
            Hold::Tag => matter.format_label(Label::Tag),
            Hold::Word(message) => matter.format_word(message),
        };
        Ok(gateway
            .build_request(Method::POST, "/v1/holds")
            .json(&json!({"name": matter.name, "query": query})))
    }

    fn get_hold(&self) -> Option<Hold> {
        Some(self.0)
    }
}

#[derive(Debug)]
pub(in crate::containers) struct ReleaseHold;

pub(super) fn generate_release(model: &Model, _: &mut SmallRng) -> Option<Box<dyn Operation>> {
    model.hold.map(|_| Box::new(ReleaseHold) as _)
}

impl Operation for ReleaseHold {
    fn apply_to_model(&self, model: &mut Model) -> Reply {
        model.hold.take().map_or(Reply::Refused, |_| Reply::Applied)
    }

    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder> {
        Ok(gateway.build_request(Method::DELETE, &format!("/v1/holds/{}", matter.name)))
    }

    fn needs_ordered_start(&self) -> bool {
        true
    }
}
