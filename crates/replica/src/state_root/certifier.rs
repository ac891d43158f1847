//! The leader's part: it orders captures, and records each root that a majority has signed.

use std::collections::BTreeMap;

use zledger_types::encoding::Format;
use zledger_types::view::LARGE_BACKLOG_COUNT;
use zledger_types::{CertifiedStateRoot, Control, ReplicaSignature, StateRoot};

use crate::context::Context;
use crate::{ConsensusInput, Ports};

/// A command is proposed again if it has had no effect after this long.
const PROPOSAL_TIMEOUT_US: u64 = 2_000_000;
/// A region with little work still gets a root this often.
const MAX_CAPTURE_INTERVAL_US: u64 = 3_600_000_000;
/// The same during a large backlog, whose drain may begin at any moment. Its root also reads every
/// open hold.
const MAX_BACKLOG_CAPTURE_INTERVAL_US: u64 = 6 * MAX_CAPTURE_INTERVAL_US;

#[derive(Default)]
pub(super) struct RootCertifier {
    /// The latest valid signature of each replica.
    signatures: BTreeMap<u8, (StateRoot, ReplicaSignature)>,
    next_record_us: u64,
    next_periodic_capture_us: u64,
    next_retained_capture_us: u64,
    /// The time at which the last capture was executed, or 0.
    pub captured_at_us: u64,
}

impl RootCertifier {
    /// The sender repeats its signature until a block records the root.
    pub fn add_signature(
        &mut self,
        root: StateRoot,
        signature: ReplicaSignature,
        context: &Context,
        ports: &impl Ports,
    ) {
        // Until this replica has executed the root's block, `set` may lack a member.
        let is_executed = root.height <= context.history.get_height();
        let (membership, now_us) = (context.get_membership(), ports.now().monotonic_us);
        let set = membership.get_signing_set(root.height);
        let recorded_height = context.history.get_state_root().map_or(0, |root| root.root.height);
        if root.height <= recorded_height
            || set.verify_signature(context.genesis.id(), root.compute_hash(), &signature).is_err()
        {
            return;
        }
        self.signatures.insert(signature.replica, (root, signature));
        let matching = self.signatures.values().filter(|signed| signed.0 == root);
        let signatures: Vec<_> = matching.map(|signed| signed.1).collect();
        if is_executed && signatures.len() >= set.get_majority() && now_us >= self.next_record_us {
            self.next_record_us = now_us + PROPOSAL_TIMEOUT_US;
            let certified = CertifiedStateRoot { root, signatures };
            ports.send(ConsensusInput::ProposeControl(Control::RecordStateRoot(certified.into())));
        }
    }

    /// Lets the next root be proposed at once.
    pub fn handle_record(&mut self) {
        self.next_record_us = 0;
    }

    pub fn is_capture_due(&self, uncaptured_weight: u64, context: &Context, now_us: u64) -> bool {
        let view = context.history.get_view();
        let has_large_outbox =
            view.peers.iter().any(|it| it.sent_count - it.resolved_count >= LARGE_BACKLOG_COUNT);
        if has_large_outbox || view.list_large_backlog_peers().next().is_some() {
            return now_us >= self.captured_at_us + MAX_BACKLOG_CAPTURE_INTERVAL_US;
        }
        uncaptured_weight >= context.settings.state_root_interval
            || now_us >= self.captured_at_us + MAX_CAPTURE_INTERVAL_US
    }

    /// Does nothing unless this replica leads. A periodic capture never delays a retained one.
    pub fn propose_capture(&mut self, is_retained: bool, context: &Context, ports: &impl Ports) {
        let now_us = ports.now().monotonic_us;
        let next_us = match is_retained {
            true => &mut self.next_retained_capture_us,
            false => &mut self.next_periodic_capture_us,
        };
        if now_us >= *next_us && context.get_leader() == Some(context.replica()) {
            *next_us = now_us + PROPOSAL_TIMEOUT_US;
            self.next_periodic_capture_us = *next_us;
            ports.send(ConsensusInput::ProposeControl(Control::CaptureState { is_retained }));
        }
    }
}
