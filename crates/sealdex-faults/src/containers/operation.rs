//! What each operation of the test defines, and how one is retried until its reply is certain.

use std::fmt::Debug;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::future::BoxFuture;
use reqwest::RequestBuilder;

use super::matter::Matter;
use super::model::{Caller, Hold, Model};
use crate::gateway_client::{GatewayClient, send_request};
use crate::history::Outcome;
use crate::retry::RECOVERY_TIMEOUT;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Reply {
    Applied,
    /// Any status from 400 to 412. Nothing has changed.
    Refused,
    /// A 409 which says that a later hold has kept the change from some members.
    Incomplete,
    /// What a read has returned, in its `Debug` form.
    Value(String),
}

impl Reply {
    pub fn from_value(value: impl Debug) -> Self {
        Self::Value(format!("{value:?}"))
    }
}

pub(super) trait Operation: Debug + Send + Sync {
    /// Returns the expected reply. The changes to `model` are dropped if that is [`Reply::Refused`].
    fn apply_to_model(&self, model: &mut Model) -> Reply;

    /// Whether the operation may be refused in `model`, although [`Self::apply_to_model`] succeeds.
    fn may_be_refused(&self, _model: &Model) -> bool {
        false
    }

    /// Runs before the step, while the matter is idle.
    fn prepare_request<'a>(&'a mut self, _matter: &'a Matter) -> BoxFuture<'a, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Returns one attempt. `gateway` has the key of [`Self::get_caller`].
    fn build_request(&self, matter: &Matter, gateway: &GatewayClient) -> Result<RequestBuilder>;

    /// Converts the body of a reply with status 200.
    fn parse_reply(&self, _matter: &Matter, _body: Bytes) -> Result<Reply> {
        Ok(Reply::Applied)
    }

    fn get_caller(&self) -> Caller {
        Caller::Admin
    }

    /// Returns the hold that the operation places.
    fn get_hold(&self) -> Option<Hold> {
        None
    }

    /// Whether the second operation of the step must wait until the first has a visible effect.
    fn needs_ordered_start(&self) -> bool {
        false
    }
}

/// The certain reply to an operation.
pub(super) struct Completion {
    pub reply: Reply,
    /// The error of a refusal.
    pub message: String,
    /// Whether an attempt with an unknown outcome has preceded it.
    pub is_retry: bool,
}

/// Sends `operation` to `gateway`. After an unknown outcome, the retries go to the healthy gateway.
pub(super) async fn complete_operation<'a>(
    operation: &dyn Operation,
    matter: &'a Matter,
    mut gateway: &'a GatewayClient,
) -> Result<Completion> {
    let (key, deadline) =
        (format!("{:x}", rand::random::<u128>()), Instant::now() + RECOVERY_TIMEOUT);
    let mut is_retry = false;
    loop {
        let request =
            operation.build_request(matter, &matter.authorize(gateway, operation.get_caller()))?;
        let error = match send_request(request.header("Idempotency-Key", &key)).await {
            Ok(body) => {
                let reply = operation.parse_reply(matter, body)?;
                return Ok(Completion { reply, message: String::new(), is_retry });
            }
            Err(error) => error,
        };
        if error.is_rejection() {
            let is_incomplete = error.message.contains("but not all of its members");
            let reply = if is_incomplete { Reply::Incomplete } else { Reply::Refused };
            return Ok(Completion { reply, message: error.message, is_retry });
        } else if error.status == Some(500) || Instant::now() > deadline {
            bail!("{operation:?} got {error}");
        } else if error.outcome == Outcome::Unknown {
            (gateway, is_retry) = (&matter.healthy_gateway, true);
        }
        let is_own =
            !error.message.contains("the container") || error.message.contains(&matter.name);
        ensure!(is_own, "{operation:?} waits for another matter: {error}");
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
