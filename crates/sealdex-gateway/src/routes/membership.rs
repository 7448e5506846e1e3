//! Changes to the cluster's servers and gateways.

use axum::extract::Request;
use sealdex_api::{NodeResponse, RevokedGatewayResponse};
use sealdex_protocol::zone::Zone;
use sealdex_protocol::{KeyFingerprint, ServerAddress};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::request::{read_json, read_path_parameter, read_query_parameter};
use crate::response::respond_with_json;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NodeBody {
    /// The server number in the new server's certificate.
    number: u16,
    /// `host:port`.
    address: String,
    /// Required if every member has a zone.
    #[schema(value_type = Option<String>)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    zone: Option<Zone>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ZoneBody {
    /// Servers that can fail together have the same zone.
    #[schema(value_type = String)]
    zone: Zone,
}

/// Add a server
#[utoipa::path(post, path = "/v1/nodes", request_body = NodeBody,
    responses((status = 200, description = "The change is recorded", body = NodeResponse)))]
pub(crate) async fn add_node(context: &mut RequestContext, request: Request) -> HandlerResult {
    let node = read_json(context, request.into_body()).await?;
    context.set_audit_target(&node);
    let NodeBody { number, address, zone } = node;
    let authority = address.parse::<axum::http::uri::Authority>();
    if !authority.is_ok_and(|parsed| !parsed.host().is_empty() && parsed.port_u16() > Some(0)) {
        return Err(ApiError::invalid_input(format!("address {address:?} is not host:port")));
    }
    let server = ServerAddress { number, address };
    match zone {
        Some(zone) => context.get_attempt().add_server_in_zone(server, zone).await?,
        None => context.get_attempt().add_server(server).await?,
    }
    Ok(respond_with_json(&NodeResponse { number, zone: None }))
}

/// Remove a server
#[utoipa::path(delete, path = "/v1/nodes/{number}", params(("number" = u16, Path)),
    responses((status = 200, description = "The change is recorded", body = NodeResponse)))]
pub(crate) async fn remove_node(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let number = read_server_number(&mut request).await?;
    context.set_audit_target(&number);
    context.get_attempt().remove_server(number).await?;
    Ok(respond_with_json(&NodeResponse { number, zone: None }))
}

/// Move a server to another zone
#[utoipa::path(put, path = "/v1/nodes/{number}/zone", params(("number" = u16, Path)),
    request_body = ZoneBody,
    responses((status = 200, description = "The change is recorded", body = NodeResponse)))]
pub(crate) async fn set_node_zone(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let number = read_server_number(&mut request).await?;
    let ZoneBody { zone } = read_json(context, request.into_body()).await?;
    let change = NodeResponse { number, zone: Some(zone.to_string()) };
    context.set_audit_target(&change);
    context.get_attempt().set_server_zone(number, zone).await?;
    Ok(respond_with_json(&change))
}

/// Revoke a gateway's certificate
#[utoipa::path(delete, path = "/v1/gateways/{id}", params(("id" = String, Path),
    ("unlisted" = Option<bool>, Query, description = "Accept an ID that the status does not list")),
    responses((status = 200, description = "The servers refuse the certificate", body = RevokedGatewayResponse)))]
pub(crate) async fn revoke_gateway(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let id = read_path_parameter(&mut request).await?.to_ascii_lowercase();
    let key: KeyFingerprint = id.parse().map_err(|_| {
        ApiError::invalid_input(format!("id {id:?} does not have 32 hexadecimal digits"))
    })?;
    context.set_audit_target(&id);
    let unlisted = read_query_parameter(&request, "unlisted")?.is_some_and(|value| value == "true");
    let client = &context.state.client;
    // A mistyped ID must not pass for a revocation.
    if !unlisted && client.get_status().await?.gateways.iter().all(|gateway| gateway.id != id) {
        let message =
            format!("the status lists no gateway {id}; set `unlisted` if it has never run");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    context.get_attempt().revoke_gateway(key).await?;
    Ok(respond_with_json(&RevokedGatewayResponse { id }))
}

async fn read_server_number(request: &mut Request) -> Result<u16, ApiError> {
    let number = read_path_parameter(request).await?;
    number.parse().map_err(|_| {
        ApiError::invalid_input(format!("number {number:?} is not an integer from 0 to 65535"))
    })
}
