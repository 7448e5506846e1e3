//! `sealdex extract`: shows what a gateway would index of a file.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use sealdex_extract::{ExtractOptions, extract_file};
use sealdex_text::PART_SEPARATOR;

use super::output::{escape_text, write_output};

#[derive(clap::Args)]
pub struct ExtractArguments {
    /// The file to read
    file: PathBuf,
    /// Also print the alternative readings that are indexed, such as tracked deletions
    #[arg(long)]
    all: bool,
}

pub(super) fn print_text(ExtractArguments { file, all }: ExtractArguments) -> Result<()> {
    std::fs::File::open(&file).with_context(|| format!("cannot open {}", file.display()))?;
    let options = ExtractOptions {
        worker_program: Some(std::env::current_exe()?),
        ..ExtractOptions::default()
    };
    let extraction =
        extract_file(&file, &file.file_name().unwrap_or_default().to_string_lossy(), &options);
    if let Some(reason) = &extraction.interruption {
        bail!("{}: {reason}", file.display());
    }
    if let Some(warning) = &extraction.warning {
        eprintln!("warning: {}", escape_text(warning));
    }
    let text = if all { &extraction.text } else { &extraction.text[..extraction.readable_bytes] };
    let could_control_terminal =
        |character: char| character.is_control() && !matches!(character, '\n' | '\t');
    write_output(
        text.replace(PART_SEPARATOR, "\n\n")
            .replace("\r\n", "\n")
            .replace(could_control_terminal, " ")
            + "\n",
    )
}
