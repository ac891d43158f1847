//! Each region's member sets, from which the checker takes the keys that it verifies with.

use std::sync::Arc;

use zledger_state::rules::{execute_member_action, record_member_set};
use zledger_types::encoding::Format;
use zledger_types::{
    AdminAction, EndorsedMemberSet, LATEST_HEIGHT, MemberChange, Membership, Reason, Receipt,
    RegionId,
};

use super::{Checker, Verdict, fail, require};
use crate::coverage::Counter;

impl Checker {
    /// Returns the members as of the last block that any replica of `region` has committed.
    pub fn get_membership(&self, region: RegionId) -> &Membership {
        &self.memberships[region.index()]
    }

    pub(super) fn execute_action(
        &mut self,
        region: RegionId,
        height: u64,
        action: &AdminAction,
    ) -> Result<(), Reason> {
        execute_member_action(&mut self.memberships[region.index()], action, height)?;
        match action {
            AdminAction::ChangeMembers(MemberChange::Promote(_)) => {
                self.coverage.count(Counter::LearnerPromoted)
            }
            AdminAction::ChangeMembers(MemberChange::Remove(_)) => {
                self.coverage.count(Counter::ReplicaRemoved)
            }
            AdminAction::ChangeMembers(MemberChange::RotateKey(_)) => {
                self.coverage.count(Counter::KeyRotated)
            }
            &AdminAction::ActivateProtocolVersion(version) => {
                self.apply_activation(region, version);
            }
            AdminAction::ApproveReadmission(request) => {
                let chain = &mut self.chains[region.index()];
                if request.epoch < chain.approved_epochs[request.region.index()] {
                    return Err(Reason::InvalidCommand);
                }
                chain.record_epoch(request.region, request.epoch);
            }
            &AdminAction::DeclareLoss { region: lost, .. } => self.declare_loss(region, lost),
            AdminAction::DecideHolds(verdict) => self.record_verdict(region, verdict)?,
            _ => {}
        }
        Ok(())
    }

    /// A region records each set once, and all regions record the same ones.
    pub(super) fn record_member_set(
        &mut self,
        region: RegionId,
        endorsed: &Arc<EndorsedMemberSet>,
    ) -> Verdict {
        let is_recorded =
            record_member_set(&mut self.memberships[region.index()], endorsed).is_some();
        require!(is_recorded, Verifiability, "region {region} ordered the unusable {endorsed:?}");
        let is_own = endorsed.set.region == region;
        self.coverage.count_if(!is_own, Counter::ForeignMemberSet);
        match self.genesis.add_member_set(endorsed) {
            Ok(is_new) if is_new == is_own => Ok(()),
            result => fail!(Verifiability, "region {region} recorded {endorsed:?}: {result:?}"),
        }
    }

    /// Such a receipt verifies as soon as the endorsement is recorded, which liveness requires.
    pub(super) fn is_signed_with_pending_key(&self, receipt: &Receipt) -> bool {
        let set = self.get_membership(receipt.header.region).get_signing_set(LATEST_HEIGHT);
        let digest = receipt.header.compute_hash();
        receipt.verify_events().is_ok()
            && set.verify_signature(self.genesis.id(), digest, &receipt.signature).is_ok()
    }
}
