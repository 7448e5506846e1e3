//! API keys, groups, walls and sign-on. Each description is also the arguments of its command.

use clap::{ArgAction, Args, ValueEnum};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `write` includes `read`, and `admin` includes `write`. `monitor` allows only status and metrics.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    Read,
    Write,
    Admin,
    // Format 1 of the key table stores the index of a variant.
    Monitor,
}

/// What a request needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Permission {
    Monitor,
    Read,
    Export,
    Write,
    Admin,
}

/// An API key without its secret.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema, Args)]
#[serde(deny_unknown_fields)]
pub struct ApiKeyDescription {
    /// The name in the audit log and in walls
    pub name: String,
    /// write includes read, and admin includes write. monitor allows only status and metrics
    #[arg(long, default_value = "read")]
    pub scope: Scope,
    /// Allow only documents with all of these labels
    #[arg(long, value_name = "LABEL")]
    #[serde(default)]
    pub require: Vec<String>,
    /// Hide documents with any of these keywords
    #[arg(long, value_name = "KEYWORD")]
    #[serde(default)]
    pub deny: Vec<String>,
    /// The person who uses the key. It gets no more than their groups and walls allow
    #[arg(long)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub person: Option<String>,
    /// When the key stops working, in UTC: 2027-06-30 or 2027-06-30T17:00:00Z
    #[arg(long, value_name = "TIME")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires: Option<String>,
    /// Whether the key may export documents in bulk [default: true]
    #[arg(long, action = ArgAction::Set)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub export: Option<bool>,
}

/// A new API key.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct CreatedApiKey {
    pub name: String,
    /// The secret. It is not stored, so it cannot be shown again.
    pub key: String,
}

/// What the members of one group of the identity provider may do.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema, Args)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// The group as the identity provider names it, in any letter case
    #[serde(default)]
    pub name: String,
    /// write includes read, and admin includes write. monitor allows only status and metrics
    #[arg(long, default_value = "read")]
    pub scope: Scope,
    /// Allow the documents with any of these labels
    #[arg(long, value_name = "LABEL")]
    #[serde(default)]
    pub grant: Vec<String>,
    /// Allow every document that no wall hides
    #[arg(long)]
    #[serde(default)]
    pub all_documents: bool,
    /// Allow exporting those documents in bulk
    #[arg(long)]
    #[serde(default)]
    pub export: bool,
}

/// An ethical wall. It overrides every grant.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema, Args)]
#[serde(deny_unknown_fields)]
pub struct Wall {
    /// The name in the audit log
    #[serde(default)]
    pub name: String,
    /// Hide documents with any of these labels
    #[arg(long, value_name = "LABEL", required = true)]
    pub deny: Vec<String>,
    /// From these people and API keys, by name in any letter case
    #[arg(long = "person", value_name = "NAME")]
    #[serde(default)]
    pub people: Vec<String>,
    /// From the members of these groups, and their API keys
    #[arg(long = "group", value_name = "NAME")]
    #[serde(default)]
    pub groups: Vec<String>,
    /// From every person and API key but the built-in one
    #[arg(long)]
    #[serde(default)]
    pub everyone: bool,
    /// But not from these people and API keys
    #[arg(long, value_name = "NAME")]
    #[serde(default)]
    pub except: Vec<String>,
}

/// How people sign in with OpenID Connect.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema, Args)]
#[serde(deny_unknown_fields)]
pub struct SignOnSettings {
    /// The identity provider's issuer URL. A query, such as ?appid=ID, goes to its discovery URL
    #[arg(long, value_name = "URL")]
    pub issuer: String,
    /// The client ID that the provider assigned
    #[arg(long)]
    pub client_id: String,
    /// Its secret, unless the client is public. It is never returned or logged
    #[arg(long, env = "SEALDEX_CLIENT_SECRET", hide_env_values = true)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_secret: Option<String>,
    /// Where browsers reach the gateways. The redirect URI is this and /v1/sign-on/callback
    #[arg(long, value_name = "URL")]
    pub public_url: String,
    /// The claim that names a person [default: email, or else preferred_username]
    #[arg(long, value_name = "CLAIM")]
    pub name_claim: Option<String>,
    /// The claim that lists their groups [default: groups]
    #[arg(long, value_name = "CLAIM")]
    pub groups_claim: Option<String>,
    /// Scopes to request beside openid, email and profile
    #[arg(long = "extra-scope", value_name = "SCOPE")]
    #[serde(default)]
    pub extra_scopes: Vec<String>,
    /// How long a sign-in lasts, and so how late a change of groups can apply [default: 3600]
    #[arg(long, value_name = "SECONDS")]
    pub token_seconds: Option<u32>,
}

/// A person who has signed in.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct PersonDescription {
    /// Derived from the issuer and the subject. It is accepted wherever a person's name is.
    pub id: String,
    /// The name at the latest sign-in.
    pub name: String,
    pub former_names: Vec<String>,
    pub groups: Vec<String>,
}

/// Who sent a request.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Identity {
    /// The name of the API key; null for a person who signed in.
    pub api_key: Option<String>,
    pub person: Option<String>,
    pub groups: Vec<String>,
    pub permissions: Vec<Permission>,
    /// Whether some documents are hidden, which also hides the cluster's status.
    pub restricted: bool,
    /// An opaque value that changes with the caller's walls, grants and permissions.
    #[serde(default)]
    pub rights_digest: String,
    /// When the key or the sign-in stops working, in RFC 3339.
    pub expires: Option<String>,
}
