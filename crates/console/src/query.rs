//! A repeated query whose reply nobody waits for beyond a deadline.

use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

/// Has at most one request in flight, which outlives a poll if its source is slow or silent.
pub(crate) struct Query<Reply>(Option<JoinHandle<Reply>>);

impl<Reply> Default for Query<Reply> {
    fn default() -> Self {
        Self(None)
    }
}

impl<Reply: Send + 'static> Query<Reply> {
    /// Sends `request` unless one is in flight. Returns the newest reply that has arrived since the
    /// previous poll and by `deadline`.
    pub async fn poll_reply(
        &mut self,
        request: impl Future<Output = Reply> + Send + 'static,
        deadline: Instant,
    ) -> Option<Reply> {
        let mut reply = None;
        if let Some(task) = self.0.take_if(|task| task.is_finished()) {
            reply = Some(task.await.expect("a request does not panic"));
        }
        let task = self.0.get_or_insert_with(|| tokio::spawn(request));
        if let Ok(result) = timeout_at(deadline, task).await {
            (self.0, reply) = (None, Some(result.expect("a request does not panic")));
        }
        reply
    }
}

impl<Reply> Drop for Query<Reply> {
    fn drop(&mut self) {
        self.0.iter().for_each(JoinHandle::abort);
    }
}
