//! Translates a matter's actions into HTTP requests, and their responses into replies.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use reqwest::{Method, RequestBuilder};
use sealdex_api::{DocumentResponse, ErrorCode, ErrorResponse, SearchResponse};
use serde_json::{Value, json};

use super::model::{Action, Caller, DOCUMENT_COUNT, Document, Reply, get_backup_document};
use crate::cluster::{Cluster, ClusterOptions};
use crate::gateway_client::{GatewayClient, RequestError, send_request};
use crate::model::PLAINTEXT_MARKER;
use crate::retry::retry_until_success;

/// The names and secrets of one matter.
pub(super) struct Matter {
    /// The name of its user's key, its wall and its hold, and a part of all its IDs and labels.
    pub name: String,
    user_secret: String,
    /// The secret of the key in the backup.
    restored_secret: String,
    backup: Bytes,
}

impl Matter {
    /// Creates the user's key through one of `gateways`, and the backup in a cluster of its own.
    pub async fn create(
        gateways: &[GatewayClient],
        source_options: ClusterOptions,
    ) -> Result<Self> {
        // These requests have no idempotency key, so each attempt has a new name.
        let (name, user_secret) = retry_until_success("a new API key", || async {
            let name = format!("{PLAINTEXT_MARKER}{:016x}", rand::random::<u64>());
            let secret =
                create_key(&gateways[rand::random_range(0..gateways.len())], &name).await?;
            Ok((name, secret))
        })
        .await?;
        let source = Cluster::start(source_options).await?;
        let gateway = &source.gateways[0];
        let restored_secret = create_key(gateway, &format!("{name}-restored")).await?;
        let matter = Self { name, user_secret, restored_secret, backup: Bytes::new() };
        let puts = (0..DOCUMENT_COUNT).map(|index| Action::Put {
            caller: Caller::Admin,
            index,
            document: get_backup_document(index),
        });
        for action in puts.chain([Action::PutWall, Action::PlaceHold]) {
            send_request(matter.build_request(gateway, action)).await?;
        }
        Ok(Self { backup: gateway.get_bytes("/v1/backup").await?, ..matter })
    }

    pub fn build_request(&self, gateway: &GatewayClient, action: Action) -> RequestBuilder {
        let gateway = match action {
            Action::Put { caller: Caller::User, .. }
            | Action::Delete { caller: Caller::User, .. }
            | Action::Get { caller: Caller::User, .. }
            | Action::Search { caller: Caller::User, .. } => {
                &gateway.with_api_key(&self.user_secret)
            }
            Action::UseKey => &gateway.with_api_key(&self.restored_secret),
            _ => gateway,
        };
        let name = &self.name;
        let [scope, label] = self.format_labels();
        let begin_request =
            |method, path: &str| gateway.build_request(method, &format!("/v1/{path}"));
        let post_json = |path, body: Value| begin_request(Method::POST, path).json(&body);
        let access_document =
            |method, index| begin_request(method, &format!("documents/{name}-{index}"));
        let get_label_field =
            |has_label| if has_label { "add_keywords" } else { "remove_keywords" };
        match action {
            Action::Put { index, document, .. } => {
                access_document(Method::PUT, index).json(&self.build_document(index, document))
            }
            Action::Import { index, document } => {
                post_json("import", self.build_document(index, document))
            }
            Action::Delete { index, .. } => access_document(Method::DELETE, index),
            Action::Label { index, has_label } => access_document(Method::PATCH, index)
                .json(&json!({get_label_field(has_label): [label]})),
            Action::LabelByQuery { has_label } => post_json(
                "update-by-query",
                json!({"query": scope, get_label_field(has_label): [label]}),
            ),
            Action::DeleteByQuery { expected_count } => post_json(
                "delete-by-query",
                json!({"query": scope, "expected_count": expected_count}),
            ),
            Action::PlaceHold => post_json("holds", json!({"name": name, "query": label})),
            Action::ReleaseHold => begin_request(Method::DELETE, &format!("holds/{name}")),
            Action::PutWall => begin_request(Method::PUT, &format!("walls/{name}"))
                .json(&json!({"deny": [label], "people": [name]})),
            Action::RemoveWall => begin_request(Method::DELETE, &format!("walls/{name}")),
            Action::RevokeKey => {
                begin_request(Method::DELETE, &format!("api-keys/{name}-restored"))
            }
            // Whether a restore quarantines would depend on the walls of other matters.
            Action::Restore(_) => {
                begin_request(Method::POST, "restore?trust_labels=true").body(self.backup.clone())
            }
            Action::Get { index, .. } => access_document(Method::GET, index),
            Action::Search { needs_label: true, .. } => {
                post_json("search", json!({"keywords": [scope, label]}))
            }
            Action::Search { .. } => post_json("search", json!({"keywords": [scope]})),
            Action::ListHolds => begin_request(Method::GET, "holds"),
            Action::ListWalls => begin_request(Method::GET, "walls"),
            Action::UseKey => begin_request(Method::GET, "identity"),
        }
    }

