//! The legal holds that are in place during the `day` mix.

use hyper::Method;
use serde_json::json;

use crate::RequestError;
use crate::http::{GatewayPool, Request};
use crate::workload::{Keyword, list_held_clients};

/// Places each hold, unless an interrupted run has left it.
pub(super) async fn place_holds(pool: &GatewayPool) -> Result<(), RequestError> {
    for client in list_held_clients() {
        let body = json!({ "name": get_hold_name(client), "query": client.as_str() });
        pool.send_unless_done(&Request::new(Method::POST, "/v1/holds", body.to_string())).await?;
    }
    Ok(())
}

pub(super) async fn release_holds(pool: &GatewayPool) -> Result<(), RequestError> {
    for client in list_held_clients() {
        let path = format!("/v1/holds/{}", get_hold_name(client));
        pool.send_unless_done(&Request::new(Method::DELETE, path, "")).await?;
    }
    Ok(())
}

fn get_hold_name(client: Keyword) -> String {
    format!("bench-hold-{}", client.0)
}
