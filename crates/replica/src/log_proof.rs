//! Compares a log with the readmissions that another region has recorded of its region.
//!
//! Heights do not identify blocks across a readmission, and a region ignores every head of a retired
//! epoch without an alarm. So a restore, a recovery and a readmission all make this comparison.

use zledger_types::{EpochStart, Head, ReadmissionRequest, RegionId};

/// The end of a log.
#[derive(Clone, Copy, Debug)]
pub struct LogEnd {
    /// The height of its last block.
    pub height: u64,
    /// The last readmission of its own region that it contains.
    pub epoch_start: Option<EpochStart>,
}

/// What one other region has recorded of the epochs of the log's region.
#[derive(Clone, Debug, Default)]
pub struct EpochEvidence {
    /// The readmissions in the chain of the highest head, in their order.
    pub started: Vec<EpochStart>,
    /// The request whose rebuild the log must have. It is `None` for the backup of a readmission,
    /// which gets its rebuild afterwards.
    pub approved: Option<EpochStart>,
}

impl EpochEvidence {
    /// Takes the readmissions of `region` from its highest known `head`.
    pub fn from_head(region: RegionId, head: Option<&Head>) -> Self {
        let starts = head.iter().flat_map(|head| &head.readmissions).flat_map(|it| &it.epochs);
        Self { started: starts.filter(|it| it.region == region).copied().collect(), approved: None }
    }

    /// Requires the rebuild of `request`, unless the head is of a later epoch.
    pub fn require_rebuild(mut self, request: Option<&ReadmissionRequest>) -> Self {
        let approved = request.map(|&ReadmissionRequest { region, epoch, base, .. }| EpochStart {
            region,
            epoch,
            base,
            start_height: 0,
        });
        self.approved =
            self.started.last().copied().into_iter().chain(approved).max_by_key(|it| it.epoch);
        self
    }

    /// Returns the epoch of the highest head.
    pub fn get_head_epoch(&self) -> u32 {
        self.started.last().map_or(0, |start| start.epoch)
    }

    /// Fails if `log` has a block of a retired epoch, or lacks the approved rebuild. `source` names
    /// the origin of the evidence.
    pub fn verify_log(&self, log: LogEnd, source: &str) -> Result<(), String> {
        let epoch = log.epoch_start.map_or(0, |start| start.epoch);
        if let Some(approved) = self.approved
            && approved.epoch >= epoch
            && log
                .epoch_start
                .is_none_or(|it| (it.epoch, it.base) != (approved.epoch, approved.base))
        {
            return Err(format!(
                "{source} has the readmission of epoch {} after height {}, and the log, which is of \
                 epoch {epoch}, lacks its rebuild. Restore the directory in which `zledger backup \
                 readmit` has run for that request, or readmit the region again",
                approved.epoch, approved.base.size
            ));
        }
        if let Some(start) = log.epoch_start
            && epoch <= self.get_head_epoch()
            && !self.started.contains(&start)
        {
            return Err(format!(
                "the log has a rebuild of epoch {epoch} after height {}, which is not in the chain \
                 that {source} has followed; use a log without that rebuild",
                start.base.size
            ));
        }
        match self.started.iter().find(|start| start.epoch > epoch) {
            Some(next) if log.height > next.base.size => Err(format!(
                "the log has blocks of epoch {epoch} up to height {}, and {source} has followed \
                 epoch {}, which gave up those above height {}; use a backup of that epoch, or one \
                 that ends at or below that height",
                log.height, next.epoch, next.base.size
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::{Hash, TreeHead};

    use super::*;

    fn create_start(epoch: u32, base_height: u64) -> EpochStart {
        let base = TreeHead { size: base_height, root: Hash([base_height as u8; 32]) };
        EpochStart { region: RegionId(0), epoch, base, start_height: base_height + 1024 }
    }

    #[test]
    fn backup_must_be_a_prefix_of_the_chain_that_the_peer_has_followed() {
        let started = vec![create_start(2, 100), create_start(3, 2000)];
        let evidence = EpochEvidence { started, approved: None };
        let other_plan = EpochStart { start_height: 1125, ..create_start(2, 100) };
        for (height, epoch_start, expected) in [
            (100, None, None),
            (101, None, Some("gave up those above height 100")),
            (1100, Some(create_start(1, 50)), Some("a rebuild of epoch 1 after height 50")),
            (1200, Some(other_plan), Some("a rebuild of epoch 2 after height 100")),
            (2000, Some(create_start(2, 100)), None),
            (2001, Some(create_start(2, 100)), Some("gave up those above height 2000")),
            (9000, Some(create_start(3, 2000)), None),
            (9000, Some(create_start(4, 7000)), None),
        ] {
            let error = evidence.verify_log(LogEnd { height, epoch_start }, "fra").err();
            assert_eq!(error.is_some(), expected.is_some(), "{height}: {error:?}");
            assert!(error.iter().zip(expected).all(|(it, text)| it.contains(text)), "{error:?}");
        }
    }

    #[test]
    fn recovered_log_must_have_the_rebuild_of_the_last_approved_request() {
        let EpochStart { region, epoch, base, .. } = create_start(2, 100);
        let request = ReadmissionRequest { region, epoch, base, attestation: String::new() };
        let evidence = EpochEvidence::default().require_rebuild(Some(&request));
        for (epoch_start, is_accepted) in [
            (None, false),
            (Some(create_start(1, 100)), false),
            (Some(create_start(2, 99)), false),
            (Some(create_start(2, 100)), true),
            // The peer has yet to adopt this one.
            (Some(create_start(3, 100)), true),
        ] {
            let result = evidence.verify_log(LogEnd { height: 5000, epoch_start }, "fra");
            assert_eq!(result.is_ok(), is_accepted, "{epoch_start:?}");
        }
    }
}