    /// Returns `None` for a failure that a fault can explain, and an error for a response that is
    /// wrong in every state.
    pub fn parse_reply(
        &self,
        action: Action,
        response: &Result<Bytes, RequestError>,
    ) -> Result<Option<Reply>> {
        let reply = match response {
            Ok(body) => self.parse_body(action, body),
            Err(error) if error.is_rejection() => parse_refusal(error),
            Err(_) => return Ok(None),
        };
        reply.map(Some).with_context(|| format!("{action:?} got {response:?}"))
    }

    fn parse_body(&self, action: Action, body: &[u8]) -> Result<Reply> {
        let find_entry = |field: &str| {
            let list: Value = serde_json::from_slice(body)?;
            let mut entries = list[field].as_array().context("the list is missing")?.iter();
            Ok(Reply::Exists(entries.any(|entry| {
                entry["name"].as_str().is_some_and(|name| name.starts_with(&self.name))
            })))
        };
        match action {
            Action::Get { index, .. } => {
                let DocumentResponse { id, keywords, content_length, .. } =
                    serde_json::from_slice(body)?;
                let version = keywords.iter().find_map(|keyword| keyword.strip_prefix("version:"));
                let version = version.context("the version is missing")?.parse()?;
                let document =
                    Document { version, has_label: keywords.contains(&self.format_labels()[1]) };
                let expected = self.build_document(index, document);
                let expected_length = expected["text"].as_str().map(|text| text.len() as u64);
                ensure!(
                    expected["id"] == id
                        && expected["keywords"] == json!(keywords)
                        && expected_length == Some(content_length),
                    "no client wrote this document"
                );
                Ok(Reply::Document(document))
            }
            Action::Search { .. } => {
                let SearchResponse { ids, summary } = serde_json::from_slice(body)?;
                let matches =
                    std::array::from_fn(|index| ids.contains(&format!("{}-{index}", self.name)));
                let count = matches.iter().filter(|&&is_match| is_match).count();
                ensure!(
                    ids.len() == count && summary.count == Some(count as u64),
                    "an ID is foreign or repeats, or the count is wrong"
                );
                Ok(Reply::Matches(matches))
            }
            Action::ListHolds => find_entry("holds"),
            Action::ListWalls => find_entry("walls"),
            Action::UseKey => Ok(Reply::Exists(true)),
            _ => Ok(Reply::Applied),
        }
    }

    /// Returns the label of all documents, and the one that the wall and the hold protect.
    fn format_labels(&self) -> [String; 2] {
        ["matter", "protected"].map(|field| format!("{field}:{}", self.name))
    }

    fn build_document(&self, index: usize, Document { version, has_label }: Document) -> Value {
        let [scope, label] = self.format_labels();
        let mut keywords = vec![scope, format!("version:{version}")];
        keywords.extend(has_label.then_some(label));
        let text = format!("{PLAINTEXT_MARKER}{}", " ".repeat(version as usize));
        json!({"id": format!("{}-{index}", self.name), "keywords": keywords, "text": text})
    }
}

fn parse_refusal(error: &RequestError) -> Result<Reply> {
    let (_status, body) = error.message.split_once(' ').unwrap_or_default();
    Ok(match serde_json::from_str::<ErrorResponse>(body)?.error.code {
        ErrorCode::OnHold => Reply::OnHold,
        ErrorCode::Forbidden => Reply::Forbidden,
        ErrorCode::NotFound => Reply::NotFound,
        ErrorCode::CountMismatch => Reply::CountMismatch,
        ErrorCode::Unauthorized => Reply::Unauthorized,
        _ => bail!("a valid request was rejected as invalid"),
    })
}

/// Creates the API key `name`, and returns its secret.
async fn create_key(gateway: &GatewayClient, name: &str) -> Result<String> {
    let reply = gateway.post_json("/v1/api-keys", &json!({"name": name, "scope": "write"})).await?;
    Ok(reply["key"].as_str().context("the reply has no `key`")?.to_owned())
}
