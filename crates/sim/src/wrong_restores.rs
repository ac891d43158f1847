//! An operator who restores the wrong blocks after an approval, and tries to recover the region with
//! every option. The command must refuse before it seals a replica.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use zledger_consensus::Entry;
use zledger_replica::epoch::{
    PeerEvidence, RecoveryOptions, RecoveryStep, RecoveryTransport, ReplicaReport, recover_region,
};
use zledger_replica::log_proof::EpochEvidence;
use zledger_replica::{Service, create_restore_entry, restore_directory};
use zledger_storage::{Disk, MemoryDisk};
use zledger_types::{ReadmissionRequest, RegionId};

use crate::check::{RegionBackup, Violation, require};
use crate::coverage::Counter;
use crate::process::VirtualPorts;
use crate::scenario::SECOND_US;
use crate::world::{Event, World};

/// The operator gives up after this time, if other faults keep the command from comparing the logs.
const DURATION_US: u64 = 4 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mistake {
    /// The hosts get the backup without the rebuild.
    OmittedRebuild,
    /// The other regions have approved a later request.
    SupersededRequest,
    /// One voter has the rebuild of another run of `readmit`.
    MixedRebuilds,
}

type Command = Pin<Box<dyn Future<Output = Option<String>>>>;

pub(crate) struct WrongRestore {
    mistake: Mistake,
    /// The last request that the other regions have approved.
    request: ReadmissionRequest,
    end_us: u64,
    observations: Rc<Observations>,
    /// The running command, and the start time of each process at its beginning.
    command: Option<(Command, Vec<Option<u64>>)>,
}

#[derive(Default)]
struct Observations {
    /// The terms of the rebuilds on the hosts.
    rebuild_terms: BTreeSet<u64>,
    /// Those that the running command has found on a host.
    reported_terms: RefCell<BTreeSet<u64>>,
    /// The end of the longest reported log, which the next command accepts as its base.
    last_height: Cell<u64>,
    has_seal: Cell<bool>,
}

/// It notes a seal instead of sending it, so that the model need not follow a wrong epoch.
struct ReadOnlyTransport(BTreeMap<u8, Service<VirtualPorts>>, Rc<Observations>);

impl RecoveryTransport for ReadOnlyTransport {
    async fn run_step(&self, replica: u8, step: RecoveryStep) -> Result<ReplicaReport, String> {
        let Self(services, observations) = self;
        let RecoveryStep::Report { heights, .. } = &step else {
            observations.has_seal.set(true);
            return Err("the step was not sent".to_owned());
        };
        let (service, is_source) =
            (services.get(&replica).ok_or("it is down")?, !heights.is_empty());
        let report = service.run_recovery_step(step, Default::default(), Vec::new()).await;
        let report = report.map_err(|error| format!("{error:?}"))?;
        let term = report.log.committed.term;
        if observations.rebuild_terms.contains(&term) {
            observations.reported_terms.borrow_mut().insert(term);
        }
        if is_source {
            observations.last_height.set(report.log.last.index);
        }
        Ok(report)
    }
}

