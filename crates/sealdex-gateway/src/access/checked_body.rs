//! A request body that ends only once its caller has been checked again.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use sealdex_client::{Attempt, Client};

use crate::error::ApiError;

/// Each field is `None` once it has ended.
struct CheckedBody {
    body: Option<Body>,
    check: Option<BoxFuture<'static, Result<(), ApiError>>>,
}

/// Makes `body` fail at its end if the caller of `attempt` has lost access by then, through any
/// gateway. The caller decides how long after the head that is.
pub(crate) fn check_access_at_end(body: Body, client: Client, attempt: Attempt) -> Body {
    if body.is_end_stream() {
        return body;
    }
    let check = async move {
        client.synchronize().await?;
        Ok(attempt.check_access()?)
    };
    Body::new(CheckedBody { body: Some(body), check: Some(check.boxed()) })
}

impl HttpBody for CheckedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if let Some(body) = &mut self.body {
            let frame = ready!(Pin::new(body).poll_frame(context));
            // Trailers end a body too.
            if frame.as_ref().is_some_and(|frame| !frame.as_ref().is_ok_and(Frame::is_trailers)) {
                return Poll::Ready(frame);
            }
            self.body = None;
        }
        let Some(check) = &mut self.check else { return Poll::Ready(None) };
        let result = ready!(check.poll_unpin(context));
        self.check = None;
        Poll::Ready(result.err().map(|error| Err(axum::Error::new(error))))
    }

    fn size_hint(&self) -> SizeHint {
        self.body.as_ref().map_or(SizeHint::with_exact(0), HttpBody::size_hint)
    }
}
