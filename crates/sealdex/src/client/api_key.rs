//! `sealdex api-key`.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;

use super::ConnectionArguments;
use super::gateway::build_item_path;
use super::output::{format_table, format_value, print_json, write_output};

#[derive(clap::Args)]
pub struct ApiKeyArguments {
    #[command(subcommand)]
    command: ApiKeyCommand,
    /// Print the reply as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum ApiKeyCommand {
    /// Create a key and print it
    Create {
        /// The name in the audit log
        name: String,
        /// Each scope includes the ones before it
        #[arg(long, default_value = "read", value_parser = ["read", "write", "admin"])]
        scope: String,
        /// Allow only documents with this keyword; may be repeated
        #[arg(long, value_name = "KEYWORD")]
        require: Vec<String>,
        /// Hide documents with this keyword; may be repeated
        #[arg(long, value_name = "KEYWORD")]
        deny: Vec<String>,
    },
    /// List the keys, without their secrets
    List,
    /// Revoke a key on every gateway
    Revoke { name: String },
}

pub(super) async fn run_api_key_command(arguments: ApiKeyArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let (reply, text) = match arguments.command {
        ApiKeyCommand::Create { name, scope, require, deny } => {
            let body = json!({ "name": name, "scope": scope, "require": require, "deny": deny });
            let reply = gateway.request_json(Method::POST, "/v1/api-keys", Some(&body)).await?;
            eprintln!("Created the {scope} key {name:?}. It cannot be shown again.");
            let text = format_value(&reply["key"]) + "\n";
            (reply, text)
        }
        ApiKeyCommand::List => {
            let reply = gateway.request_json(Method::GET, "/v1/api-keys", None).await?;
            let columns = ["name", "scope", "require", "deny"];
            let mut rows = vec![columns.map(str::to_uppercase)];
            let keys = reply["api_keys"].as_array().into_iter().flatten();
            rows.extend(keys.map(|key| columns.map(|column| format_value(&key[column]))));
            (reply, format_table(&rows))
        }
        ApiKeyCommand::Revoke { name } => {
            let path = build_item_path("api-keys", &name)?;
            let reply = gateway.request_json(Method::DELETE, &path, None).await?;
            (reply, format!("Revoked the key {name:?}.\n"))
        }
    };
    if arguments.json { print_json(&reply) } else { write_output(text) }
}