impl World {
    /// Restores and starts the region of `backup`. `rebuilds` are two different plans for `request`.
    pub fn restore_wrong_blocks(
        &mut self,
        backup: &RegionBackup,
        mut request: ReadmissionRequest,
        rebuilds: [Vec<Entry>; 2],
    ) -> Result<WrongRestore, Violation> {
        let (region, voters) = (backup.region, self.list_voters(backup.region));
        let mistake = match voters.len() > 1 && self.random.draw_bool(0.7) {
            true => Mistake::MixedRebuilds,
            false => {
                self.random.choose_item(&[Mistake::OmittedRebuild, Mistake::SupersededRequest])
            }
        };
        tracing::info!(%region, ?mistake, "restored a region with the wrong blocks");
        request.epoch += u32::from(mistake == Mistake::SupersededRequest);
        let rebuild_terms = rebuilds.iter().map(|rebuild| rebuild[0].term).collect();
        let [first, second] = rebuilds.map(|rebuild| {
            let restore_entry = create_restore_entry(&rebuild[rebuild.len() - 1], 1, Vec::new());
            [backup.get_entries(), &rebuild, &[restore_entry]].concat()
        });
        self.check_rebuild_times(region, &first)?;
        self.check_rebuild_times(region, &second)?;
        self.checker.set_unmodelled_chain(Some(backup));
        match mistake {
            Mistake::OmittedRebuild => {
                self.write_disks(region, backup.get_entries(), request.base.size)
            }
            _ => self.write_disks(region, &first, first.len() as u64 - 1),
        }
        if mistake == Mistake::MixedRebuilds {
            let machine = &mut self.machines[voters[self.random.draw_index(voters.len())]];
            machine.disk = MemoryDisk::new();
            let (disk, commit_index) = (Arc::new(machine.disk.clone()), second.len() as u64 - 1);
            let (disk, pages): (Arc<dyn Disk>, _) = (disk, std::iter::once(Ok(second)));
            restore_directory(&disk, &machine.signer, pages, commit_index, [0; 16])
                .expect("the disk is empty");
        }
        for address in self.list_replicas(region) {
            self.machines[address].is_retired = false;
            self.schedule_event(self.now_us, Event::Start(address));
        }
        let observations = Rc::new(Observations { rebuild_terms, ..Default::default() });
        Ok(WrongRestore {
            mistake,
            request,
            end_us: self.now_us + DURATION_US,
            observations,
            command: None,
        })
    }

    /// Runs the next step of `region recover`. Returns `false` once it has erased the disks again.
    pub fn continue_wrong_restore(
        &mut self,
        restore: &mut WrongRestore,
    ) -> Result<bool, Violation> {
        let (region, mistake) = (restore.request.region, restore.mistake);
        let start_times = self.list_start_times(region);
        // The service of a process that has ended must not be used.
        restore.command.take_if(|(_, previous)| *previous != start_times);
        let mut command = match restore.command.take() {
            Some((command, _)) => command,
            None => self.create_recovery_command(region, restore),
        };
        let result = command.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        for address in self.list_replicas(region) {
            for effect in self.machines[address].ports.0.effects.take() {
                self.route_effect(address, effect);
            }
        }
        // Another fault can have replaced the disk of the one voter.
        let Observations { reported_terms, has_seal, .. } = &*restore.observations;
        let is_wrong = mistake != Mistake::MixedRebuilds || reported_terms.borrow().len() == 2;
        require!(
            !(has_seal.take() && is_wrong),
            ExactlyOnce,
            "a recovery of region {region} passed its checks after {mistake:?}"
        );
        let (expected, counter) = match mistake {
            Mistake::MixedRebuilds => ("different rebuilds", Counter::MixedRebuildsRefused),
            _ => ("lacks its rebuild", Counter::MissingRebuildRefused),
        };
        let is_refused = matches!(&result, Poll::Ready(Some(cause)) if cause.contains(expected));
        self.coverage.count_if(is_refused, counter);
        restore.command = result.is_pending().then_some((command, start_times));
        if is_refused || self.now_us >= restore.end_us {
            restore.command = None;
            self.erase_disks(region);
            self.checker.set_unmodelled_chain(None);
            return Ok(false);
        }
        Ok(true)
    }

    /// Returns a command whose result is the cause of its refusal.
    fn create_recovery_command(&self, region: RegionId, restore: &WrongRestore) -> Command {
        let services = self.list_services(region).map(|(replica, it)| (replica, it.clone()));
        let transport = ReadOnlyTransport(services.collect(), restore.observations.clone());
        restore.observations.reported_terms.take();
        let peer = PeerEvidence {
            region: "the peer".to_owned(),
            block_tree: Default::default(),
            epochs: EpochEvidence::default().require_rebuild(Some(&restore.request)),
            member_sets: Vec::new(),
        };
        let options = RecoveryOptions {
            replicas: transport.0.keys().copied().collect(),
            peers: vec![peer],
            statement: "simulated".to_owned(),
            accepted_loss_height: Some(restore.observations.last_height.get()),
            accepts_alarm: true,
            ..RecoveryOptions::default()
        };
        Box::pin(async move { recover_region(&transport, &options).await.err() })
    }
}
