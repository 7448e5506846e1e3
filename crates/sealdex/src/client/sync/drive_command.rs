//! `sealdex drive`.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use sealdex_api::DriveList;
use serde_json::json;

use super::registration::attach_drive;
use super::registry::Registry;
use crate::client::ConnectionArguments;
use crate::client::output::{escape_text, format_table, format_value, print_json, write_output};

#[derive(clap::Args)]
pub struct DriveArguments {
    #[command(subcommand)]
    command: DriveCommand,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum DriveCommand {
    /// List the drives
    List {
        /// Print the reply as JSON
        #[arg(long)]
        json: bool,
    },
    /// State which drive a directory is, and write its marker
    #[command(override_usage = "sealdex drive attach <NAME|--new> <DIRECTORY>")]
    Attach {
        /// A name from `sealdex drive list`, unless --new is given, and the directory
        #[arg(required = true, num_args = 1..=2, value_name = "ARGUMENT")]
        arguments: Vec<String>,
        /// Make the directory a new drive, without the files and rules of any other
        #[arg(long)]
        new: bool,
    },
}

pub(in crate::client) async fn run_drive_command(arguments: DriveArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    match arguments.command {
        DriveCommand::List { json } => {
            let list: DriveList = gateway.get_json("/v1/drives").await?;
            if json {
                return print_json(&json!(list));
            }
            let mut rows =
                vec![["NAME", "ALIASES", "ID PREFIX", "LAST LOCATION"].map(String::from)];
            for drive in list.drives {
                let location = drive.locations.first();
                let location = location.map(|last| format!("{}:{}", last.host, last.path));
                let cells = [
                    json!(drive.name),
                    json!(drive.aliases),
                    json!(drive.id_prefix),
                    json!(location),
                ];
                rows.push(cells.each_ref().map(format_value));
            }
            write_output(format_table(&rows))
        }
        DriveCommand::Attach { arguments, new } => {
            let (name, directory) = match (&arguments[..], new) {
                ([name, directory], false) => (Some(&**name), PathBuf::from(directory)),
                ([directory], true) => (None, PathBuf::from(directory)),
                _ => bail!("expected NAME or --new, and DIRECTORY\nhint: see `sealdex drive list`"),
            };
            let mut registry = Registry::load(&gateway, false).await?;
            ensure!(!registry.is_restricted, format_restriction_error("`drive attach`"));
            let name = attach_drive(&mut registry, name, &directory, new).await?;
            write_output(escape_text(&format!("Attached the drive {name}.")).into_owned() + "\n")
        }
    }
}

pub(super) fn format_restriction_error(subject: &str) -> String {
    format!(
        "{subject} needs an API key that may write and that no wall, grant, require or deny \
         restricts\nhint: an admin creates one with `sealdex api-key create`, and exempts it from \
         each wall on everyone"
    )
}
