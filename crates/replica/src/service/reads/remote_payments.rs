//! What a region asks the others about ISO 20022 payments.

use std::collections::{BTreeMap, BTreeSet};

use futures_channel::oneshot;
use zledger_types::service::ServiceError;
use zledger_types::{
    AdminAction, BankId, DebitScope, DirectoryChange, LinkMode, PaymentClaim, ProtocolVersion,
    RegionId, RemoteLookup, RemotePayments, Request, Transfer, TransferId,
};

use crate::calls::{Address, CLAIM_VALIDITY_US, Call, CallResult, ClaimToken};
use crate::service::Service;
use crate::{CallInput, Ports};

/// The time that one id or key of a lookup, and its share of the result, take on a link of 256 kbit/s.
const LOOKUP_KEY_TRANSMISSION_US: u64 = 1_000;

impl<P: Ports> Service<P> {
    /// Reads, linearizably, the transfers of the sender `bank` that match `request` in the other
    /// regions that may have debited it, and claims its new ids against them. It fails unless each of
    /// those answers, or is cut off and the bank's scope lets a payment do without it.
    pub async fn find_remote_payments(
        &self,
        bank: BankId,
        request: RemoteLookup,
    ) -> Result<RemotePayments, ServiceError> {
        let administration = self.context.history.get_view().administration.clone();
        let version = administration.protocol_version;
        let is_required = match administration.get_debit_scope(&self.context.genesis, bank) {
            DebitScope::Home => !administration.debit_scopes.contains_key(&bank),
            scope => scope.requires_remote_answer(request.is_flagged),
        };
        let mut regions = self.select_regions(bank, &request, is_required)?;
        let RemoteLookup { lookup, new_ids, .. } = request;
        let item_count = lookup.ids.len() + lookup.keys.len();
        let start_calls = |regions: &[RegionId], call: Call| {
            Vec::from_iter(
                regions.iter().map(|&it| (it, self.start_call(it, call.clone(), item_count))),
            )
        };
        if !is_required && version < ProtocolVersion::V4 {
            // A leader of release 0.3 does not answer `FindPayments`, so only ids are compared there.
            let mut calls = start_calls(&regions, Call::FindUsedIds(bank, lookup.ids.clone()));
            calls.extend(start_calls(&regions, Call::ReadMemberVersions));
            let mut selected_regions = BTreeSet::new();
            for (region, receiver) in calls {
                let is_selected = match receiver.await {
                    Ok(CallResult::UsedIds(ids)) => !ids.is_empty(),
                    // The highest version is the leader's.
                    Ok(CallResult::MemberVersions(members)) => {
                        members.into_values().flatten().max() >= Some(ProtocolVersion::V4)
                    }
                    _ => self.check_missing_answer(region, false).map(|()| false)?,
                };
                selected_regions.extend(is_selected.then_some(region));
            }
            regions = Vec::from_iter(selected_regions);
        }
        let needs_claim =
            version >= ProtocolVersion::V5 && !regions.is_empty() && !new_ids.is_empty();
        let token = match needs_claim {
            true => Some(self.claim_ids(Call::OpenClaims(bank, new_ids.clone())).await?),
            false => None,
        };
        let mut calls = start_calls(&regions, Call::FindPayments(bank, lookup));
        if needs_claim {
            calls.extend(start_calls(&regions, Call::YieldClaims(bank, new_ids.clone())));
        }
        let (mut transfers, mut claimed_ids) = (Vec::<Transfer>::new(), BTreeSet::new());
        for (region, receiver) in calls {
            match receiver.await {
                Ok(CallResult::Payments(found)) => transfers.extend(found),
                Ok(CallResult::ClaimedIds(ids)) => claimed_ids.extend(ids),
                _ => self.check_missing_answer(region, is_required)?,
            }
        }
        // A payment whose id another region has recorded gets no record here.
        let recorded_ids = BTreeSet::from_iter(transfers.iter().map(|transfer| transfer.id));
        if !claimed_ids.is_subset(&recorded_ids) {
            return Err(create_claim_error());
        }
        let mut claim = None;
        if let Some(token) = token {
            let expiry_us = self.ports.now().monotonic_us + CLAIM_VALIDITY_US;
            let ids = new_ids.into_iter().filter(|id| !recorded_ids.contains(id)).collect();
            self.claim_ids(Call::ConfirmClaims(bank, ids, token)).await?;
            claim = Some(PaymentClaim { term: token.term, expiry_us });
        }
        Ok(RemotePayments { transfers, claim })
    }

    /// Returns the regions to ask for `request`. It fails if one `is_required`, and cannot answer.
    fn select_regions(
        &self,
        bank: BankId,
        request: &RemoteLookup,
        is_required: bool,
    ) -> Result<Vec<RegionId>, ServiceError> {
        let (context, view) = (&self.context, self.context.history.get_view());
        let (administration, keys) = (&view.administration, context.call_actor.get().debit_keys);
        // Both tests ignore JSON transfers, which can be the original of a flagged payment.
        let may_have_original = |region| {
            request.is_flagged
                || (administration.may_have_debits(region, bank)
                    && !keys.read().excludes_lookup(
                        (bank, region),
                        administration,
                        &request.lookup,
                    ))
        };
        let has_alarm = |region: RegionId| view.peers[region.index()].alarm.is_some();
        let mut regions = Vec::new();
        for region in context.genesis.region_ids() {
            if region == context.region() || !may_have_original(region) {
                continue;
            }
            if has_alarm(region) || has_alarm(context.region()) {
                if is_required {
                    return Err(ServiceError::Unavailable(format!(
                        "an alarm has stopped the link to {}; the treasury must first give the bank \
                         the debit scope home",
                        context.genesis.get_region_name(region)
                    )));
                }
            } else if self.is_unreachable(region) {
                self.check_missing_answer(region, is_required)?;
            } else {
                regions.push(region);
            }
        }
        Ok(regions)
    }

