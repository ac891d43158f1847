//! What outlives a process: a machine's disk, watermark and clock. Also starts and ends processes.

use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::{fmt, io};

use zledger_consensus::RecoveryState;
use zledger_replica::{DiskOrigin, KeyDirectory, Recovery, ReplicaConfig, format_directory};
use zledger_storage::{Disk, Fault, MemoryDisk};
use zledger_types::{Now, RegionId, Signer};

use crate::InjectedBug;
use crate::check::{Verdict, fail};
use crate::coverage::Counter;
use crate::disk::ObservedDisk;
use crate::faults::FaultStep;
use crate::installation::classify_restart;
use crate::members::MemoryKeyStore;
use crate::process::{Process, Thread, VirtualPorts};
use crate::scenario::{MILLISECOND_US, SECOND_US};
use crate::world::{Event, START_UNIX_MS, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Address {
    pub region: RegionId,
    pub replica: u8,
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.region, self.replica)
    }
}

/// A copy of a machine's disks, and its watermark at that time.
pub(crate) struct Backup {
    pub disk: MemoryDisk,
    pub key_disk: MemoryDisk,
    pub watermark: Option<Vec<u8>>,
}

pub(crate) struct Machine {
    pub signer: Arc<Signer>,
    pub keys: MemoryKeyStore,
    pub disk: MemoryDisk,
    /// The directory of the signing key, which has a second commit index.
    pub key_disk: MemoryDisk,
    /// Whether that directory has ever failed, or was rolled back.
    pub has_key_disk_fault: bool,
    /// See [`ObservedDisk::outbox_wait_count`].
    pub outbox_wait_count: Arc<AtomicU64>,
    /// The injected fault. [`Fault::FailAfter`] ends in a power loss or a kill.
    pub disk_fault: Option<Fault>,
    /// The number of bytes, in any file, that have had bits flipped.
    pub bit_flip_count: u32,
    /// The replica's term when it last failed on a damaged file.
    pub corruption_failure_term: Option<u64>,
    /// Whether a file that is not derived has ever had a bit flipped.
    pub has_corrupt_log: bool,
    /// Whether a power loss has ever destroyed a sector. The log then still has every synced batch.
    has_destroyed_sector: bool,
    /// Whether reads or the key's directory have ever failed, or the data directory was rolled back
    /// without that one. The replica reports each.
    pub has_reported_fault: bool,
    pub backup: Option<Backup>,
    /// A copy of the disk that is restored together with another machine's.
    pub double_rollback_disk: Option<MemoryDisk>,
    /// A copy that is restored together with every other machine's, unless the power fails first.
    pub old_disk: Option<MemoryDisk>,
    /// The commit index in the data directory when the writer of the key's record last ran.
    /// It is only updated while `old_disk` exists.
    pub commit_index_at_record_poll: u64,
    /// The current data directory while that copy is mounted.
    pub unmounted_disk: Option<MemoryDisk>,
    /// The true state of the disk, which the replica itself may not know.
    pub recovery_state: RecoveryState,
    /// Whether the replica has not been ready since it joined an epoch that started without it, or
    /// that accepts a loss. No recovery then counts its disk as intact, whatever `recovery_state` is.
    pub is_joining_epoch: bool,
    /// Whether the machine stays down until the permanent faults end.
    pub is_retired: bool,
    /// Whether the operator has asked for its removal, which may be committed at any later time.
    pub may_be_removed: bool,
    pub clock_offset_ms: i64,
    booted_at_us: u64,
    pub ports: VirtualPorts,
    pub process: Option<Process>,
}

impl Machine {
    pub fn new(signer: Signer, index_secret: [u8; 16]) -> Self {
        let mut machine = Self {
            keys: MemoryKeyStore::new(signer.key.clone()),
            signer: Arc::new(signer),
            disk: MemoryDisk::new(),
            key_disk: MemoryDisk::new(),
            has_reported_fault: false,
            outbox_wait_count: Arc::default(),
            disk_fault: None,
            bit_flip_count: 0,
            corruption_failure_term: None,
            has_destroyed_sector: false,
            has_corrupt_log: false,
            backup: None,
            double_rollback_disk: None,
            old_disk: None,
            commit_index_at_record_poll: 0,
            unmounted_disk: None,
            has_key_disk_fault: false,
            recovery_state: RecoveryState::Unverified,
            is_joining_epoch: false,
            is_retired: false,
            may_be_removed: false,
            clock_offset_ms: 0,
            booted_at_us: 0,
            ports: VirtualPorts::default(),
            process: None,
        };
        machine.format_disk(DiskOrigin::Existing, index_secret);
        machine
    }

