//! The alarms that this region has raised or adopted, and their distribution.
//!
//! An alarm goes to every peer, the accused one included. Each recipient verifies it and records it
//! too, so all honest regions stop the faulty one, and a region learns of its own rollback.
//!
//! A declared loss has no evidence, so no third region adopts it. The lost region is told, in case it
//! starts from a retired epoch, and stops once all regions that it could settle with have told it.
//! An approved readmission retires the earlier epochs in the same way, in case old hosts start again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zledger_types::view::RegionView;
use zledger_types::{
    Alarm, AlarmKind, CertifiedHead, Control, Genesis, Now, PriorityClass, RegionId, Signer,
};

use crate::message::Message;
use crate::output::Outputs;
use crate::rollback::{LossDeclaration, RollbackAdmission};

/// Alarms are never acknowledged, and are repeated at this interval.
const BROADCAST_INTERVAL_MS: u64 = 1000;

pub(crate) struct Alarms {
    genesis: Arc<Genesis>,
    region: RegionId,
    /// Whether an alarm names the region, indexed by region.
    is_named: Vec<bool>,
    /// Each region's approved epoch, or `None` from an approval until the epoch's first head.
    epochs: Vec<Option<u32>>,
    /// The last retired epoch of each peer that this region has declared lost, or has yet to readmit.
    lost_epochs: BTreeMap<RegionId, u32>,
    /// The peers that have declared this region lost.
    declaring_peers: BTreeSet<RegionId>,
    /// The alarms and admissions that other regions can verify.
    portable: Vec<Message>,
    /// An alarm about this region that proves nothing by itself.
    own_alarm: Option<Arc<Alarm>>,
    unproposed: Vec<Arc<Alarm>>,
    next_broadcast_ms: u64,
}

impl Alarms {
    pub fn new(genesis: Arc<Genesis>, region: RegionId, view: &RegionView) -> Self {
        let mut alarms = Self {
            genesis,
            region,
            is_named: vec![false; view.peers.len()],
            epochs: vec![None; view.peers.len()],
            lost_epochs: BTreeMap::new(),
            declaring_peers: BTreeSet::new(),
            portable: Vec::new(),
            own_alarm: None,
            unproposed: Vec::new(),
            next_broadcast_ms: 0,
        };
        alarms.adopt_recorded(view);
        alarms
    }

    /// Takes the alarms that the regional log has committed.
    pub fn adopt_recorded(&mut self, view: &RegionView) {
        self.lost_epochs.clear();
        for (region, epoch) in (0..).map(RegionId).zip(&mut self.epochs) {
            let approved_epoch = view.administration.readmissions.get_epoch(region);
            *epoch = (!view.is_channel_closed(region)).then_some(approved_epoch);
            if epoch.is_none() {
                self.lost_epochs.insert(region, approved_epoch - 1);
            }
        }
        for alarm in view.peers.iter().filter_map(|peer| peer.alarm.as_ref()) {
            self.insert_alarm(alarm);
            if alarm.kind == AlarmKind::Lost && alarm.region != self.region {
                let epoch = view.administration.readmissions.get_epoch(alarm.region);
                self.lost_epochs.insert(alarm.region, epoch);
            }
        }
    }

    /// Returns whether an alarm names `region` or this region.
    pub fn is_stopped(&self, region: RegionId) -> bool {
        self.is_named[region.index()] || self.is_named[self.region.index()]
    }

    /// Returns whether an alarm names any region.
    pub fn has_alarm(&self) -> bool {
        self.is_named.contains(&true)
    }

    /// Stops the channels with `alarm.region`, or all channels if that is this region.
    pub fn raise_alarm(&mut self, alarm: impl Into<Arc<Alarm>>) {
        let alarm = alarm.into();
        // A region that has yet to approve a readmission still repeats the alarm that it resolves.
        let epoch = self.epochs[alarm.region.index()];
        if epoch.is_some_and(|epoch| !alarm.precedes_epoch(epoch)) && self.insert_alarm(&alarm) {
            self.unproposed.push(alarm);
        }
    }

    /// Forgets the alarm about `region`, whose readmission was approved.
    pub fn resolve_alarm(&mut self, region: RegionId) {
        self.is_named[region.index()] = false;
        self.declaring_peers.remove(&region);
        self.unproposed.retain(|alarm| alarm.region != region);
        self.portable.retain(|message| match message {
            Message::Alarm(alarm) => alarm.region != region,
            Message::RollbackAdmission(admission) => admission.region != region,
            _ => true,
        });
    }

