//! The one rule by which members are counted.

use serde::{Deserialize, Serialize};

/// An election by a recovery quorum survives at least this many undetected rollbacks, whatever the
/// number of voters has become since that quorum was chosen.
const MIN_RECOVERY_TOLERATED_ROLLBACKS: u8 = 2;

/// How far a member's disk can be relied on. Every message carries the recovery state of its
/// sender.
///
/// Raft is safe because any two majorities share a member that remembers its votes and
/// acknowledgements. A restored or wiped disk forgets them, so [`QuorumRule`] counts only members
/// that must remember. The recovery state never decreases within one incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RecoveryState {
    /// The disk is known to be empty or rolled back.
    #[serde(rename = "Behind")]
    DataLost,
    /// The disk is probably current, but there is no watermark to prove it, as after a power cut.
    Unverified,
    /// The disk matches its watermark, the member has rejoined, or it has started an epoch.
    #[serde(rename = "Proven")]
    Recovered,
}

/// The number of members at each recovery state in some set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Members with [`RecoveryState::Recovered`].
    pub recovered_count: u8,
    /// Members with [`RecoveryState::Unverified`].
    pub unverified_count: u8,
    /// Members with [`RecoveryState::DataLost`].
    pub data_lost_count: u8,
}

impl std::fmt::Display for Tally {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { recovered_count, unverified_count, data_lost_count } = self;
        write!(
            formatter,
            "{recovered_count} proven, {unverified_count} unverified, {data_lost_count} behind"
        )
    }
}

impl FromIterator<RecoveryState> for Tally {
    fn from_iter<I: IntoIterator<Item = RecoveryState>>(members: I) -> Self {
        let mut tally = Self::default();
        for recovery_state in members {
            match recovery_state {
                RecoveryState::Recovered => tally.recovered_count += 1,
                RecoveryState::Unverified => tally.unverified_count += 1,
                RecoveryState::DataLost => tally.data_lost_count += 1,
            }
        }
        tally
    }
}

/// Decides which sets of members may elect a leader, commit an entry or confirm a read.
///
/// A quorum is a majority that shares a member with every other majority even after removing the
/// members that are behind and any `tolerated_rollbacks` unverified ones. For an odd group this is
/// `majority + min(tolerated_rollbacks, unverified members)`, and for recovered members a majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QuorumRule {
    member_count: u8,
    tolerated_rollbacks: u8,
}

impl QuorumRule {
    /// Creates the rule. `tolerated_rollbacks` is capped so that the whole group, unverified, is a
    /// quorum.
    pub fn new(member_count: u8, tolerated_rollbacks: u8) -> Self {
        Self { member_count, tolerated_rollbacks: tolerated_rollbacks.min(member_count / 2) }
    }

    /// Returns the stricter rule of a term whose election did not wait for all voters. Without a
    /// recovered quorum, it needs at least `recovery_quorum` members that are not behind, or all.
    pub fn with_recovery_quorum(self, recovery_quorum: u8) -> Self {
        let surplus_count = recovery_quorum.saturating_sub(self.member_count.div_ceil(2));
        let tolerated_rollbacks =
            surplus_count.max(self.tolerated_rollbacks).max(MIN_RECOVERY_TOLERATED_ROLLBACKS);
        Self::new(self.member_count, tolerated_rollbacks)
    }

    /// Returns whether a set of members is a quorum.
    pub fn is_quorum(&self, tally: Tally) -> bool {
        self.count_missing(tally) == 0
    }

    /// Returns how many more recovered members would make the set a quorum.
    pub fn count_missing(&self, tally: Tally) -> u8 {
        let majority = self.member_count / 2 + 1;
        let intersection = self.member_count.div_ceil(2);
        let present = tally.recovered_count + tally.unverified_count + tally.data_lost_count;
        let reliable =
            tally.recovered_count + tally.unverified_count.saturating_sub(self.tolerated_rollbacks);
        majority.saturating_sub(present).max(intersection.saturating_sub(reliable))
    }

    /// Returns whether a member votes and campaigns. One that is behind does so only in an even
    /// group, where half of the members intersect every majority but are not one. It can complete
    /// that majority, and never replaces a reliable member. A group of two depends on this.
    pub fn is_voter(&self, recovery_state: RecoveryState) -> bool {
        recovery_state != RecoveryState::DataLost || self.member_count.is_multiple_of(2)
    }

    /// Returns the highest value that a quorum has reached, or 0.
    pub(crate) fn find_quorum_value(&self, values: &[(u64, RecoveryState)]) -> u64 {
        let is_reached = |threshold: &u64| {
            let members = values.iter().filter(|(value, _)| value >= threshold);
            self.is_quorum(members.map(|(_, recovery_state)| *recovery_state).collect())
        };
        values.iter().map(|(value, _)| *value).filter(is_reached).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn odd_groups_need_a_majority_plus_the_tolerated_unverified_members() {
        for (member_count, tolerated) in [(1, 1), (3, 1), (3, 2), (7, 0), (7, 1), (7, 3), (9, 9)] {
            let rule = QuorumRule::new(member_count, tolerated);
            for recovered_count in 0..=member_count {
                for unverified_count in 0..=member_count - recovered_count {
                    let voter_count = recovered_count + unverified_count;
                    let data_lost_count = member_count - voter_count;
                    let majority = member_count / 2 + 1;
                    let required = member_count.min(majority + tolerated.min(unverified_count));
                    let expected = voter_count >= required || recovered_count >= majority;
                    let tally = Tally { recovered_count, unverified_count, data_lost_count };
                    assert_eq!(rule.is_quorum(tally), expected, "{rule:?} {tally:?}");
                }
            }
        }
    }

    #[test]
    fn recovery_quorum_of_six_tolerates_two_rollbacks_in_every_larger_group() {
        let find_required_count = |member_count, tolerated_rollbacks| {
            let rule = QuorumRule::new(member_count, tolerated_rollbacks).with_recovery_quorum(6);
            (0..=member_count)
                .find(|&unverified_count| {
                    rule.is_quorum(Tally { unverified_count, ..Tally::default() })
                })
                .unwrap()
        };
        let counts = Vec::from_iter((1..=9).map(|count| find_required_count(count, 1)));
        assert_eq!(counts, [1, 2, 3, 4, 5, 6, 6, 6, 7]);
        assert_eq!(find_required_count(7, 3), 7);
    }

    #[test]
    fn quorum_value_skips_members_that_are_behind() {
        let values = [
            (9, RecoveryState::Recovered),
            (8, RecoveryState::DataLost),
            (5, RecoveryState::Recovered),
        ];
        assert_eq!(QuorumRule::new(3, 1).find_quorum_value(&values), 5);
    }
}