    pub fn format_disk(&mut self, origin: DiskOrigin, index_secret: [u8; 16]) {
        self.disk = MemoryDisk::new();
        let disk: Arc<dyn Disk> = Arc::new(self.disk.clone());
        let key_directory = KeyDirectory::new(self.key_disk.clone());
        format_directory(&disk, &key_directory, &self.signer, origin, index_secret)
            .expect("the disk is empty");
    }

    pub fn set_disk_fault(&mut self, fault: Option<Fault>) {
        self.disk_fault = fault;
        self.disk.set_fault(fault);
        if fault.is_none() {
            self.key_disk.set_fault(None);
        }
    }

    pub fn has_damaged_file(&self) -> bool {
        self.bit_flip_count > 0 || self.has_destroyed_sector || self.has_reported_fault
    }

    pub fn has_failed_process(&self) -> bool {
        self.process.iter().flat_map(|process| &process.threads).any(|thread| thread.has_failed)
    }

    pub fn save_backup(&mut self) {
        let watermark = self.ports.0.watermark.borrow().clone();
        self.backup = Some(Backup {
            disk: self.disk.deep_copy(),
            key_disk: self.key_disk.deep_copy(),
            watermark,
        });
    }

    pub fn set_clocks(&self, now_us: u64) {
        let started_at_us = self.process.as_ref().map_or(now_us, |process| process.started_at_us);
        let unix_ms = (START_UNIX_MS + now_us / 1000).saturating_add_signed(self.clock_offset_ms);
        self.ports.0.now.set(Now { monotonic_us: now_us - started_at_us, unix_ms });
        self.ports.0.uptime_ms.set((now_us - self.booted_at_us) / 1000);
    }
}

/// Indexed by region, then by replica.
pub(crate) struct Machines(pub Vec<Vec<Machine>>);

impl Index<Address> for Machines {
    type Output = Machine;

    fn index(&self, address: Address) -> &Machine {
        &self.0[address.region.index()][usize::from(address.replica)]
    }
}

impl IndexMut<Address> for Machines {
    fn index_mut(&mut self, address: Address) -> &mut Machine {
        &mut self.0[address.region.index()][usize::from(address.replica)]
    }
}

impl World {
    /// Starts the replica at `address`, unless it is running.
    pub fn start_process(&mut self, address: Address) -> Verdict {
        let machine = &mut self.machines[address];
        if machine.process.is_some() || machine.is_retired {
            return Ok(());
        }
        machine.disk.set_cold(self.scenario.has_cold_disks);
        let config = ReplicaConfig {
            genesis: self.genesis.clone(),
            signer: machine.signer.clone(),
            settings: self.scenario.settings.clone(),
            recorded_set: None,
            key_directory: KeyDirectory::new(machine.key_disk.clone()),
            disk: Arc::new(ObservedDisk {
                disk: machine.disk.clone(),
                coverage: self.coverage.clone(),
                outbox_wait_count: machine.outbox_wait_count.clone(),
                deferred_sync: (self.injected.bug == Some(InjectedBug::AcknowledgeBeforeSync))
                    .then(Arc::default),
            }),
            watermark: machine.ports.0.watermark.borrow().clone(),
            incarnation: self.random.draw_u64(),
        };
        machine.set_clocks(self.now_us);
        let keys = machine.keys.clone();
        self.count_installation_start(address);
        let result = Process::open(config, self.machines[address].ports.clone(), self.now_us);
        self.check_warnings(address)?;
        let process = match result {
            Ok(process) => self.machines[address].process.insert(process),
            Err(error) => return self.handle_failure(address, None, &error),
        };
        process.replica.service.attach_key_store(keys).expect("the key store has no faults");
        let height = process.replica.service.get_status().height;
        self.coverage.count_if(height > 0, Counter::SnapshotLoaded);
        Thread::ALL.into_iter().for_each(|thread| self.wake_thread(address, thread));
        self.report_handshakes(address);
        Ok(())
    }

    /// Kills the process. The kernel closes its connections and keeps its unsynced writes.
    pub fn kill_process(&mut self, address: Address) {
        if self.remove_process(address) {
            self.coverage.count(Counter::ProcessCrash);
            self.close_connections(address);
        }
    }

