//! The rules of a readmission: its approval, and the rebuild blocks of the region that was lost.

use std::collections::BTreeMap;

use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, Control, Currency, Event, ExportedBlock, Genesis, Outcome, Reason, RebuildStep,
    Receipt, RegionId, Request, Transfer,
};

use super::Machine;
use crate::replay::spill::Spill;
use crate::replay::{Fault, require_rule};

/// Nonzero amounts modulo 2^128, since a region can redeem more than it has issued.
pub type Supply = BTreeMap<Currency, u128>;

impl Machine {
    pub fn is_rebuilding(&self) -> bool {
        self.administration.readmissions.is_rebuilding
    }

    /// Requires a rebuild that starts in `block` to continue the approved base.
    pub(super) fn check_rebuild_base(&self, block: &ExportedBlock) -> Result<(), Fault> {
        let has_other_base = |event: &Event| {
            matches!(event, Event::Control(control) if matches!(&**control,
                Control::Rebuild(RebuildStep::Begin(readmission, _)) if readmission.base != self.headers.head()))
        };
        require_rule(!block.events.iter().any(has_other_base), || {
            format!("the rebuild in block {} does not follow its base", block.header.height)
        })
    }

    pub(super) fn apply_rebuild_step(
        &mut self,
        genesis: &Genesis,
        step: &RebuildStep,
        spill: &mut Spill,
    ) -> Result<(), Fault> {
        let (region, rules) = (self.region, self.create_rules(genesis));
        let is_applied = rules.accept_rebuild_step(&mut self.administration, step);
        require_rule(is_applied, || "the step of a rebuild is invalid at this point".into())?;
        match step {
            RebuildStep::Begin(request, _) => {
                self.lost_writes.insert(request.epoch, Vec::new());
                self.resolve_alarm(region);
                self.backed_supply = self.compute_backed_supply();
            }
            RebuildStep::CloseChannelBatch(peer, stream) => {
                self.channels[peer.index()]
                    .close_channel_batch(*stream, &mut spill.channels[peer.index()])?;
            }
            RebuildStep::RecordReceipt(bytes) => {
                let genesis = genesis.with_member_history(self.membership.history.clone());
                let is_valid = Receipt::decode(bytes).is_ok_and(|receipt| {
                    receipt.header.region == region && receipt.verify(&genesis).is_ok()
                });
                require_rule(is_valid, || "the receipt is not one that the region signed".into())?;
            }
            RebuildStep::Complete(_) => {
                let expected = std::mem::take(&mut self.backed_supply);
                require_rule(self.compute_backed_supply() == expected, || {
                    "the rebuild's net issuance is not the sum of its shortfalls".into()
                })?;
            }
            RebuildStep::RecordLostWrites(writes) => {
                let epoch = crate::rules::find_epoch(&self.administration.readmissions, region);
                self.lost_writes.entry(epoch).or_default().extend_from_slice(writes);
            }
            RebuildStep::DictateOutcomes(_)
            | RebuildStep::DecideHolds(_)
            | RebuildStep::AbandonHolds(..)
            | RebuildStep::ResetTime
            | RebuildStep::RecordShortfalls(_) => {}
        }
        Ok(())
    }

    /// A rebuild repeats only what crossed a link, whatever the status of the account is. It also
    /// records the other regions' losses and readmissions.
    pub(super) fn repeat_request(
        &mut self,
        genesis: &Genesis,
        request: &Request,
        spill: &mut Spill,
    ) -> Result<Outcome, Fault> {
        let is_allowed = match request {
            Request::Transfer(transfer) => transfer.credit_account.region() != self.region,
            Request::OpenAccount(..)
            | Request::Cancel(_)
            | Request::Issue(_)
            | Request::Redeem(_) => true,
            Request::Administer(command) => matches!(
                command.action,
                AdminAction::ApproveReadmission(_) | AdminAction::DeclareLoss { .. }
            ),
            _ => false,
        };
        require_rule(is_allowed, || "a rebuild has no such request".into())?;
        self.accounts.ignores_restrictions = true;
        let outcome = self.execute_request(genesis, request, spill);
        self.accounts.ignores_restrictions = false;
        outcome
    }

    /// Applies the dictated outcome of the hold `sequence`.
    pub(super) fn repeat_decision(
        &mut self,
        sequence: u64,
        transfer: &Transfer,
        refusal: Option<Reason>,
    ) -> Result<(), Fault> {
        let dictated = &mut self.administration.readmissions.dictated_outcomes;
        let is_dictated = dictated.as_ref().is_some_and(|dictated| {
            (dictated.first_sequence..dictated.get_end()).contains(&sequence)
                && dictated.find_refusal(sequence) == refusal
        });
        dictated.take_if(|outcomes| outcomes.get_end() == sequence + 1);
        self.accounts.ignores_restrictions = true;
        // No deadline has passed at time 0.
        let is_executed = refusal.is_some()
            || self.accounts.credit_transfer(transfer, 0, &self.administration).is_ok();
        self.accounts.ignores_restrictions = false;
        require_rule(is_dictated && is_executed, || {
            format!("the refusal {refusal:?} is not the dictated one, or the credit is impossible")
        })
    }

    pub(super) fn resolve_alarm(&mut self, region: RegionId) {
        self.channels[region.index()].remove_recorded_head();
        self.alarms.retain(|alarm| alarm.region != region);
    }

    /// Returns `issued - redeemed - shortfall`, which a rebuild must not change.
    fn compute_backed_supply(&self) -> Supply {
        let totals = self.accounts.totals.iter();
        let mut supply: Supply = totals
            .map(|(&currency, totals)| (currency, totals.issued.wrapping_sub(totals.redeemed)))
            .collect();
        for shortfall in self.administration.readmissions.shortfalls.iter() {
            let amount = supply.entry(shortfall.transfer.currency).or_default();
            *amount = amount.wrapping_sub(shortfall.amount.into());
        }
        supply.retain(|_, amount| *amount != 0);
        supply
    }
}
