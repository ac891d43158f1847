//! Who is in the group, as a function of the log.
//!
//! A *configuration entry* takes effect as soon as it is in a member's log. Until that member knows
//! it to be committed, every quorum must be one of both the old and the new voters. Raft's rule for
//! single changes, the new voters alone, relies on any two adjacent majorities sharing a member.
//! [`QuorumRule`](crate::QuorumRule) needs a shared member that *remembers*, and guarantees one
//! only among majorities of the same voters.

use std::io;
use std::ops::BitOr;

use bytes::Bytes;

use crate::message::Position;
use crate::{Entry, LogSource, MAX_MEMBER_COUNT, Recovered};

/// First byte of the context of a configuration entry. The number, the count of voters, the voters
/// and the learners follow.
const CONFIGURATION_ENTRY_VERSION: u8 = 2;
const SCAN_BYTES: u64 = 1 << 20;

/// A set of member indexes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemberMask([u64; 4]);

impl MemberMask {
    /// Returns whether `member` is in the set.
    pub fn contains(self, member: u8) -> bool {
        self.0[usize::from(member / 64)] >> (member % 64) & 1 == 1
    }

    /// Returns the size of the set, up to 255.
    pub fn count_members(self) -> u8 {
        self.0.iter().map(|word| word.count_ones()).sum::<u32>().min(255) as u8
    }

    /// Returns the set less `member`.
    pub fn without(mut self, member: u8) -> Self {
        self.0[usize::from(member / 64)] &= !(1 << (member % 64));
        self
    }

    /// Iterates in increasing order.
    pub fn iter(mut self) -> impl Iterator<Item = u8> + Clone + use<> {
        std::iter::from_fn(move || {
            let index = self.0.iter().position(|word| *word != 0)?;
            let member = 64 * index as u8 + self.0[index].trailing_zeros() as u8;
            self = self.without(member);
            Some(member)
        })
    }
}

impl FromIterator<u8> for MemberMask {
    fn from_iter<I: IntoIterator<Item = u8>>(members: I) -> Self {
        let mut mask = Self::default();
        for member in members {
            mask.0[usize::from(member / 64)] |= 1 << (member % 64);
        }
        mask
    }
}

impl BitOr for MemberMask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }
}

/// The members of the group. An index must never denote two different hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Configuration {
    /// The caller's name for this configuration. The initial one has 0.
    pub number: u32,
    /// The 1 to [`MAX_MEMBER_COUNT`] members that quorums count.
    pub voters: MemberMask,
    /// Members that only receive the log.
    pub learners: MemberMask,
}

impl Configuration {
    pub(crate) fn is_valid(&self) -> bool {
        (1..=MAX_MEMBER_COUNT).contains(&self.voters.count_members())
            && !self.learners.iter().any(|learner| self.voters.contains(learner))
    }

    /// Returns the [`Entry::context`] of the entry that introduces it.
    pub fn encode_context(&self) -> Bytes {
        let prefix = [CONFIGURATION_ENTRY_VERSION].into_iter().chain(self.number.to_le_bytes());
        let voters = [self.voters.count_members()].into_iter().chain(self.voters.iter());
        prefix.chain(voters).chain(self.learners.iter()).collect()
    }

    /// Returns the configuration that `entry` introduces, if it has a valid one.
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        let context = entry.context.strip_prefix(&[CONFIGURATION_ENTRY_VERSION])?;
        let (number, rest) = context.split_first_chunk()?;
        let (&voter_count, members) = rest.split_first()?;
        let (voters, learners) = members.split_at_checked(voter_count.into())?;
        let [voters, learners] = [voters, learners].map(|list| list.iter().copied().collect());
        Some(Self { number: u32::from_le_bytes(*number), voters, learners }).filter(Self::is_valid)
    }
}

/// The members that one member currently counts and talks to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ActiveConfiguration {
    pub latest: Configuration,
    /// The voters before `latest`, until that is known to be committed.
    pub outgoing_voters: Option<MemberMask>,
}

impl ActiveConfiguration {
    /// Iterates over the sets of voters of which a quorum needs a quorum each.
    pub fn list_groups(&self) -> impl Iterator<Item = MemberMask> + use<> {
        [self.latest.voters].into_iter().chain(self.outgoing_voters)
    }

    pub fn get_voters(&self) -> MemberMask {
        self.latest.voters | self.outgoing_voters.unwrap_or_default()
    }

    pub fn get_members(&self) -> MemberMask {
        self.get_voters() | self.latest.learners
    }
}

/// The configuration entries of the log, from one that is committed.
pub(crate) struct ConfigurationLog(Vec<(Position, Configuration)>);

impl ConfigurationLog {
    /// Reads the entry that the hard state names, and the entries above its commit index.
    pub fn load(member_count: u8, recovered: &Recovered, log: &impl LogSource) -> io::Result<Self> {
        let (voters, learners) = ((0..member_count).collect(), MemberMask::default());
        let mut loaded = vec![(Position::default(), Configuration { number: 0, voters, learners })];
        let (index, commit_index) =
            (recovered.hard_state.configuration_index, recovered.hard_state.commit_index);
        // A repair of the log can lower the commit index below the named entry.
        let mut next_index = if index <= commit_index { commit_index + 1 } else { 1 };
        if (1..=commit_index).contains(&index) {
            loaded.extend(Self::find_entries(&log.read_entries(index, index + 1, 0)?));
            if loaded.len() == 1 {
                let message = format!("entry {index} is not the expected configuration entry");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        while next_index <= recovered.last_index {
            let entries = log.read_entries(next_index, recovered.last_index + 1, SCAN_BYTES)?;
            loaded.extend(Self::find_entries(&entries));
            next_index += entries.len() as u64;
        }
        Ok(Self(loaded))
    }

    pub fn find_entries(entries: &[Entry]) -> Vec<(Position, Configuration)> {
        let parse_entry = |entry: &Entry| {
            let position = Position { index: entry.index, term: entry.term };
            Some((position, Configuration::from_entry(entry)?))
        };
        entries.iter().filter_map(parse_entry).collect()
    }

    /// Drops the entries that were replaced, and adds those of `candidates` that were appended.
    pub fn update_entries(
        &mut self,
        candidates: Vec<(Position, Configuration)>,
        commit_index: u64,
        is_in_log: impl Fn(Position) -> bool,
    ) {
        while self.0.pop_if(|(last, _)| last.index > commit_index && !is_in_log(*last)).is_some() {}
        let known_index = self.find_position(u64::MAX).index;
        let candidates = candidates.into_iter();
        self.0.extend(
            candidates.filter(|(position, _)| position.index > known_index && is_in_log(*position)),
        );
    }

    /// Returns the last configuration entry up to `index`, or the position before the log.
    pub fn find_position(&self, index: u64) -> Position {
        let mut positions = self.0.iter().map(|(position, _)| *position);
        positions.rfind(|position| position.index <= index).unwrap_or_default()
    }

    /// A leader appends a configuration entry only once the previous one is committed, so only the
    /// last one can be in doubt.
    pub fn get_active_configuration(&self, commit_index: u64) -> ActiveConfiguration {
        let ((position, latest), earlier) = self.0.split_last().expect("the first entry stays");
        let previous = earlier.last().filter(|_| position.index > commit_index);
        ActiveConfiguration {
            latest: *latest,
            outgoing_voters: previous.map(|(_, configuration)| configuration.voters),
        }
    }
}
