//! `sealdex api-key`, `group`, `wall`, `sign-on` and `whoami`.

use anyhow::Result;
use clap::{Args, Subcommand};
use reqwest::Method;
use sealdex_api::access::{ApiKeyDescription, Group, SignOnSettings, Wall};
use serde_json::{Value, json};

use super::gateway::{GatewayClient, build_item_path, build_path};
use super::output::{format_table, format_value, print_json, write_output};
use super::settings::ConnectionArguments;

#[derive(Subcommand)]
pub enum AccessCommand {
    /// Create, list and revoke API keys
    ApiKey(AccessArguments<ApiKeyCommand>),
    /// Say what the identity provider's groups may do
    Group(AccessArguments<EntryCommand<Group>>),
    /// Hide labelled documents from people, groups and API keys
    Wall(AccessArguments<EntryCommand<Wall>>),
    /// Let people sign in with OpenID Connect
    SignOn(AccessArguments<SignOnCommand>),
    /// Show the name and the permissions of the API key or sign-in token
    Whoami(ConnectionArguments),
}

#[derive(Args)]
pub struct AccessArguments<C: Subcommand> {
    #[command(subcommand)]
    command: C,
    /// Print the reply as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Subcommand)]
pub enum ApiKeyCommand {
    /// Create a key and print it
    Create(ApiKeyDescription),
    /// List the keys, without their secrets
    List,
    /// Revoke a key on every gateway
    Revoke { name: String },
}

#[derive(Subcommand)]
pub enum EntryCommand<E: Args> {
    /// Create one, or replace all of its options. It holds at once on every gateway
    Set(E),
    /// List all
    List,
    /// Remove one
    Remove { name: String },
}

#[derive(Subcommand)]
pub enum SignOnCommand {
    /// Set the identity provider, and sign everyone out
    Set(SignOnSettings),
    /// Show the settings, without the client secret
    Show,
    /// Remove the identity provider, and sign everyone out
    Remove,
    /// List the people who have signed in
    People,
    /// Sign one person out everywhere. Their API keys keep working
    SignOut {
        /// The person's name or ID
        name: String,
    },
}

/// A reply, and its text for people.
type Output = (Value, String);

pub(super) async fn run_access_command(command: AccessCommand) -> Result<()> {
    match command {
        AccessCommand::ApiKey(arguments) => arguments.print_output(run_api_key_command).await,
        AccessCommand::SignOn(arguments) => arguments.print_output(run_sign_on_command).await,
        AccessCommand::Group(arguments) => {
            let columns = ["name", "scope", "all_documents", "grant", "export"];
            arguments
                .print_output(async |gateway, command| {
                    run_entry_command(gateway, command, "group", columns).await
                })
                .await
        }
        AccessCommand::Wall(arguments) => {
            let columns = ["name", "deny", "people", "groups", "everyone", "except"];
            arguments
                .print_output(async |gateway, command| {
                    run_entry_command(gateway, command, "wall", columns).await
                })
                .await
        }
        AccessCommand::Whoami(connection) => write_output(format_fields(
            &connection.connect()?.request_json(Method::GET, "/v1/identity", None).await?,
        )),
    }
}

impl<C: Subcommand> AccessArguments<C> {
    async fn print_output(
        self,
        run: impl AsyncFnOnce(GatewayClient, C) -> Result<Output>,
    ) -> Result<()> {
        let (reply, text) = run(self.connection.connect()?, self.command).await?;
        for warning in reply["warnings"].as_array().into_iter().flatten() {
            eprintln!("warning: {}", format_value(warning));
        }
        if self.json { print_json(&reply) } else { write_output(text) }
    }
}

async fn run_api_key_command(gateway: GatewayClient, command: ApiKeyCommand) -> Result<Output> {
    match command {
        ApiKeyCommand::Create(description) => {
            let body = json!(description);
            let reply = gateway.request_json(Method::POST, "/v1/api-keys", Some(&body)).await?;
            eprintln!(
                "Created the {} key {}. It cannot be shown again.",
                format_value(&body["scope"]),
                body["name"]
            );
            let text = format_value(&reply["key"]) + "\n";
            Ok((reply, text))
        }
        ApiKeyCommand::List => {
            list_entries(
                gateway,
                "api-keys",
                ["name", "scope", "require", "deny", "person", "expires"],
            )
            .await
        }
        ApiKeyCommand::Revoke { name } => {
            let reply = gateway
                .request_json(Method::DELETE, &build_item_path("api-keys", &name)?, None)
                .await?;
            Ok((reply, format!("Revoked the key {name:?}.\n")))
        }
    }
}

async fn run_entry_command<const COLUMNS: usize>(
    gateway: GatewayClient,
    command: EntryCommand<impl Args + serde::Serialize>,
    noun: &str,
    columns: [&str; COLUMNS],
) -> Result<Output> {
    let collection = format!("{noun}s");
    let (method, name, body, verb) = match command {
        EntryCommand::List => return list_entries(gateway, &collection, columns).await,
        EntryCommand::Remove { name } => (Method::DELETE, name, None, "Removed"),
        EntryCommand::Set(entry) => {
            let body = json!(entry);
            (Method::PUT, body["name"].as_str().unwrap_or_default().to_owned(), Some(body), "Saved")
        }
    };
    let reply =
        gateway.request_json(method, &build_item_path(&collection, &name)?, body.as_ref()).await?;
    Ok((reply, format!("{verb} the {noun} {name:?}.\n")))
}

async fn run_sign_on_command(gateway: GatewayClient, command: SignOnCommand) -> Result<Output> {
    let (method, body, text) = match command {
        SignOnCommand::Set(settings) => {
            (Method::PUT, Some(json!(settings)), "People can now sign in.\n")
        }
        SignOnCommand::Show => (Method::GET, None, ""),
        SignOnCommand::Remove => (Method::DELETE, None, "Everyone is signed out.\n"),
        SignOnCommand::People => {
            return list_entries(gateway, "people", ["name", "id", "former_names", "groups"]).await;
        }
        SignOnCommand::SignOut { name } => {
            let path = build_path("/v1/people/{name}/sign-out", &name)?;
            let reply = gateway.request_json(Method::POST, &path, None).await?;
            return Ok((reply, format!("{name:?} is signed out everywhere.\n")));
        }
    };
    let reply = gateway.request_json(method, "/v1/sign-on", body.as_ref()).await?;
    let text = format_fields(&reply) + text;
    Ok((reply, text))
}

async fn list_entries<const COLUMNS: usize>(
    gateway: GatewayClient,
    collection: &str,
    columns: [&str; COLUMNS],
) -> Result<Output> {
    let reply = gateway.request_json(Method::GET, &format!("/v1/{collection}"), None).await?;
    let mut rows = vec![columns.map(str::to_uppercase)];
    let entries = reply[collection.replace('-', "_")].as_array().into_iter().flatten();
    rows.extend(entries.map(|entry| columns.map(|column| format_value(&entry[column]))));
    Ok((reply, format_table(&rows)))
}

fn format_fields(reply: &Value) -> String {
    let fields = reply.as_object().into_iter().flatten();
    format_table(&Vec::from_iter(fields.map(|(name, value)| [name.clone(), format_value(value)])))
}
