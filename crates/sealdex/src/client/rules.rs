//! `sealdex rule`.

use std::path::Path;

use anyhow::{Result, ensure};
use reqwest::Method;
use sealdex_api::{DirectoryRule, DirectoryRuleList};
use serde_json::json;

use super::ConnectionArguments;
use super::gateway::build_item_path;
use super::output::{format_count, format_table, format_value, print_json, write_output};
use super::sync::find_directory_source;

#[derive(clap::Args)]
pub struct RuleArguments {
    #[command(subcommand)]
    command: RuleCommand,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum RuleCommand {
    /// List the rules
    List {
        /// Print the reply as JSON
        #[arg(long)]
        json: bool,
    },
    /// Remove one rule, or all rules of a directory. Stored documents keep their labels
    Remove {
        #[arg(value_name = "ID|DIRECTORY")]
        target: String,
    },
}

pub(super) async fn run_rule_command(arguments: RuleArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let mut list: DirectoryRuleList = gateway.get_json("/v1/directory-rules").await?;
    match arguments.command {
        RuleCommand::List { json: true } => print_json(&json!(list)),
        RuleCommand::List { json: false } => {
            let mut rows = vec![["ID", "DIRECTORY", "LABELS", "PATH LABELS"].map(String::from)];
            for DirectoryRule { id, directory, keywords, path_labels } in list.rules {
                let cells = [json!(id), json!(directory), json!(keywords), json!(path_labels)];
                rows.push(cells.each_ref().map(format_value));
            }
            write_output(format_table(&rows))
        }
        RuleCommand::Remove { target } => {
            let source = find_directory_source(&gateway, Path::new(&target)).await.ok();
            let directory = source.unwrap_or(format!("{}/", target.trim_end_matches('/')));
            list.rules.retain(|rule| rule.id == target || rule.directory == directory);
            ensure!(
                !list.rules.is_empty(),
                "no rule has the ID or directory {target:?}\nhint: see `sealdex rule list`"
            );
            for rule in &list.rules {
                let path = build_item_path("directory-rules", &rule.id)?;
                gateway.request_json(Method::DELETE, &path, None).await?;
            }
            write_output(format!("Removed {}.\n", format_count(list.rules.len() as u64, "rule")))
        }
    }
}
