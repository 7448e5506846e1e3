//! The short replies of the administrative routes.

use serde::Serialize;
use utoipa::ToSchema;

/// The status says all.
#[derive(Debug, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EmptyResponse {}

#[derive(Debug, Serialize, ToSchema)]
pub struct HealthResponse {
    /// Always `ok`.
    pub status: &'static str,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct NameResponse {
    /// The name or ID of what was changed.
    pub name: String,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct PutWallResponse {
    pub name: String,
    /// One for each of its names that no person, group or API key has.
    pub warnings: Vec<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct NodeResponse {
    /// The server's number.
    pub number: u16,
    /// Only after a change of its zone: the new one, in lower case.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct RevokedGatewayResponse {
    /// The fingerprint of its key, in lower case.
    pub id: String,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct SignOnAvailabilityResponse {
    /// Whether an identity provider is set.
    pub enabled: bool,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct SignOutResponse {
    /// Where the browser can end its session at the identity provider, if it may have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end_session_url: Option<String>,
}
