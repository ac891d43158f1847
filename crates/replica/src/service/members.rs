//! The region's members and keys. A change itself is an ordinary write, which the leader checks
//! first.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_channel::oneshot;
use zledger_consensus::{LogSource, MemberMask, has_epoch_boundary};
use zledger_state::rules::{MemberChangeError, derive_successor};
use zledger_types::service::{RequestResult, ServiceError, Status};
use zledger_types::{
    AdminAction, Enrollment, LATEST_HEIGHT, MemberChange, MemberSet, Membership, Request, Signer,
};

use super::Service;
use crate::consensus_actor::MembershipInput;
use crate::{ConsensusInput, KeyStore, Ports};

impl<P: Ports> Service<P> {
    /// Returns the members as far as this replica has executed, without waiting.
    pub fn get_membership(&self) -> Arc<Membership> {
        self.context.get_membership()
    }

    /// Returns member sets that suffice to verify all that the region signed before this call.
    /// It fails while a set is pending, so that a caller who retries gets the result of its change.
    /// If that set is overdue and replaces no key, the endorsed ones are returned.
    pub async fn read_membership(&self) -> Result<Arc<Membership>, ServiceError> {
        self.wait_until_current().await?;
        let membership = self.get_membership();
        let has_same_keys = |pending: &MemberSet| {
            let mut members = membership.get_current().members.iter();
            members.all(|(replica, old)| {
                pending.members.get(replica).is_none_or(|it| it.key == old.key)
            })
        };
        let is_overdue = self.context.consensus_actor.get().is_endorsement_overdue;
        if !(is_overdue && membership.pending.as_ref().is_some_and(has_same_keys)) {
            require_endorsed(&membership)?;
        }
        Ok(membership)
    }

    /// Returns whether the replica has executed the start of an epoch after the current set of
    /// `membership`. A log that cannot be read shows none.
    pub fn is_restored_since(&self, membership: &Membership) -> bool {
        let history = &self.context.history;
        let terms = [membership.get_current().height, history.get_height()]
            .map(|height| history.log.get_term(height.min(history.log.get_last_index())));
        matches!(terms, [Ok(earlier), Ok(later)] if has_epoch_boundary(earlier, later))
    }

    /// Makes the replica answer no client, because a member set that it lacks has removed it.
    pub fn mark_removed(&self) {
        self.context.is_removed.store(true, Ordering::Relaxed);
    }

    fn is_marked_removed(&self) -> bool {
        self.context.is_removed.load(Ordering::Relaxed)
    }

    /// Takes the replica's keys from `store` from now on. Call it before any actor runs.
    pub fn attach_key_store(&self, store: impl KeyStore + 'static) -> io::Result<()> {
        self.context.keys.attach_store(Box::new(store))
    }

    /// Returns the enrollment of a stored key that no member set lists. It blocks on the disk.
    pub fn enroll_key(&self) -> Result<Enrollment, ServiceError> {
        let enroll = || self.context.keys.enroll_unused_key(&self.get_membership());
        self.ports.run_blocking(enroll).map_err(|error| {
            ServiceError::Unavailable(format!("cannot store a new signing key: {error}"))
        })
    }

    /// Erases the keys that a rotation has replaced. It blocks on the disk if there are any.
    pub fn erase_retired_keys(&self) -> io::Result<()> {
        self.context.keys.erase_retired_keys(self.get_membership().get_current())
    }

    /// Fails if `requests` are an operator's command that would leave the region without a majority.
    /// The result holds only for this leadership, so the consensus actor never forwards such a
    /// command.
    pub(super) async fn check_member_command(
        &self,
        requests: &[Request],
    ) -> Result<(), ServiceError> {
        match Request::find_sole_action(requests) {
            Some(AdminAction::ChangeMembers(change)) => self.check_member_change(change).await,
            Some(&AdminAction::TransferLeadership(successor)) => {
                self.check_leadership_transfer(successor).await
            }
            _ => Ok(()),
        }
    }

    /// Acts on `requests` if they are a settled command to transfer the leadership.
    pub(super) fn start_leadership_transfer(
        &self,
        requests: &[Request],
        results: &[RequestResult],
    ) {
        if let Some(&AdminAction::TransferLeadership(successor)) =
            Request::find_sole_action(requests)
            && let [RequestResult::Recorded { status: Status::Settled, position, .. }] = *results
        {
            let candidates =
                (0..=u8::MAX).filter(|&index| successor.is_none_or(|chosen| chosen == index));
            let input = MembershipInput::TransferLeadership(candidates.collect(), position);
            self.ports.send(ConsensusInput::Membership(input));
        }
    }