    /// Returns whether `alarm` is the first about its region.
    fn insert_alarm(&mut self, alarm: &Arc<Alarm>) -> bool {
        let (region, kind) = (alarm.region, alarm.kind.as_str());
        if std::mem::replace(&mut self.is_named[region.index()], true) {
            return false;
        }
        if alarm.kind == AlarmKind::Lost {
            tracing::error!(%region, "a region was declared lost; its channels are stopped");
        } else if region == self.region {
            tracing::error!(
                kind,
                "this region contradicts its certified history; channels stopped"
            );
        } else {
            tracing::error!(%region, kind, "a region contradicts its certified history");
        }
        if alarm.verify(&self.genesis).is_ok() {
            self.portable.push(Message::Alarm(alarm.clone()));
        } else if region == self.region {
            self.own_alarm = Some(alarm.clone());
        }
        self.schedule_broadcast();
        true
    }

    /// Stops the channels with the region of a head that is invalid, or has wrong channel totals.
    pub fn raise_invalid_head(&mut self, certified: Arc<CertifiedHead>) {
        let (region, kind) = (certified.head.region, AlarmKind::InvalidHead);
        self.raise_alarm(Alarm { region, kind, evidence: vec![certified], proof: None });
    }

    /// Adopts another region's alarm if its evidence is valid.
    pub fn handle_alarm(&mut self, from: RegionId, alarm: Arc<Alarm>) {
        if self.is_named.get(alarm.region.index()) == Some(&false) {
            match alarm.verify(&self.genesis) {
                Ok(()) => self.raise_alarm(alarm),
                Err(error) => tracing::warn!(%from, %error, "dropped an alarm"),
            }
        }
    }

    /// Adopts a valid admission, and passes it on.
    pub fn handle_admission(&mut self, admission: RollbackAdmission) {
        if self.is_named.get(admission.region.index()) == Some(&false)
            && let Some(epoch) = self.epochs[admission.region.index()]
            && let Some(alarm) = admission.verify(&self.genesis, epoch)
        {
            self.portable.push(Message::RollbackAdmission(admission));
            self.raise_alarm(alarm);
        }
    }

    /// Stops this region once every peer without an alarm has sent a valid `declaration`. That is
    /// also when their verdicts can refund what this chain has credited.
    pub fn handle_loss_declaration(&mut self, from: RegionId, declaration: &LossDeclaration) {
        let epoch = self.epochs[self.region.index()].unwrap_or(0);
        if self.is_stopped(from) || !declaration.verify(&self.genesis, [from, self.region], epoch) {
            return;
        }
        self.declaring_peers.insert(from);
        let mut peers = self.genesis.region_ids().filter(|&peer| peer != self.region);
        if peers.all(|peer| self.declaring_peers.contains(&peer) || self.is_stopped(peer)) {
            self.raise_alarm(Alarm::create_unproven(self.region, AlarmKind::Lost));
        }
    }

    pub fn schedule_broadcast(&mut self) {
        self.next_broadcast_ms = 0;
    }

    pub fn propose_alarms(&mut self, outputs: &mut Outputs) {
        for alarm in self.unproposed.drain(..) {
            outputs.propose_control(Control::RaiseAlarm(alarm));
        }
    }

    /// Proposes new alarms, and sends the portable ones when they are due.
    pub fn poll_output(&mut self, now: Now, signer: &Signer, outputs: &mut Outputs) {
        self.propose_alarms(outputs);
        if now.monotonic_ms() < self.next_broadcast_ms {
            return;
        }
        self.next_broadcast_ms = now.monotonic_ms() + BROADCAST_INTERVAL_MS;
        for (&peer, &epoch) in &self.lost_epochs {
            let message = Message::LossDeclaration(LossDeclaration::create(peer, epoch, signer));
            outputs.send(peer, PriorityClass::Control, &message);
        }
        let epoch = self.epochs[self.region.index()].unwrap_or(0);
        let admission = self
            .own_alarm
            .as_ref()
            .and_then(|own_alarm| RollbackAdmission::create(own_alarm, epoch, signer));
        for message in self.portable.iter().chain(&admission.map(Message::RollbackAdmission)) {
            for peer in self.genesis.region_ids().filter(|peer| *peer != self.region) {
                outputs.send(peer, PriorityClass::Control, message);
            }
        }
    }
}
