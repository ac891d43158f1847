//! Reads of the settings that administration commands change. The commands are ordinary writes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_channel::oneshot;
use zledger_types::service::{RegionSettings, ServiceError};
use zledger_types::{
    AdminAction, Administration, BankId, Event, Request, RequestKey, TransferId, get_unix_ms,
};

use super::Service;
use crate::history::Side;
use crate::{ConsensusInput, Ports};

impl<P: Ports> Service<P> {
    /// Returns the replicated settings as far as this replica has executed, without waiting.
    pub fn get_administration(&self) -> Arc<Administration> {
        self.context.history.get_view().administration.clone()
    }

    /// Makes the replica transfer the leadership from now on, whenever it has it.
    pub fn begin_shutdown(&self) {
        self.context.health.is_stopping.store(true, Ordering::Relaxed);
    }

    /// Returns the region's time, which no single machine's clock decides.
    pub fn get_unix_ms(&self) -> u64 {
        self.context.read_time(self.ports.now()).unix_ms
    }

    /// Returns the time of a majority's clocks, confirmed or not.
    pub fn get_wall_clock_ms(&self) -> u64 {
        self.context.clock.lock().estimate_time(self.ports.now()).wall_clock_ms
    }

    /// Waits until the estimate of the time accounts for any pause of this machine before this call.
    pub async fn check_clock(&self) -> Result<(), ServiceError> {
        let (reply, receiver) = oneshot::channel();
        self.ports.send(ConsensusInput::CheckClock { reply, deadline_us: self.get_deadline_us() });
        receiver.await.map_err(|_| self.describe_unavailability())
    }

    /// Returns how long a request waits for a leader and a majority.
    pub fn get_request_timeout(&self) -> Duration {
        Duration::from_micros(self.context.settings.get_request_timeout_us())
    }

    /// Reads, linearizably, the action of the command that is recorded with `id`.
    pub async fn read_command(&self, id: TransferId) -> Result<Option<AdminAction>, ServiceError> {
        self.wait_until_current().await?;
        let key = RequestKey { bank: BankId::TREASURY, id };
        self.read_blocks(key.bank, 1, &mut Vec::new(), move |reader| {
            let mut action = None;
            reader.find_events(Side::Source, &[key], |_, _, event| {
                if let Event::Request { request, .. } = event
                    && let Request::Administer(command) = &*request
                {
                    action = Some(command.action.clone());
                }
            })?;
            Ok(action)
        })
        .await
    }

    /// Reads the region's settings, linearizably.
    pub async fn read_settings(&self) -> Result<RegionSettings, ServiceError> {
        self.wait_until_current().await?;
        let view = self.context.history.get_view();
        let (administration, link) =
            (view.administration.clone(), self.context.get_link_settings(&view));
        let disabled_detours = self.context.settings.disabled_detours.clone();
        let ledger_ms = get_unix_ms(self.context.executor.get().executed_time_ms);
        let time_ms = self.get_unix_ms().max(ledger_ms);
        Ok(RegionSettings { administration, link, disabled_detours, time_ms })
    }
}