    /// Ends the process without notice to its peers, and drops what was not synced.
    pub fn cut_power(&mut self, address: Address) {
        self.remove_process(address);
        self.coverage.count(Counter::PowerLoss);
        let machine = &mut self.machines[address];
        machine.set_disk_fault(None);
        let seed = self.random.draw_u64();
        // With one sector of each file, no log loses both a batch and its copy.
        if seed.is_multiple_of(8) && machine.disk.destroy_unsynced_sectors(seed, 1) > 0 {
            self.coverage.count(Counter::DestroyedSector);
            machine.has_destroyed_sector = true;
        }
        machine.disk.crash(seed);
        if seed.is_multiple_of(8) {
            machine.key_disk.destroy_unsynced_sectors(seed, 1);
        }
        machine.key_disk.crash(seed);
        machine.old_disk = None;
        machine.ports.0.watermark.take();
        machine.booted_at_us = self.now_us;
        machine.ports.0.reboot_count.update(|it| it + 1);
        machine.recovery_state = machine.recovery_state.min(RecoveryState::Unverified);
    }

    pub fn schedule_restart(&mut self, address: Address) {
        let time_us =
            self.now_us + self.random.draw_logarithmic(8 * MILLISECOND_US..=4 * SECOND_US);
        // A fault just before the start can interrupt the recovery.
        if self.random.draw_bool(5.0 * self.scenario.trigger_probability) {
            self.schedule_event(time_us, Event::Fault(FaultStep::Inject(address)));
        }
        self.schedule_event(time_us, Event::Start(address));
    }

    /// Handles the `error` of `thread`, or of the start, which only an injected fault may cause.
    pub fn handle_failure(
        &mut self,
        address: Address,
        thread: Option<Thread>,
        error: &io::Error,
    ) -> Verdict {
        tracing::info!(?thread, %error, "the replica failed");
        let machine = &self.machines[address];
        let recovery =
            machine.process.as_ref().map(|process| process.replica.health.record_failure(error));
        self.check_warnings(address)?;
        let restart_counter = classify_restart(error, recovery);
        let machine = &self.machines[address];
        match machine.disk_fault {
            Some(Fault::FailAfter(_)) => {
                self.interrupt_procedure(address);
                return Ok(());
            }
            _ if machine.has_failed_process() => {}
            Some(_) => self.coverage.count(Counter::DiskError),
            None if let Some(counter) = restart_counter => self.coverage.count(counter),
            None if machine.has_damaged_file() && recovery == Some(Recovery::Reopen) => {
                self.coverage.count(Counter::RestartAfterCorruption);
                let term = machine.process.as_ref().map(|it| it.replica.service.get_status().term);
                let failure_term = &mut self.machines[address].corruption_failure_term;
                *failure_term = term.or(*failure_term);
            }
            None => fail!(Stability, "replica {address} stopped: {error}"),
        }
        let (Some(process), Some(thread)) = (&mut self.machines[address].process, thread) else {
            self.schedule_restart(address);
            return Ok(());
        };
        // As in the server, the other threads run until the process exits.
        process.threads[thread.index()].has_failed = true;
        let time_us = self.now_us + self.random.draw_logarithmic(1..=SECOND_US / 2);
        self.schedule_event(time_us, Event::Exit(address));
        Ok(())
    }

    pub fn exit_failed_process(&mut self, address: Address) {
        if self.machines[address].has_failed_process() {
            self.kill_process(address);
            self.schedule_restart(address);
        }
    }

    /// Ends the process between two disk operations of one step.
    fn interrupt_procedure(&mut self, address: Address) {
        if self.random.draw_bool(0.3) {
            self.coverage.count(Counter::KillDuringWrite);
            self.machines[address].set_disk_fault(None);
            self.kill_process(address);
        } else {
            self.coverage.count(Counter::PowerLossDuringWrite);
            self.cut_power(address);
        }
        self.schedule_restart(address);
    }

    /// Returns whether there was a process.
    fn remove_process(&mut self, address: Address) -> bool {
        let Some(process) = self.machines[address].process.take() else { return false };
        process.clients.into_pending_jobs().for_each(|job| self.retry_job(job));
        self.deactivate_endpoint(address, false);
        self.report_handshakes(address);
        true
    }
}
