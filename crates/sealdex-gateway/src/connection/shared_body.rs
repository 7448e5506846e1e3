//! A request body whose rest the connection can inspect after the handler has returned.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::limits::{DISCARDED_BODY_TIMEOUT, MAX_DISCARDED_BODY_BYTES};

/// Holds `None` after the last frame.
#[derive(Clone)]
pub(super) struct SharedBody(Arc<Mutex<Option<Incoming>>>);

impl SharedBody {
    pub fn new(body: Incoming) -> Self {
        Self(Arc::new(Mutex::new(Some(body))))
    }

    /// Discards the unread part if it is small and arrives promptly. Returns whether it has ended.
    pub async fn discard_rest(self) -> bool {
        let rest = Limited::new(self, MAX_DISCARDED_BODY_BYTES).collect();
        matches!(timeout(DISCARDED_BODY_TIMEOUT, rest).await, Ok(Ok(_)))
    }
}

impl Body for SharedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let mut body = self.0.lock();
        let Some(incoming) = body.as_mut() else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(incoming).poll_frame(context));
        if frame.is_none() {
            *body = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.0.lock().as_ref().is_none_or(Body::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.lock().as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}
