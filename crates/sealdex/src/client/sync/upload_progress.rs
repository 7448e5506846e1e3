//! Shows how far the upload of a large file is, which can take hours for a mailbox.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use indicatif::{HumanBytes, ProgressBar};
use reqwest::Method;
use sealdex_api::SearchBody;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use crate::client::GatewayClient;
use crate::client::output::{escape_text, format_count};

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The time between two counts of the members, each of which is a search.
const MESSAGE_INTERVAL: Duration = Duration::from_secs(10);
const MIN_REPORTED_BYTES: u64 = 16 << 20;

#[derive(Deserialize)]
struct CountReply {
    count: u64,
}

/// One file's part of the progress bar. Dropping it completes that part.
pub(super) struct UploadProgress {
    /// The bytes of the file that the current attempt has sent.
    pub sent_bytes: Arc<AtomicU64>,
    bar: ProgressBar,
    length: u64,
    shown_bytes: AtomicU64,
}

impl UploadProgress {
    pub fn new(bar: ProgressBar, length: u64) -> Self {
        Self { sent_bytes: Arc::default(), bar, length, shown_bytes: AtomicU64::new(0) }
    }

    /// Shows the bytes that were sent of the document `id`, and then the number of its members.
    pub async fn show_until_dropped(&self, gateway: &GatewayClient, id: &str) -> Infallible {
        if self.length < MIN_REPORTED_BYTES {
            return std::future::pending().await;
        }
        let mut last_message_time = Instant::now();
        loop {
            sleep(UPDATE_INTERVAL).await;
            let sent_bytes = self.sent_bytes.load(Relaxed).min(self.length);
            self.advance_bar(sent_bytes);
            if last_message_time.elapsed() < MESSAGE_INTERVAL {
                continue;
            }
            let state = match sent_bytes < self.length {
                true => format!("{} of {} sent", HumanBytes(sent_bytes), HumanBytes(self.length)),
                false => describe_members(gateway, id).await,
            };
            self.bar.set_message(format!("{}: {state}", escape_text(id)));
            if self.bar.is_hidden() {
                eprintln!("{:.0?}: {}", self.bar.elapsed(), self.bar.message());
            }
            last_message_time = Instant::now();
        }
    }

    fn advance_bar(&self, position: u64) {
        self.bar.inc(position.saturating_sub(self.shown_bytes.fetch_max(position, Relaxed)));
    }
}

impl Drop for UploadProgress {
    fn drop(&mut self) {
        self.advance_bar(self.length);
    }
}

async fn describe_members(gateway: &GatewayClient, id: &str) -> String {
    let body =
        SearchBody { container_id: Some(id.into()), limit: Some(0), ..SearchBody::default() };
    match gateway.send_json(Method::POST, "/v1/search", &body).await {
        Ok(CountReply { count: count @ 1.. }) => {
            format!("{} stored", format_count(count, "member"))
        }
        // The upload reports any failure that matters.
        _ => "sent, and being stored".into(),
    }
}
