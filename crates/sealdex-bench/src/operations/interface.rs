//! The same operations over HTTP, the command line and the Rust API.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::TryStreamExt;
use hyper::Method;
use sealdex_client::{Body, Client, Document, Operation, SearchRequest};
use serde_json::json;
use tokio::process::Command;
use tokio_util::io::ReaderStream;

use crate::check::{Answer, UNKNOWN_DOCUMENT};
use crate::http::{GatewayPool, Request};
use crate::requests::AnswerParser;
use crate::workload::DocumentId;
use crate::{BenchError, GatewaySettings, requests};

const PIPE_BUFFER_BYTES: usize = 64 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// One operation that a user waits for.
pub(super) enum Call<'a> {
    Put {
        id: &'a str,
        keywords: &'a [&'a str],
        content: Bytes,
    },
    /// Puts documents with the same keywords. The command line has no batch, and uses `import`.
    PutBatch {
        ids: &'a [String],
        keywords: &'a [&'a str],
    },
    Delete {
        ids: &'a [String],
    },
    GetContent {
        id: &'a str,
    },
    Search {
        keywords: &'a [&'a str],
        limit: Option<usize>,
    },
}

/// The result of a [`Call`]. Only a get has content, and only a search has an answer.
#[derive(Default)]
pub(super) struct Output {
    pub content: Bytes,
    pub answer: Answer,
}

pub(super) enum Interface {
    Http(GatewayPool),
    CommandLine(CommandLine),
    Library(Client),
}

/// Runs this executable's client commands.
pub(super) struct CommandLine {
    pub settings: GatewaySettings,
    /// The working directory, which holds input files.
    pub directory: PathBuf,
}

impl Interface {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Http(_) => "HTTP",
            Self::CommandLine(_) => "CLI",
            Self::Library(_) => "Rust API",
        }
    }

    pub async fn execute_call(&self, call: Call<'_>) -> Result<Output, BenchError> {
        let mut parser =
            matches!(call, Call::Search { .. }).then(|| AnswerParser::new(parse_number_suffix));
        let mut content = Vec::new();
        let receive_chunk = |chunk: &[u8]| match &mut parser {
            Some(parser) => parser.parse_chunk(chunk),
            None => content.extend_from_slice(chunk),
        };
        match self {
            Self::Http(pool) => {
                let (request, deadline) = (build_request(call), Instant::now() + REQUEST_TIMEOUT);
                pool.select_gateway().stream_reply(&request, deadline, receive_chunk).await?
            }
            Self::CommandLine(command_line) => {
                let result = run_command(command_line.build_command(call)?, receive_chunk).await;
                result.map_err(|error| BenchError::Command(error.to_string()))?
            }
            Self::Library(client) => return Ok(call_library(client, call).await?),
        }
        let answer = parser.map(AnswerParser::finish_answer).transpose()?;
        Ok(Output { answer: answer.unwrap_or_default(), content: content.into() })
    }
}

impl CommandLine {
    fn build_command(&self, call: Call<'_>) -> Result<Command, BenchError> {
        let mut command = create_command()?;
        command.current_dir(&self.directory).env("SEALDEX_URL", self.settings.urls.join(","));
        command.env("SEALDEX_API_KEY", &self.settings.api_key);
        command.envs(self.settings.ca_file.iter().map(|path| ("SEALDEX_CA_FILE", path)));
        match call {
            Call::Put { id, keywords, content } => {
                self.write_input(id, &content)?;
                command
                    .args(["add", id])
                    .args(keywords.iter().flat_map(|keyword| ["--keyword", keyword]))
            }
            Call::PutBatch { ids, keywords } => {
                self.write_input("batch.jsonl", encode_import(ids, keywords).as_bytes())?;
                command.args(["import", "batch.jsonl"])
            }
            Call::Delete { ids } => command.arg("delete").args(ids),
            Call::GetContent { id } => command.args(["get", id]),
            Call::Search { keywords, limit } => command
                .args(["search", "--json"])
                .args(limit.map(|limit| format!("--limit={limit}")))
                .args(keywords),
        };
        Ok(command)
    }

    fn write_input(&self, name: &str, bytes: &[u8]) -> Result<(), BenchError> {
        std::fs::write(self.directory.join(name), bytes)
            .map_err(BenchError::for_file(Path::new(name)))
    }
}

/// Creates a command that runs this executable.
pub(super) fn create_command() -> Result<Command, BenchError> {
    let program =
        std::env::current_exe().map_err(|error| BenchError::Command(error.to_string()))?;
    Ok(Command::new(program))
}

