//! Epochs, by which an operator restarts a group that has no quorum.
//!
//! An epoch is a new group whose first log is an old member's. A recovery has three steps:
//!
//! 1. It *seals* a majority. A sealed member takes no further part in its earlier epoch.
//! 2. [`select_base`] chooses the newest of their logs, and decides whether it has every commit.
//! 3. It *starts* the sealed members, the intact ones first. They have promised nothing in the new
//!    epoch, so they are recovered whatever their disks have lost. They vote only for a log that
//!    reaches the base.
//!
//! The caller drops the messages between members of different epochs. Any other member joins as one
//! that is behind, once the epoch has committed an entry. `journal/epochs.md` has the alternatives.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::LogPosition;

/// Epoch `n` has the terms from `n` times this on, so its entries follow those of all earlier ones.
/// Releases up to 0.3 raised the term in the same way at a restore.
const TERMS_PER_EPOCH: u64 = 1 << 44;
/// It keeps every term below the limit of a message's.
pub const MAX_EPOCH_NUMBER: u64 = (1 << 17) - 1;

/// Returns the number of the epoch that has `term`. It is 0 until the first recovery.
pub fn get_epoch_number(term: u64) -> u64 {
    term / TERMS_PER_EPOCH
}

/// Returns whether an epoch started after `earlier_term`, and at or before `later_term`.
pub fn has_epoch_boundary(earlier_term: u64, later_term: u64) -> bool {
    get_epoch_number(earlier_term) < get_epoch_number(later_term)
}

/// Returns the id of an epoch after that of `max_term`. The id is also the epoch's first term, so
/// `random` separates the entries of two recoveries that know nothing of each other.
pub fn create_epoch_id(max_term: u64, random: u64) -> u64 {
    (get_epoch_number(max_term) + 1) * TERMS_PER_EPOCH + random % (TERMS_PER_EPOCH / 2)
}

/// What a member stores of its epoch. The default is that of a group's creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The last epoch for which the member was sealed, or that it has joined.
    pub id: u64,
    /// The last epoch that it has started or joined.
    pub start: EpochStart,
}

impl Epoch {
    /// Returns whether the member has left its last epoch, and has not started the next.
    pub fn is_sealed(&self) -> bool {
        self.id != self.start.id
    }

    /// Returns whether a member in `term` may be sealed for `id`. It is sealed once for each number,
    /// so at most one of two concurrent recoveries gets a majority.
    pub fn can_seal(&self, id: u64, term: u64) -> bool {
        has_epoch_boundary(self.id.max(term), id) && get_epoch_number(id) <= MAX_EPOCH_NUMBER
    }
}

/// The log from which an epoch starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochStart {
    /// The result of [`create_epoch_id`].
    pub id: u64,
    /// The end of that log.
    pub base: LogPosition,
    /// Whether the log may lack committed entries.
    pub may_lack_commits: bool,
}

/// What a recovery needs to know of one member.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogReport {
    /// The member's term.
    pub term: u64,
    /// Its epoch.
    pub epoch: Epoch,
    /// The end of its log.
    pub last: LogPosition,
    /// The last entry that it knows to be committed.
    pub committed: LogPosition,
    /// Whether its disk is known to have lost writes.
    pub is_behind: bool,
    /// The voters of its log: one group, or two during a change.
    pub voter_groups: Vec<Vec<u8>>,
}

impl LogReport {
    /// Returns whether the log has all that its member acknowledged, unless a rollback is undetected.
    /// A start erases the evidence against that, so it passes its own doubt on until the epoch has
    /// committed an entry.
    pub fn is_intact(&self) -> bool {
        let EpochStart { id, may_lack_commits, .. } = self.epoch.start;
        !self.is_behind && (!may_lack_commits || self.committed.term >= id)
    }
}

/// The result of [`select_base`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BaseSelection {
    /// The member with the newest log.
    pub source: u8,
    /// The end of that log.
    pub base: LogPosition,
    /// Whether the members are a majority of that log's voters. A recovery needs that.
    pub has_majority: bool,
    /// Whether a majority without an intact member exists, which may have committed later entries.
    pub may_lack_commits: bool,
}

/// Selects the newest log of `reports`, which are by member. A member that its own log does not make
/// a voter cannot be elected, so its log is left out. Returns `None` if no other remains.
pub fn select_base(reports: &BTreeMap<u8, LogReport>) -> Option<BaseSelection> {
    let candidates =
        reports.iter().filter(|(member, it)| it.voter_groups.concat().contains(member));
    let (&source, newest) = candidates.max_by_key(|(_, it)| (it.last, it.committed))?;
    let (mut has_majority, mut may_lack_commits) = (true, false);
    for voters in &newest.voter_groups {
        // A member with a newer log would not vote for this one, and may have a commit that it lacks.
        let present = || {
            let present = voters.iter().filter_map(|voter| reports.get(voter));
            present.filter(|report| report.last <= newest.last)
        };
        has_majority &= 2 * present().count() > voters.len();
        may_lack_commits |= 2 * present().filter(|it| it.is_intact()).count() < voters.len();
    }
    // The source of an interrupted recovery may be the only member with its base.
    may_lack_commits |= reports.values().any(|it| it.epoch.start.base > newest.last);
    Some(BaseSelection { source, base: newest.last, has_majority, may_lack_commits })
}

/// Returns whether the members that `has_started` selects suffice to exclude a loss, as the result
/// of [`select_base`] for `reports` does. Only then may a member start that is not intact.
///
/// A member that loses its disk after its report forgets its seal, and can acknowledge entries that
/// no report has. It then refuses the start, so a start shows that its report is still valid.
pub fn is_loss_excluded(
    reports: &BTreeMap<u8, LogReport>,
    has_started: impl Fn(u8) -> bool,
) -> bool {
    let mut confirmed = reports.clone();
    confirmed.iter_mut().for_each(|(&member, report)| report.is_behind |= !has_started(member));
    select_base(&confirmed).is_some_and(|selection| !selection.may_lack_commits)
}
