//! The refusals of new requests that depend only on this replica's executed state and its disk.

use zledger_types::service::ServiceError;
use zledger_types::view::ChannelView;
use zledger_types::{AdminAction, BankId, ProtocolVersion, RegionId, Request, ThresholdChange};

use super::Service;
use crate::Ports;

impl<P: Ports> Service<P> {
    /// Checks the unrecorded `requests` of `bank`. The state may be stale, so a caller repeats a
    /// refused check after a linearizable read.
    pub(super) fn check_admission(
        &self,
        bank: BankId,
        requests: &[Request],
    ) -> Result<(), ServiceError> {
        self.check_own_history(requests)?;
        self.check_approval(requests)?;
        self.check_dual_control(requests)?;
        self.check_disk_limit(requests)?;
        self.check_channels(bank, requests)
    }

    /// Refuses all but an operator's commands once the region is known to have lost or forked its
    /// history, because money that it has forgotten to debit could be spent again. An operator can
    /// freeze accounts, and then accept that risk, but not ahead of the alarm.
    fn check_own_history(&self, requests: &[Request]) -> Result<(), ServiceError> {
        let is_command = |request: &Request| match request.get_operation() {
            Request::ChangeAccount(change) => change.is_by_operator,
            request => matches!(request, Request::Administer(_)),
        };
        let is_resumption =
            Request::find_sole_action(requests) == Some(&AdminAction::ResumeLocalWrites);
        match self.context.get_history_alarm_kind() {
            None if is_resumption => Err(ServiceError::Unsupported(
                "the region has no alarm about its own history, and so accepts writes".to_owned(),
            )),
            Some(_) if self.get_administration().has_resumed_local_writes => Ok(()),
            Some(kind) if !requests.iter().all(is_command) => Err(ServiceError::Stopped(format!(
                "the region accepts no write, because it has a {} alarm about its own history",
                kind.as_str()
            ))),
            _ => Ok(()),
        }
    }

    /// Refuses the commands that the rules of version 4 would execute around the second approval.
    fn check_dual_control(&self, requests: &[Request]) -> Result<(), ServiceError> {
        let Some(action) = Request::find_sole_action(requests) else { return Ok(()) };
        let administration = self.get_administration();
        let approvals = &administration.approvals;
        let has_usage = |currency| {
            let threshold = approvals.thresholds.get(&currency);
            threshold.is_some_and(|it| it.advance_to(self.get_unix_ms()).used_amount > 0)
        };
        let cause = match *action {
            _ if administration.protocol_version >= ProtocolVersion::V5 => return Ok(()),
            AdminAction::ChangeDirectory(ref changes) if approvals.is_required_for(changes) => {
                "while a threshold is set, a change of routing needs an approval"
            }
            AdminAction::SetApprovalThreshold(ThresholdChange { currency, amount: Some(1..) })
                if has_usage(currency) =>
            {
                "a threshold above 0 must keep today's usage"
            }
            _ => return Ok(()),
        };
        Err(ServiceError::Unsupported(format!(
            "{cause}, which needs protocol version 5; run `zledger admin activate-version 5`"
        )))
    }

    /// Refuses new cross-region transfers, which oblige later writes, unless the disk has space for
    /// the endings of the open ones.
    fn check_disk_limit(&self, requests: &[Request]) -> Result<(), ServiceError> {
        let is_cross_region =
            |request| get_destination(request).is_some_and(|it| it != self.context.region());
        if !requests.iter().any(is_cross_region) {
            return Ok(());
        }
        let (available_bytes, ending_bytes) = self.context.limiter.get_disk_space();
        let limit = self.context.settings.min_available_bytes;
        let lacks_reserve =
            ending_bytes > 0 && available_bytes.saturating_sub(ending_bytes) < limit;
        if lacks_reserve || self.context.health.is_low_on_space() {
            return Err(ServiceError::Overloaded(format!(
                "the replica's free disk space is below min_available_bytes, {limit}, plus \
                 {ending_bytes} bytes for the endings of the open holds"
            )));
        }
        Ok(())
    }

    /// Refuses new transfers to a region whose channel is stopped, so that the hold could never
    /// end, and those beyond the bank's share of its outbox. Local transfers are unaffected.
    fn check_channels(&self, bank: BankId, requests: &[Request]) -> Result<(), ServiceError> {
        let (context, view) = (&self.context, self.context.history.get_view());
        let get_name = |region: RegionId| context.genesis.get_region_name(region);
        for region in context.genesis.region_ids().filter(|&region| region != context.region()) {
            let is_for_region = |request: &&Request| get_destination(request) == Some(region);
            let new_count = requests.iter().filter(is_for_region).count() as u64;
            if new_count == 0 {
                continue;
            }
            let get_alarm = |region: RegionId| view.peers[region.index()].alarm.as_ref();
            if let Some(alarm) = get_alarm(region).or(get_alarm(context.region())) {
                return Err(ServiceError::Stopped(format!(
                    "the channel to {} is stopped by an alarm about {}",
                    get_name(region),
                    get_name(alarm.region)
                )));
            }
            let limit = context.get_link_settings(&view).max_buffered_count;
            if !view.channels[region.index()].can_buffer(bank, new_count, limit) {
                let cause = match ChannelView::default().can_buffer(bank, new_count, limit) {
                    true => "has used".to_owned(),
                    false => format!("must split this batch: its {new_count} new transfers exceed"),
                };
                return Err(ServiceError::Overloaded(format!(
                    "bank {} {cause} its share of the outbox for {}, whose max_buffered_count is \
                     {limit} transfers",
                    bank.0,
                    get_name(region)
                )));
            }
        }
        Ok(())
    }
}

/// Returns the region that `request` credits, if it is a transfer.
fn get_destination(request: &Request) -> Option<RegionId> {
    match request {
        Request::Transfer(transfer) => Some(transfer.credit_account.region()),
        _ => None,
    }
}