/// Passes the standard output of `command` to `receive_chunk`. A failure has its standard error.
async fn run_command(mut command: Command, mut receive_chunk: impl FnMut(&[u8])) -> io::Result<()> {
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let stdout = child.stdout.take().expect("standard output is piped");
    let read_stdout = ReaderStream::with_capacity(stdout, PIPE_BUFFER_BYTES)
        .map_ok(|chunk| receive_chunk(&chunk))
        .try_collect::<()>();
    let ((), output) = tokio::try_join!(read_stdout, child.wait_with_output())?;
    if !output.status.success() {
        return Err(io::Error::other(String::from_utf8_lossy(&output.stderr)));
    }
    Ok(())
}

pub(super) async fn send_request(pool: &GatewayPool, request: &Request) -> Result<(), BenchError> {
    pool.select_gateway().send_request(request, Instant::now() + REQUEST_TIMEOUT).await?;
    Ok(())
}

pub(super) fn encode_import(ids: &[String], keywords: &[&str]) -> String {
    let keywords = json!(keywords).to_string();
    ids.iter().map(|id| format!("{{\"id\":\"{id}\",\"keywords\":{keywords}}}\n")).collect()
}

fn build_request(call: Call) -> Request {
    match call {
        Call::Put { id, keywords, content } if content.is_empty() => {
            requests::build_put(id, keywords)
        }
        Call::Put { id, keywords, content } => requests::build_file_put(id, keywords, &content),
        Call::PutBatch { ids, keywords } => {
            requests::build_batch(ids.iter().map(|id| (id.as_str(), Some(keywords))))
        }
        Call::Delete { ids: [id] } => requests::build_delete(id),
        Call::Delete { ids } => {
            requests::build_batch::<&str>(ids.iter().map(|id| (id.as_str(), None)))
        }
        Call::GetContent { id } => {
            Request::new(Method::GET, requests::get_document_path(id) + "/content", "")
        }
        Call::Search { keywords, limit } => requests::build_search(keywords, limit),
    }
}

async fn call_library(client: &Client, call: Call<'_>) -> sealdex_client::Result<Output> {
    let copy_keywords =
        |keywords: &[&str]| keywords.iter().map(|&keyword| keyword.to_owned()).collect();
    let create_document = |id: &str, keywords, body| Document {
        id: id.to_owned(),
        keywords: copy_keywords(keywords),
        body,
    };
    let mut output = Output::default();
    match call {
        Call::Put { id, keywords, content } => {
            let body = if content.is_empty() {
                Body::Empty
            } else {
                let (name, media_type) = (id.to_owned(), "application/octet-stream".to_owned());
                Body::File {
                    name,
                    media_type,
                    words: Vec::new(),
                    content: content.into(),
                    source: None,
                    extracted: Some(Default::default()),
                }
            };
            client.put_document(create_document(id, keywords, body)).await?;
        }
        Call::PutBatch { ids, keywords } => {
            let documents = ids.iter().map(|id| create_document(id, keywords, Body::Empty));
            client.apply_batch(documents.map(Operation::Put).collect(), None).await?;
        }
        Call::Delete { ids } => {
            client.apply_batch(ids.iter().cloned().map(Operation::Delete).collect(), None).await?;
        }
        Call::GetContent { id } => {
            if let Some(document) = client.get_document(id).await? {
                let chunks: Vec<Bytes> = client.read_content(&document).try_collect().await?;
                output.content = chunks.concat().into();
            }
        }
        Call::Search { keywords, limit } => {
            let request =
                SearchRequest { keywords: copy_keywords(keywords), limit, ..Default::default() };
            let (mut results, mut numbers) = (client.search(request).await?, Vec::new());
            while let Some(ids) = results.next_ids().await? {
                numbers.extend(
                    ids.iter().map(|id| parse_number_suffix(id).unwrap_or(UNKNOWN_DOCUMENT)),
                );
            }
            output.answer =
                Answer { count: results.count(), numbers: numbers.into(), ..Answer::default() };
        }
    }
    Ok(output)
}

/// Parses the number of a corpus ID, or of a corpus ID after a prefix that ends with `_`.
fn parse_number_suffix(id: &str) -> Option<u32> {
    DocumentId::parse_number(id.as_bytes())
        .or_else(|| DocumentId::parse_number(id.rsplit_once('_')?.1.as_bytes()))
}
