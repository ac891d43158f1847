//! Ends drain limits by the monotonic clock while ledger time, in which their ends are stated,
//! stands still. Only the published view omits them, and the replicated state does not change.

use std::collections::BTreeMap;
use std::sync::Arc;

use zledger_types::{AdminAction, Administration, RegionId, Request};

#[derive(Default)]
pub(crate) struct DrainExpiry {
    /// By source, the monotonic time in milliseconds at which its limit has lasted its duration.
    end_times_ms: BTreeMap<RegionId, u64>,
    /// The last replicated settings that had an ended limit, and their copy without it.
    cache: Option<(Arc<Administration>, Arc<Administration>)>,
}

impl DrainExpiry {
    /// Restarts the timer of each limit that `requests` set. It can equal the previous one.
    pub fn restart_timers(&mut self, requests: &[Request]) {
        for request in requests {
            if let Request::Administer(command) = request
                && let AdminAction::LimitDrain { source, .. } = command.action
            {
                self.end_times_ms.retain(|&peer, _| source.is_some_and(|it| it != peer));
            }
        }
    }

    /// Removes the limits that have lasted their duration at the monotonic time `now_ms`, although
    /// the ledger's Unix time `ledger_ms` is before their end.
    pub fn remove_ended_limits(
        &mut self,
        administration: &mut Arc<Administration>,
        ledger_ms: u64,
        now_ms: u64,
    ) {
        let mut ended_sources = Vec::new();
        for (&source, limit) in &administration.drain_limits {
            let remaining_ms = limit.expires_at_ms.saturating_sub(ledger_ms);
            let end_ms = self.end_times_ms.entry(source).or_insert(u64::MAX);
            *end_ms = now_ms.saturating_add(remaining_ms).min(*end_ms);
            if remaining_ms > 0 && *end_ms <= now_ms {
                ended_sources.push(source);
            }
        }
        if ended_sources.is_empty() {
            return;
        }
        self.cache.take_if(|(original, _)| !Arc::ptr_eq(original, administration));
        let (_, copy) =
            self.cache.get_or_insert_with(|| (administration.clone(), administration.clone()));
        if ended_sources.iter().any(|it| copy.drain_limits.contains_key(it)) {
            Arc::make_mut(copy).drain_limits.retain(|it, _| !ended_sources.contains(it));
        }
        *administration = copy.clone();
    }
}