    /// Fails if `region` `is_required`, or should have answered because its link works.
    fn check_missing_answer(
        &self,
        region: RegionId,
        is_required: bool,
    ) -> Result<(), ServiceError> {
        if !is_required && self.is_unreachable(region) {
            return Ok(());
        }
        let name = self.context.genesis.get_region_name(region);
        Err(ServiceError::Unavailable(format!("{name} has not answered")))
    }

    /// Opens or confirms claims at this region's leader.
    async fn claim_ids(&self, call: Call) -> Result<ClaimToken, ServiceError> {
        match self.start_call(self.context.region(), call, 0).await {
            Ok(CallResult::Claims(Some(token))) => Ok(token),
            Ok(CallResult::Claims(None)) => Err(create_claim_error()),
            _ => Err(self.describe_unavailability()),
        }
    }

    /// Reads the time at which each of the settled `transfers` of `bank` was credited in its destination
    /// region. It is `None` unless that region answers, because an outcome has no time.
    pub async fn read_credit_times(
        &self,
        bank: BankId,
        transfers: Vec<(RegionId, TransferId)>,
    ) -> BTreeMap<TransferId, u64> {
        let view = self.context.history.get_view();
        let mut ids_by_region = BTreeMap::<_, Vec<_>>::new();
        for (region, id) in transfers {
            ids_by_region.entry(region).or_default().push(id);
        }
        ids_by_region.retain(|region, _| {
            view.administration.protocol_version >= ProtocolVersion::V5
                && view.peers[region.index()].alarm.is_none()
                && view.peers[region.index()].link.mode != LinkMode::Autonomous
        });
        let calls = ids_by_region.into_iter().map(|(region, ids)| {
            let (source, id_count) = (self.context.region(), ids.len());
            self.start_call(region, Call::ReadCreditTimes(bank, source, ids), id_count)
        });
        let mut times_ms = BTreeMap::new();
        for receiver in Vec::from_iter(calls) {
            if let Ok(CallResult::CreditTimes(found)) = receiver.await {
                times_ms.extend(found);
            }
        }
        times_ms
    }

    /// Fails if `requests` give a bank of another region the scope `any`, and that region lacks it. The
    /// home region would not ask this one for the payments that it then makes.
    pub(in crate::service) async fn check_debit_scope_command(
        &self,
        requests: &[Request],
    ) -> Result<(), ServiceError> {
        let actions = requests.iter().filter_map(|request| match request.get_operation() {
            Request::Administer(command) => Some(&command.action),
            _ => None,
        });
        for action in actions {
            let AdminAction::ChangeDirectory(changes) = action else { continue };
            let genesis = &self.context.genesis;
            let directory = self.context.history.get_view().administration.get_directory(genesis);
            for change in changes {
                let &DirectoryChange::SetDebitScope(bank, DebitScope::Any) = change else {
                    continue;
                };
                let added_region = changes.iter().find_map(|change| match *change {
                    DirectoryChange::AddBank { bank: added, home_region } if added == bank => {
                        Some(home_region)
                    }
                    _ => None,
                });
                let home_region = directory.get_home_region(bank).or(added_region);
                let Some(region) = home_region.filter(|&it| it != self.context.region()) else {
                    continue;
                };
                let result = self.start_call(region, Call::ReadDebitScope(bank), 0).await;
                if !matches!(result, Ok(CallResult::DebitScope(Some(DebitScope::Any)))) {
                    return Err(ServiceError::Unavailable(format!(
                        "{}, the home region of bank {bank}, has not confirmed the debit scope any; \
                         it must record the command first",
                        genesis.get_region_name(region)
                    )));
                }
            }
        }
        Ok(())
    }

    /// Starts `call` to the leader of `region`. The timeout covers the callee's read, the round trip and
    /// one retransmission, and `item_count` ids and keys.
    fn start_call(
        &self,
        region: RegionId,
        call: Call,
        item_count: usize,
    ) -> oneshot::Receiver<CallResult> {
        let context = &self.context;
        let timeout_us = context.settings.get_request_timeout_us()
            + 2 * 1000 * context.get_link_settings(&context.history.get_view()).enter_rtt_ms
            + item_count as u64 * LOOKUP_KEY_TRANSMISSION_US;
        // Only a call to another region finds its way to the leader.
        let replica = context.get_leader().filter(|_| region == context.region());
        let (to, (reply, receiver)) = (Address { region, replica }, oneshot::channel());
        self.ports.send(CallInput::Start { to, call, timeout_us, reply });
        receiver
    }

    /// Returns whether a call to `region` could only time out. The link's mode alone does not show
    /// that: an autonomous link that is slow or has a detour still carries calls.
    fn is_unreachable(&self, region: RegionId) -> bool {
        let view = self.context.history.get_view();
        let timeout_ms = self.context.get_link_settings(&view).silence_timeout_ms;
        let silence = self.context.gateway.get().link_silences.get(region.index()).copied();
        view.peers[region.index()].link.mode == LinkMode::Autonomous
            && silence.is_some_and(|it| it.is_silent(self.ports.now().monotonic_us, timeout_ms))
    }
}

fn create_claim_error() -> ServiceError {
    ServiceError::Unavailable("another region is recording an id of this message".to_owned())
}
