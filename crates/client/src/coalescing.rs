//! Sends concurrent calls of `Client::send_transfer` as one batch request.
//!
//! The first call opens a group, which closes as soon as the runtime has run the tasks that were
//! ready. No call waits for a timer or for another request's reply. The batch fails over while no
//! replica answers. After any error reply, each call continues alone with the rest of its timeout, and
//! so gets its own error and its own `Retry-After`. See `journal/client-load.md`.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures_util::future::join_all;
use http::uri::PathAndQuery;
use parking_lot::Mutex;
use tokio::{runtime, sync::oneshot, time::Instant};
use zledger_api::{BatchReply, BatchResult, Outcome, Uuid};

use crate::{
    Error,
    client::decode_reply,
    operations::build_write,
    region::{ConnectionClass, Region},
    replies::{check_field, create_unverified_write_error},
    retry::{Call, RetryPolicy},
};

/// A replica parses this many items without a change of thread, and queues them as a small write.
const MAX_ITEM_COUNT: usize = 32;
/// A larger transfer is sent alone, so that a batch delays no ping or request on its connection.
const MAX_ITEM_BYTES: usize = 512;
/// How long calls are sent alone after a batch has failed. A replica penalizes refused batches.
const SUSPENSION: Duration = Duration::from_secs(1);

/// What a batch means for one of its calls.
enum ItemResult {
    Final(Result<Outcome<Uuid>, Error>),
    SendAlone { may_have_applied: bool },
}

struct Item {
    id: Uuid,
    body: Bytes,
    result_sender: oneshot::Sender<ItemResult>,
}

/// Calls that share a batch. Its task owns it.
struct Group {
    /// Another runtime may be idle, and would then never send the batch.
    runtime_id: runtime::Id,
    timeout: Duration,
    /// `None` once the group is closed.
    items: Mutex<Option<Vec<Item>>>,
}

/// The groups of one region that calls can join.
#[derive(Default)]
pub(crate) struct Coalescer {
    groups: Vec<Weak<Group>>,
    suspension_end: Option<Instant>,
}

impl Coalescer {
    /// Returns the group that it has opened, if `item` fits no other.
    fn add_item(&mut self, item: Item, timeout: Duration) -> Option<Arc<Group>> {
        let runtime_id = runtime::Handle::current().id();
        let mut item = Some(item);
        self.groups.retain(|group| {
            let Some(group) = group.upgrade() else { return false };
            let Some(items) = &mut *group.items.lock() else { return false };
            if (group.runtime_id, group.timeout) == (runtime_id, timeout) {
                items.extend(item.take_if(|item| items.iter().all(|other| other.id != item.id)));
            }
            items.len() < MAX_ITEM_COUNT
        });
        let group = Arc::new(Group { runtime_id, timeout, items: Mutex::new(Some(vec![item?])) });
        self.groups.push(Arc::downgrade(&group));
        Some(group)
    }

    fn is_suspended(&self, now: Instant) -> bool {
        self.suspension_end.is_some_and(|end| now < end)
    }
}

/// Executes `call`, which sends the transfer `id`, and returns its unverified outcome.
pub(crate) async fn execute_coalesced_transfer(
    call: &Call,
    id: Uuid,
    region: &Arc<Region>,
    policy: RetryPolicy,
) -> Result<Outcome<Uuid>, Error> {
    let start_time = Instant::now();
    if call.body.len() > MAX_ITEM_BYTES || region.coalescer.lock().is_suspended(start_time) {
        return decode_reply(call, &call.execute(region, policy).await?);
    }
    let (result_sender, result_receiver) = oneshot::channel();
    let item = Item { id, body: call.body.clone(), result_sender };
    let new_group = region.coalescer.lock().add_item(item, policy.timeout);
    if let Some(group) = new_group {
        tokio::spawn(send_group(group, region.clone(), start_time));
    }
    let may_have_applied = match result_receiver.await {
        Ok(ItemResult::Final(result)) => return result,
        Ok(ItemResult::SendAlone { may_have_applied }) => may_have_applied,
        Err(_) => return Err(Error::OutcomeUnknown("the runtime shut down".into())),
    };
    let policy = policy.deduct_time(start_time.elapsed());
    decode_reply(call, &call.resume(region, policy, may_have_applied).await?)
}

/// `start_time` is that of the group's first call.
async fn send_group(group: Arc<Group>, region: Arc<Region>, start_time: Instant) {
    tokio::task::yield_now().await;
    let mut items = group.items.lock().take().unwrap_or_default();
    items.retain(|item| !item.result_sender.is_closed());
    let item_count = items.len();
    if item_count <= 1 {
        return send_results(items, [ItemResult::SendAlone { may_have_applied: false }]);
    }
    let call = build_batch(&items);
    let policy = RetryPolicy {
        timeout: group.timeout.saturating_sub(start_time.elapsed()),
        retries_enabled: true,
        restarts_timeout: |_| false,
    };
    let reply = tokio::select! {
        reply = call.execute(&region, policy) => reply,
        _ = join_all(items.iter_mut().map(|item| item.result_sender.closed())) => return,
    };
    match reply.and_then(|body| decode_results(&call, &body, item_count)) {
        Ok(reply) => {
            let results = reply.results.into_iter().zip(&items).map(|(result, item)| {
                let (BatchResult::Recorded(Outcome { id, .. }) | BatchResult::Failed { id, .. }) =
                    result;
                let check = check_field("id", id, item.id);
                let result = check
                    .map_err(create_unverified_write_error)
                    .and_then(|()| result.into_result().map_err(Error::Refused));
                ItemResult::Final(result)
            });
            let results: Vec<_> = results.collect();
            send_results(items, results);
        }
        Err(error) => {
            region.coalescer.lock().suspension_end = Some(Instant::now() + SUSPENSION);
            // An error reply can be about another item, so only a timeout is a call's result.
            let is_final = error.get_problem().is_none() && start_time.elapsed() >= group.timeout;
            let create_result = || match is_final {
                true => ItemResult::Final(Err(error.clone())),
                false => ItemResult::SendAlone { may_have_applied: error.is_outcome_unknown() },
            };
            send_results(items, std::iter::repeat_with(create_result));
        }
    }
}

/// Each outcome has its own receipt, as in the reply to a single request.
fn build_batch(items: &[Item]) -> Call {
    let bodies: Vec<_> = items.iter().map(|item| &*item.body).collect();
    let body = [br#"{"items":["#, &*bodies.join(&b','), b"]}"].concat();
    let path = PathAndQuery::from_static("/v1/transfers/batch");
    Call { is_coalesced: true, ..build_write(path, body.into(), ConnectionClass::Single) }
}

fn decode_results(call: &Call, body: &[u8], item_count: usize) -> Result<BatchReply<Uuid>, Error> {
    let reply: BatchReply<Uuid> = decode_reply(call, body)?;
    let check = check_field("the item count", reply.results.len(), item_count);
    check.map(|()| reply).map_err(create_unverified_write_error)
}

fn send_results(items: Vec<Item>, results: impl IntoIterator<Item = ItemResult>) {
    for (item, result) in items.into_iter().zip(results) {
        // The caller may have dropped its call.
        _ = item.result_sender.send(result);
    }
}
