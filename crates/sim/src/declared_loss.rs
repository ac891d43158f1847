//! A lost region that the others declare lost, and whose holds they end before its readmission.

use zledger_types::AdminAction;

use crate::check::RegionBackup;
use crate::scenario::SECOND_US;
use crate::world::World;

/// The probability of an operator's verdict at each poll.
const VERDICT_PROBABILITY: f64 = 0.02;

pub(crate) struct DeclaredLoss {
    pub backup: RegionBackup,
    /// When the readmission starts even if holds are open. Without it, all of them must end first.
    end_us: Option<u64>,
}

impl World {
    /// Returns whether each loss of this run is declared, before or after a first approval.
    pub fn declares_losses(&self) -> bool {
        self.seed / 14 % 4 == 1 && !self.has_rollbacks()
    }

    /// Returns whether each loss of this run is that of two regions.
    pub fn loses_two_regions(&self) -> bool {
        self.seed / 14 % 4 == 2 && !self.has_rollbacks() && self.scenario.region_count > 2
    }

    pub fn declare_loss(&mut self, backup: RegionBackup) -> DeclaredLoss {
        let region = backup.region;
        for peer in self.genesis.region_ids().filter(|&peer| peer != region) {
            self.require_command(peer, create_declaration(&backup));
        }
        let end_us = self.now_us + self.random.draw_uniform(0..=20 * SECOND_US);
        DeclaredLoss { backup, end_us: self.random.draw_bool(0.3).then_some(end_us) }
    }

    /// Lets the operators give verdicts. Returns `false` once the readmission may start.
    pub fn continue_declared_loss(&mut self, loss: &DeclaredLoss) -> bool {
        let region = loss.backup.region;
        let mut peers = Vec::from_iter(self.genesis.region_ids().filter(|&peer| peer != region));
        if !self.checker.have_stopped(&peers, region) {
            return true;
        }
        peers.retain(|&peer| {
            self.checker.count_open_holds(|from, to| (from, to) == (peer, region)) > 0
        });
        let create_verdict = |peer| (peer, self.checker.create_verdict(peer, &loss.backup));
        let verdicts = Vec::from_iter(peers.into_iter().map(create_verdict));
        if verdicts.is_empty() || loss.end_us.is_some_and(|end_us| self.now_us >= end_us) {
            return false;
        }
        for (peer, verdict) in verdicts {
            if self.random.draw_bool(VERDICT_PROBABILITY) {
                self.send_command(peer, AdminAction::DecideHolds(verdict));
            }
        }
        true
    }
}

pub(crate) fn create_declaration(backup: &RegionBackup) -> AdminAction {
    AdminAction::DeclareLoss { region: backup.region, justification: "every disk is lost".into() }
}