    /// Fails unless this replica leads a majority, and the region would keep one after `change`,
    /// or if a removal would leave two voters. The chain has such removals of earlier releases.
    /// A change that does not apply passes, so that its id gets a recorded outcome.
    async fn check_member_change(&self, change: &MemberChange) -> Result<(), ServiceError> {
        let (membership, current) = self.read_current_members().await?;
        let Ok(successor) = derive_successor(&membership, change, LATEST_HEIGHT) else {
            return Ok(());
        };
        if [membership.get_current(), &successor].map(|it| it.list_voters().count()) == [3, 2] {
            return Err(ServiceError::Unsupported(MemberChangeError::TwoVoters.to_string()));
        }
        if let MemberChange::Promote(learner) = change {
            require_current(current, *learner)?;
        }
        [membership.get_current(), &successor]
            .into_iter()
            .try_for_each(|set| require_majority(current, set))
    }

    /// Fails unless this replica leads, and `successor`, or else any other voter, can take over.
    async fn check_leadership_transfer(&self, successor: Option<u8>) -> Result<(), ServiceError> {
        let (membership, current) = self.read_current_members().await?;
        let mut voters =
            membership.get_current().list_voters().filter(|&voter| current.contains(voter));
        let is_successor =
            |voter| successor.map_or(voter != self.context.replica(), |chosen| chosen == voter);
        voters.any(is_successor).then_some(()).ok_or_else(|| {
            let subject = successor.map_or("no other replica is a".to_owned(), |index| {
                format!("replica {index} is no")
            });
            ServiceError::Unavailable(format!("{subject} voter that is proven and keeps up"))
        })
    }

    pub(super) fn is_member(&self) -> bool {
        let membership = self.get_membership();
        membership.get_signing_set(LATEST_HEIGHT).members.contains_key(&self.context.replica())
            && !self.is_marked_removed()
    }

    /// Returns a key that may sign for the executed block at `height`.
    pub(super) fn get_signer(&self, height: u64) -> Result<Arc<Signer>, ServiceError> {
        let membership = self.get_membership();
        // Nobody can verify a learner's signature until its promotion is endorsed. An alarm refuses
        // a removed replica's writes with a more specific error.
        let may_sign = membership.get_current().get_voter_key(self.context.replica()).is_some()
            && (!self.is_marked_removed() || self.context.get_history_alarm_kind().is_some());
        let signer = self.context.keys.find_for_height(&membership, height);
        signer.filter(|_| may_sign).ok_or_else(|| {
            let cause = self.get_membership_wait().unwrap_or("a valid signing key");
            ServiceError::Unavailable(format!("the replica is waiting for {cause}; use another"))
        })
    }

    /// Returns what keeps the replica from signing for new blocks.
    pub(super) fn get_membership_wait(&self) -> Option<&'static str> {
        let (membership, replica) = (self.get_membership(), self.context.replica());
        let set = membership.get_signing_set(LATEST_HEIGHT);
        let is_used = u16::from(replica) < membership.history.get_next_index(set.region);
        match set.members.get(&replica) {
            member if self.is_marked_removed() || (member.is_none() && is_used) => {
                Some("an operator to stop it, because it was removed from its region")
            }
            None => Some("its addition to its region by `zledger admin add-replica`"),
            Some(_) if membership.get_current().get_voter_key(replica).is_none() => {
                Some("its promotion from learner to voter")
            }
            Some(_) if self.context.keys.find_in_set(set).is_some() => None,
            Some(_) if self.context.get_history_alarm_kind().is_some() => {
                Some("the member set that lists its signing_key, which its region's rollback lost")
            }
            Some(_) => Some(
                "a member set that lists its signing_key; `zledger admin rotate-key` replaces a lost key",
            ),
        }
    }

    /// Returns the members, and those that keep up. The second is read last, because the first
    /// can wait for as long as the leader is cut off.
    async fn read_current_members(&self) -> Result<(Arc<Membership>, MemberMask), ServiceError> {
        let membership = self.read_membership().await?;
        require_endorsed(&membership)?;
        let (sender, receiver) = oneshot::channel();
        self.ports.send(ConsensusInput::Membership(MembershipInput::ListCurrent(sender)));
        let current = receiver.await.map_err(|_| {
            let cause = self
                .get_wait_reason()
                .map(|wait_reason| format!("; the replica waits for {wait_reason}"));
            ServiceError::Unavailable(format!(
                "only the region's leader takes this command{}",
                cause.unwrap_or_default()
            ))
        })?;
        Ok((membership, current))
    }
}

fn require_endorsed(membership: &Membership) -> Result<(), ServiceError> {
    membership.pending.as_ref().map_or(Ok(()), |set| {
        Err(ServiceError::Unavailable(MemberChangeError::Pending(set.number).to_string()))
    })
}

fn require_current(current: MemberMask, replica: u8) -> Result<(), ServiceError> {
    current.contains(replica).then_some(()).ok_or_else(|| {
        ServiceError::Unavailable(format!("replica {replica} has not caught up with the leader"))
    })
}

fn require_majority(current: MemberMask, set: &MemberSet) -> Result<(), ServiceError> {
    let (available, missing): (Vec<_>, Vec<_>) =
        set.list_voters().partition(|&voter| current.contains(voter));
    (available.len() >= set.get_majority()).then_some(()).ok_or_else(|| {
        ServiceError::Unavailable(format!(
            "member set {} would have no majority: voters {available:?} keep up, and {missing:?} do not",
            set.number
        ))
    })
}
