//! Moves an HTTP connection off the threads of small searches while it transfers a large body.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;

use axum::body::HttpBody;
use futures::future::BoxFuture;
use sealdex_transport::runtimes::get_large_runtime;
use tokio_util::task::AbortOnDropHandle;

use super::prefetch::prefetch_for_writing;

const MAX_SMALL_BODY_BYTES: u64 = 256 << 10;

/// Whether a connection's latest request or response has a large body.
#[derive(Clone, Default)]
pub(crate) struct Migration(Arc<AtomicBool>);

impl Migration {
    pub fn record_body(&self, body: &impl HttpBody) {
        let is_large = body.size_hint().upper().is_none_or(|bytes| bytes > MAX_SMALL_BODY_BYTES);
        self.0.store(is_large, Ordering::Relaxed);
    }

    /// Runs `connection` to its end, on the runtime that suits its latest body.
    pub async fn run_connection(self, mut connection: BoxFuture<'static, ()>) {
        while let Some(unfinished) = self.clone().poll_while(false, connection).await {
            let task = get_large_runtime().spawn(self.clone().poll_while(true, unfinished));
            let Ok(Some(unfinished)) = AbortOnDropHandle::new(task).await else { return };
            connection = unfinished;
        }
    }

    /// Polls `connection` while its state is `is_large`, and returns it unless it has ended.
    async fn poll_while(
        self,
        is_large: bool,
        mut connection: BoxFuture<'static, ()>,
    ) -> Option<BoxFuture<'static, ()>> {
        let is_unfinished = poll_fn(|context| {
            prefetch_for_writing(&*connection);
            prefetch_for_writing(&*self.0);
            match connection.as_mut().poll(context) {
                Poll::Pending if self.0.load(Ordering::Relaxed) == is_large => Poll::Pending,
                poll => Poll::Ready(poll.is_pending()),
            }
        });
        is_unfinished.await.then_some(connection)
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;

    use super::*;

    #[tokio::test]
    async fn connection_leaves_its_thread_only_for_a_large_body() {
        let (migration, own_thread) = (Migration::default(), std::thread::current().id());
        let (recorder, (sender, receiver)) = (migration.clone(), std::sync::mpsc::channel());
        let connection = async move {
            for byte_count in [MAX_SMALL_BODY_BYTES, MAX_SMALL_BODY_BYTES + 1, 0] {
                recorder.record_body(&Body::from(vec![0; byte_count as usize]));
                tokio::task::yield_now().await;
                sender.send(std::thread::current().id() == own_thread).unwrap();
            }
        };
        migration.run_connection(Box::pin(connection)).await;
        assert_eq!(Vec::from_iter(receiver), [true, false, true]);
    }
}
