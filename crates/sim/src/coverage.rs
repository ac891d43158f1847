//! Counters that show which paths the seeds reached.

use std::ops::{AddAssign, Index};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

macro_rules! define_counters {
    ($($name:ident: $description:literal,)*) => {
        /// A fault, or a path of the product.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Counter {
            $(#[doc = $description] $name,)*
        }

        impl Counter {
            /// Every counter.
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

define_counters! {
    ProcessCrash: "A process was killed, and its page cache and watermark survived.",
    KillDuringWrite: "A process was killed between two disk operations of one step.",
    PowerLoss: "A machine lost its unsynced writes and its watermark.",
    PowerLossDuringWrite: "The power failed between two disk operations of one step.",
    RegionPowerLoss: "All machines of a region lost power.",
    DiskError: "A replica stopped on a failed sync or a full disk.",
    DestroyedSector: "A power loss destroyed a physical sector with unsynced writes.",
    LogBitFlip: "A bit of the log or the identity was flipped.",
    DerivedBitFlip: "A bit of a snapshot, index, mirror or other derived file was flipped.",
    RestartAfterCorruption: "A replica restarted to repair corruption.",
    LogRepairMessage: "A replica asked for, or supplied, entries of a corrupted log.",
    CompactAppend: "An append referred to channel batches that were sent ahead of it.",
    DiskRestore: "A replica restarted with an old copy of its disk.",
    UndetectedRestore: "It did so without a watermark or a commit index that shows the rollback.",
    RollbackElection: "A restored disk and stale replicas were a majority by themselves.",
    DoubleRollback: "A region rebooted with two restored disks and a stale minority.",
    RecoveryQuorum: "A region resumed after a power cut with a dead host, without an operator.",
    RecoveryQuorumWithImages: "Two of its other hosts had returned from machine images.",
    RegionRollback: "Every replica of a region rebooted with an old data directory.",
    ReadErrors: "Every read of some replicas' data directories failed for a while.",
    KeyDiskError: "The directory of a replica's signing key failed for a while.",
    LosslessRecovery: "The operator started an epoch that declared no loss.",
    InterruptedRecovery: "The operator abandoned a recovery that had sealed a replica.",
    EpochJoined: "A replica that took no part in a recovery joined its epoch.",
    RegionRestore: "A region lost every disk, and was restored from a backup.",
    GlobalWriteLost: "That backup lacked a global vote or entry.",
    DiskWipe: "A replica restarted with an empty disk.",
    Pause: "A process was paused.",
    ActorStall: "One actor was stalled while the others ran.",
    FileSync: "A file or a directory was synced.",
    SlowDisk: "The syncs of some machines took 0.1 to 4 s.",
    Starvation: "Some processes ran for 5% of the time.",
    SlowReplicaPhase: "A region had to keep, replace and elect its leader beside those two faults.",
    InputShed: "An input was dropped, as at a full queue.",
    MinorityClocksAhead: "The clocks of a minority of a region stepped forward.",
    MinorityClocksBehind: "They stepped backward.",
    MajorityClocksAhead: "The clocks of a majority of a region stepped forward together.",
    MajorityClocksBehind: "They stepped backward together.",
    LedgerTimePaused: "A leader added a signing point without a time.",
    TimeRecovery: "The operator reset a time that was in the future.",
    RegionOutvoted: "A region whose clocks all stepped forward kept the other regions' time.",
    RegionOutvotedAfterRestart: "It did so although all of its replicas restarted.",
    FinalOutcome: "A region ended holds by the final head of a rolled-back one.",
    VerdictApplied: "It ended holds by its operator's verdict.",
    SkippedHoldEnded: "A readmitted region's outcome ended a hold that the closure had skipped.",
    LostRefundRepeated: "A hold that a rolled-back chain had refunded was refused after the rebuild.",
    LanPartition: "A region was partitioned.",
    LanLoss: "A message between replicas was lost.",
    LanDuplicate: "A message between replicas was duplicated.",
    LanReorder: "A message between replicas overtook an earlier one.",
    WanCut: "A link was cut in both directions.",
    WanOneWayCut: "A link was cut in one direction.",
    WanHover: "A link's round trip hovered around the thresholds.",
    WanSessionTimeout: "A session between regions ended in silence.",
    DetourAroundCut: "A detour began around a link that was cut in both directions.",
    DetourAroundOneWayCut: "A detour began around a link that was cut in one direction.",
    DetourAroundWorkingLink: "A detour began around a link that was slow or in its hold-down.",
    DetourLeaderChange: "A replica lost the leadership or its process while it had a detour.",
    DetourReturn: "A direct session took over from a detour.",
    HoldsOverDetour: "Holds were sent over a detour.",
    MessageLostAtPathChange: "A message arrived on a session that a detour had replaced.",
    Outage4Hours: "Holds waited through an outage of 4 hours.",
    Outage24Hours: "Holds waited through an outage of 24 hours.",
    MessageDelayedInOutage: "A message beyond the quota of a long outage's period was delayed.",
    PermanentCrash: "A replica stayed down while its region had to recover.",
    PermanentCut: "A link stayed cut while the regions had to recover.",
    PermanentCutWithDetour: "It had a detour, over which its holds had to settle.",
    PermanentSlowLink: "A link stayed above the round-trip threshold, and had to settle.",
    PermanentIsolation: "A region stayed cut off while the others had to recover.",
    TriggeredFault: "A fault was timed to follow a step of a protocol.",
    LearnerPromoted: "An added replica became a voter.",
    ReplicaRemoved: "A replica was removed.",
    KeyRotated: "A replica's signing key was replaced.",
    MemberCommandAfterCorruptionAndPowerLoss: "The operator's region had yet to recover from both.",
    MemberCommandToOnlyVoter: "The operator's region had one voter.",
    ForeignMemberSet: "A region recorded another region's member set.",
    Downgrade: "A machine returned to the older release.",
    ActivationDuringFaults: "A region activated a protocol version in the safety phase.",
    MessageAboveVersion: "A message was not sent, because its version was above the handshake's.",
    LeaderChange: "A region had a new leader.",
    LeaderChangeWithOpenHolds: "It had unresolved holds then.",
    LogSuffixReplaced: "A replica replaced uncommitted entries.",
    LogSegmentCreated: "The log moved to a new segment.",
    LogSegmentArchived: "A replica removed a segment that is in the archive.",
    ArchiveOutage: "An archive destination was down.",
    ArchiveReadOnly: "An archive destination refused writes.",
    ArchiveUnmounted: "An empty mount point took the place of an archive destination.",
    ArchivedObjectUnreadable: "An archive destination refused to read one object.",
    ArchivedObjectLost: "One of two archive destinations lost or altered an object.",
    SnapshotWritten: "A snapshot was published.",
    SnapshotLoaded: "A replica restarted from a snapshot.",
    InstallationStarted: "A replica that was behind decided to install a snapshot.",
    SnapshotInstalled: "It completed the installation.",
    InstallationResumed: "It restarted between the state and the end of the history.",
    InstallationAbandoned: "It gave up, and executed the log instead.",
    WrongPart: "A part of a snapshot was altered on its way.",
    FaultDuringInstallation: "A fault was timed to follow the arrival of a part.",
    IndexRunWritten: "The id index wrote a run.",
    IndexRunRemoved: "The id index removed a run that it had merged.",
    EvictedBlockRead: "A block that had left the cache was read from disk.",
    MirrorFileRemoved: "A mirror removed a layer that it had merged or replaced.",
    MirrorScan: "A mirror caught up from a scan of the accounts.",
    AutonomousMode: "A link became autonomous.",
    ReconcilingMode: "A link began to reconcile.",
    AutonomousFlush: "An autonomous link was flushed.",
    FullChannelBatch: "A channel batch of the largest size was delivered.",
    Release: "A hold was released.",
    PlannedOutcomes: "A block had outcomes with a release plan.",
    Refund: "A hold was refunded.",
    DeadlineRefund: "A hold was refunded because its deadline had passed.",
    Cancellation: "A bank cancelled a hold.",
    Expiry: "A hold expired at its source.",
    CancellationTooLate: "A bank was told that a hold may have been sent.",
    CancellationLostRace: "A hold entered the tree between the lookup and the execution of its cancellation.",
    CancellationAtHeal: "A cancellation was timed to race with the end of an outage.",
    CancelledHoldSkipped: "The refusal of a cancelled hold reached its source.",
    CutWithCancellation: "A checkpoint had a cancelled hold that was not resolved.",
    CancellationProof: "A proof with a hold and its cancellation was verified.",
    Readmission: "A region lost every disk under load, and was rebuilt from its peers' evidence.",
    ReadmissionAdopted: "A region recorded a readmission that only other regions had approved.",
    DeposedLeaderRefused: "A readmission refused a log that ended with a replaced hold.",
    RetiredEpochRefused: "A readmission refused a log with blocks that an earlier one gave up.",
    BackupBeforeOtherReadmission: "A rebuild was planned from before another region's readmission.",
    MissingRebuildRefused: "A recovery refused hosts without the rebuild of the approved request.",
    MixedRebuildsRefused: "A recovery refused hosts with different rebuilds.",
    ApprovalRetired: "A region was declared lost after the approval of its readmission.",
    RegionSkipped: "A region was rebuilt without the evidence of another that was lost with it.",
    SecondReadmission: "A run had another such loss afterwards.",
    RegionLostInDrain: "A region was lost while a backlog from or to it was draining.",
    HoldRebuilt: "A rebuild repeated a lost hold that a peer had decided.",
    DecisionRebuilt: "A rebuild repeated a lost decision that the peers' chains prove.",
    IndeterminateHold: "An operator's verdict replaced a lost decision that no peer had.",
    Shortfall: "A rebuilt debit exceeded its payer's balance.",
    CutWithLostHead: "A checkpoint after a rebuild still had a head of a lost block.",
    HeadConfirmedAfterRestore: "A restored region could cancel holds again.",
    LocalWritesStopped: "A region that had resumed local writes stopped them after a power loss.",
    Checkpoint: "A checkpoint was committed.",
    CutBetweenDecisionAndRelease: "A checkpoint had a decided hold that was still open.",
    GlobalEntryReplaced: "A region replaced an uncommitted global entry.",
    Acknowledgement: "A request was acknowledged.",
    DuplicateRequest: "A request was acknowledged from an earlier submission.",
    Conflict: "A key was reused with another body.",
    UnknownOutcome: "A write ended with an unknown outcome.",
    Unavailable: "A write was refused for lack of a leader.",
    Overloaded: "A write was refused at a limit.",
    LocalRead: "Local accounts were read.",
    RemoteRead: "A remote account was read.",
    CrossRegionProof: "A proof with a hold, a decision and a resolution was verified.",
    DestinationProof: "A proof had the source's counters instead of its events.",
    EarlierCheckpointProof: "A proof had an outcome batch under an earlier checkpoint.",
    FetchedProof: "A proof had an event that the other region had to supply.",
    PartialProof: "A proof lacked the step of an unreachable region.",
}

/// The value of each [`Counter`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counts([u64; Counter::ALL.len()]);

impl Default for Counts {
    fn default() -> Self {
        Self([0; _])
    }
}

impl Index<Counter> for Counts {
    type Output = u64;

    fn index(&self, counter: Counter) -> &u64 {
        &self.0[counter as usize]
    }
}

impl AddAssign<&Self> for Counts {
    fn add_assign(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, count)| *sum += count);
    }
}

/// The counters of one run. Clones share them, and are `Sync` because a disk must be.
#[derive(Clone, Debug)]
pub(crate) struct Coverage(Arc<[AtomicU64; Counter::ALL.len()]>);

impl Coverage {
    pub fn new() -> Self {
        Self(Arc::new([const { AtomicU64::new(0) }; _]))
    }

    pub fn count(&self, counter: Counter) {
        self.0[counter as usize].fetch_add(1, Ordering::Relaxed);
    }

    pub fn count_if(&self, is_reached: bool, counter: Counter) {
        if is_reached {
            self.count(counter);
        }
    }

    pub fn get_count(&self, counter: Counter) -> u64 {
        self.0[counter as usize].load(Ordering::Relaxed)
    }

    pub fn has_reached(&self, counter: Counter) -> bool {
        self.get_count(counter) > 0
    }

    pub fn get_counts(&self) -> Counts {
        Counts(self.0.each_ref().map(|count| count.load(Ordering::Relaxed)))
    }
}
