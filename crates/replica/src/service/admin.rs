//! Reads of the settings that administration commands change. The commands are ordinary writes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use zledger_types::Administration;
use zledger_types::service::{RegionSettings, ServiceError};

use super::Service;
use crate::Ports;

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

    /// Returns how long a request waits for a leader and a majority.
    pub fn get_request_timeout(&self) -> Duration {
        Duration::from_micros(self.context.settings.get_request_timeout_us())
    }

    /// Reads the region's settings, linearizably.
    pub async fn read_settings(&self) -> Result<RegionSettings, ServiceError> {
        self.wait_until_current().await?;
        let view = self.context.history.get_view();
        let (administration, link) =
            (view.administration.clone(), self.context.get_link_settings(&view));
        let disabled_detours = self.context.settings.disabled_detours.clone();
        Ok(RegionSettings { administration, link, disabled_detours, time_ms: self.get_unix_ms() })
    }
}
