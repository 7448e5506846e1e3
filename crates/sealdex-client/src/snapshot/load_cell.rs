//! A value whose load outlives the request that started it.
//!
//! The oldest waiter starts a load, and is also the first to time out. If that cancelled the load, a
//! queue of searches would restart a large download for as long as new ones arrive.

use std::sync::{Arc, OnceLock};

use sealdex_transport::panics::catch_panic;
use sealdex_transport::runtimes::get_large_runtime;
use tokio::sync::{Mutex, oneshot};

use crate::cluster::Cluster;
use crate::{Error, Result};

pub(super) struct LoadCell<T> {
    value: OnceLock<T>,
    /// Held by the task of the running load.
    loading: Arc<Mutex<()>>,
}

impl<T> Default for LoadCell<T> {
    fn default() -> Self {
        Self { value: OnceLock::new(), loading: Arc::default() }
    }
}

impl<T: Send + Sync + 'static> LoadCell<T> {
    #[inline]
    pub fn get(&self) -> Option<&T> {
        self.value.get()
    }

    pub fn is_loaded(&self) -> bool {
        self.get().is_some()
    }

    /// Returns the value. Unless a running load provides it, this spawns `create_load()`, which only
    /// the client's shutdown cancels.
    pub async fn get_or_load<F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        cluster: &Cluster,
        create_load: impl FnOnce() -> F,
    ) -> Result<&T> {
        if let Some(value) = self.get() {
            return Ok(value);
        }
        let guard = self.loading.clone().lock_owned().await;
        if !self.is_loaded() {
            let (cell, load) = (self.clone(), Box::pin(create_load()));
            let (sender, receiver) = oneshot::channel();
            cluster.context.spawn_task_on(get_large_runtime(), async move {
                let result = catch_panic(load).await.unwrap_or_else(|panic| Err(panic.into()));
                let result = result.map(|value| _ = cell.value.set(value));
                drop(guard);
                _ = sender.send(result);
            });
            let reason = "the load of a run was interrupted";
            receiver.await.map_err(|_| Error::Unavailable { reason: reason.into() })??;
        }
        Ok(self.get().expect("the load has succeeded"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::start_cluster;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn panicked_load_is_an_internal_error_and_can_be_repeated() {
        let (_servers, client) = start_cluster(1).await;
        let (cell, cluster) = (Arc::new(LoadCell::<u8>::default()), &client.0.cluster);
        let result = cell.get_or_load(cluster, || async { panic!() }).await;
        assert!(matches!(result, Err(Error::Internal { .. })), "{result:?}");
        assert_eq!(cell.get_or_load(cluster, || async { Ok(1) }).await.unwrap(), &1);
    }
}
