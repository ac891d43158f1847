//! The global chain: agreement between the regions, consistent cuts, conservation and proofs.

use std::collections::BTreeMap;

use zledger_merkle::verify_inclusion;
use zledger_types::encoding::Format;
use zledger_types::service::{PublishedProof, ServiceError};
use zledger_types::{
    Checkpoint, Control, Currency, Event, EventProof, Hash, Outcome, OutcomeProof, Position,
    RegionId, RequestKey, TransferProof, TreeHead, compute_event_leaves,
};

use super::{Checker, Invocation, Verdict, fail, require};
use crate::coverage::Counter;

impl Checker {
    /// Returns the first checkpoint that covers every request and delivery of `regions` so far.
    pub fn find_covering_checkpoint(&self, regions: &[RegionId]) -> Option<u64> {
        let is_covering = |checkpoint: &&Checkpoint| {
            regions.iter().all(|&region| {
                checkpoint.cut.get_height(region) >= self.chains[region.index()].active_height
            })
        };
        let checkpoints = self.checkpoints.iter().map(|(checkpoint, _)| checkpoint);
        checkpoints.rev().take_while(is_covering).last().map(|checkpoint| checkpoint.number)
    }

    pub fn get_checkpoint(&self, number: u64) -> Option<&Checkpoint> {
        self.checkpoints.get(number.checked_sub(1)? as usize).map(|(checkpoint, _)| checkpoint)
    }

    pub(super) fn apply_control(&mut self, region: RegionId, control: &Control) -> Verdict {
        let chain = &mut self.chains[region.index()];
        let latest = chain.checkpoint_tree.size();
        match control {
            Control::WriteGlobalLog { first_index, entries, .. } => {
                let stored = &mut chain.global_entries;
                for (index, entry) in
                    (*first_index..).zip(entries).filter(|numbered| numbered.0 > latest)
                {
                    let offset = (index - latest - 1) as usize;
                    require!(offset <= stored.len(), Verifiability, "global entry {index}: a gap");
                    self.coverage.count_if(offset < stored.len(), Counter::GlobalEntryReplaced);
                    stored.truncate(offset);
                    stored.push(entry.clone());
                }
                Ok(())
            }
            Control::CommitGlobalLog(index) => {
                (latest + 1..=*index).try_for_each(|number| self.commit_checkpoint(region, number))
            }
            Control::RecordMemberSet(endorsed) => self.record_member_set(region, endorsed),
            Control::RecordHeads { head, .. } => {
                chain.closed_regions.remove(&head.head.region);
                let height = &mut chain.recorded_heights[head.head.region.index()];
                *height = head.head.height().max(*height);
                Ok(())
            }
            Control::RecordFinalHead(certified) => {
                chain.final_regions.insert(certified.head.region);
                Ok(())
            }
            Control::Rebuild(step) => self.apply_rebuild_step(region, step),
            Control::StopLocalWrites => self.apply_write_stop(region),
            _ => Ok(()),
        }
    }

    fn commit_checkpoint(&mut self, region: RegionId, number: u64) -> Verdict {
        let entries = &mut self.chains[region.index()].global_entries;
        require!(!entries.is_empty(), Verifiability, "region {region} lacks global entry {number}");
        let entry = entries.remove(0);
        let checkpoint = Checkpoint::derive(&self.genesis, self.get_checkpoint(number - 1), &entry);
        let tree = &mut self.chains[region.index()].checkpoint_tree;
        tree.push(checkpoint.compute_hash());
        let root = tree.head().root;
        match self.checkpoints.get(number as usize - 1) {
            Some(first) if (&first.0, first.1) == (&checkpoint, root) => return Ok(()),
            // A region that continues the earlier chain then fails the comparison of the roots.
            Some(first)
                if checkpoint.is_placeholder() && first.0.previous == checkpoint.previous =>
            {
                self.give_up_checkpoints(number - 1)
            }
            Some(_) => fail!(Verifiability, "checkpoint {number} has two values"),
            None => {}
        }
        if let Some(&lost_root) = self.lost_roots.get(&number).filter(|&&it| it != root) {
            require!(
                checkpoint.is_placeholder(),
                Verifiability,
                "checkpoint {number} has two values: lost regions had the root {lost_root}"
            );
        }
        self.check_cut(&checkpoint)?;
        self.coverage.count(Counter::Checkpoint);
        self.checkpoints.push((checkpoint, root));
        Ok(())
    }

    /// Returns how many numbers that lost regions had published now have placeholders.
    #[cfg(test)]
    pub fn count_skipped_checkpoints(&self) -> usize {
        let checkpoints = self.lost_roots.keys().filter_map(|&number| self.get_checkpoint(number));
        checkpoints.filter(|checkpoint| checkpoint.is_placeholder()).count()
    }

    /// Records that only lost regions have the checkpoints after the first `count`.
    pub(super) fn give_up_checkpoints(&mut self, count: u64) {
        let lost = self.checkpoints.drain(count as usize..).filter(|it| !it.0.is_placeholder());
        self.lost_roots.extend(lost.map(|(checkpoint, root)| (checkpoint.number, root)));
    }

    /// Uses only the heights of the heads. The amounts come from the model's accounts and holds.
    fn check_cut(&self, Checkpoint { number, cut, .. }: &Checkpoint) -> Verdict {
        let mut surpluses = BTreeMap::<Currency, i128>::new();
        for certified in cut.iter() {
            let head = &certified.head;
            self.coverage.count_if(
                self.find_lost_history(cut, head.region).is_some(),
                Counter::CutWithLostHead,
            );
            let signing_point =
                self.get_chain_at(cut, head.region).signing_points.get(&head.height());
            let signing_point =
                signing_point.filter(|signing_point| signing_point.head.as_ref() == Some(head));
            let Some(signing_point) =
                signing_point.filter(|_| certified.verify(&self.genesis).is_ok())
            else {
                fail!(Verifiability, "checkpoint {number} has the invalid head {certified:?}");
            };
            for (&currency, sum) in &signing_point.totals {
                *surpluses.entry(currency).or_default() +=
                    i128::from(sum.available) + sum.redeemed as i128 - sum.issued as i128;
            }
        }
        // The totals then omit the destination, or treat those endings as its decisions.
        if self.has_undecided_endings(cut) || self.has_skipped_lost_head(cut) {
            let result = cut.reconcile();
            require!(result.is_ok(), Conservation, "checkpoint {number} has {result:?}");
            return Ok(());
        }
        for source in self.genesis.region_ids() {
            for destination in self.genesis.region_ids() {
                let channel = self.get_channel_at(cut, source, destination);
                let counts @ [resolved, decided, sent] = [
                    channel.count_resolved(cut.get_height(source)),
                    channel.count_decided(cut.get_height(destination)),
                    channel.count_sent(cut.get_height(source)),
                ];
                require!(
                    counts.is_sorted(),
                    Conservation,
                    "checkpoint {number} is an inconsistent cut: from region {source} to region \
                     {destination}, {resolved} holds are resolved, {decided} decided, {sent} sent"
                );
                for (sequence, hold) in (resolved..sent).zip(&channel.holds[resolved as usize..]) {
                    let source_height = cut.get_height(source);
                    let is_cancelled = hold
                        .cancellation
                        .is_some_and(|cancellation| cancellation.0.height <= source_height);
                    self.coverage.count_if(is_cancelled, Counter::CutWithCancellation);
                    let has_ended = hold.resolution.is_some_and(|at| at.height <= source_height);
                    if !is_cancelled
                        && !has_ended
                        && (sequence >= decided || hold.refusal.is_some())
                    {
                        *surpluses.entry(hold.transfer.currency).or_default() +=
                            i128::from(hold.transfer.amount.get());
                    }
                }
                self.coverage.count_if(resolved < decided, Counter::CutBetweenDecisionAndRelease);
            }
        }
        let is_conserved = surpluses.values().all(|&surplus| surplus == 0);
        require!(is_conserved, Conservation, "checkpoint {number} has surpluses {surpluses:?}");
        Ok(())
    }

    pub(super) fn check_published_checkpoint(
        &self,
        at: Invocation,
        checkpoint: &Checkpoint,
        root: Hash,
    ) -> Verdict {
        let number = checkpoint.number;
        let expected = self.checkpoints.get((number as usize).wrapping_sub(1));
        let is_equal =
            expected.is_some_and(|expected| expected.0 == *checkpoint && expected.1 == root);
        require!(is_equal, Verifiability, "a published checkpoint {number} is not in the chain");
        require!(
            !checkpoint.is_placeholder(),
            Verifiability,
            "the skipped number {number} is served"
        );
        require!(number >= at.checkpoint, Linearizability, "checkpoint {number} is stale: {at:?}");
        Ok(())
    }

    pub(super) fn check_proof(
        &self,
        at: Invocation,
        key: RequestKey,
        PublishedProof { proof, root, unavailable_regions }: &PublishedProof,
    ) -> Verdict {
        let Checkpoint { number, ref cut, .. } = proof.checkpoint;
        self.check_published_checkpoint(at, &proof.checkpoint, *root)?;
        let (leaf, tree) =
            (proof.checkpoint.compute_hash(), TreeHead { size: number, root: *root });
        let is_step_valid = |EventProof { event, index, event_path, header, header_path }: &_| {
            let blocks = cut.get_head(header.region).map(|head| head.blocks).unwrap_or_default();
            let Ok(leaves) = compute_event_leaves(std::slice::from_ref(event), *index) else {
                return false;
            };
            verify_inclusion(&leaves[0], (*index).into(), event_path, &header.events)
                .and(verify_inclusion(
                    &header.compute_hash(),
                    header.height - 1,
                    header_path,
                    &blocks,
                ))
                .is_ok()
        };
        let is_valid = verify_inclusion(&leaf, number - 1, &proof.checkpoint_path, &tree).is_ok()
            && proof.steps.iter().all(is_step_valid);
        require!(is_valid, Verifiability, "the proof of {key:?} at checkpoint {number} is invalid");

        let actual = proof.steps.iter().map(|EventProof { header, index, .. }| {
            (header.region, Position { height: header.height, index: *index })
        });
        let actual: Vec<_> = actual.collect();
        let mut expected = self.list_steps(key, &proof.checkpoint);
        let hold = self.find_steps_at(&proof.checkpoint.cut, key).and_then(|(.., hold)| hold);
        // The source proves a cancellation without the refusal that follows it.
        if let Some((position, _)) = hold.and_then(|hold| hold.cancellation)
            && actual.first() == expected.first()
            && position.height <= cut.get_height(expected[0].0)
        {
            expected = vec![expected[0], (expected[0].0, position)];
            require!(
                actual == expected && proof.outcome.is_none(),
                Verifiability,
                "the proof of the cancelled {key:?} has steps {actual:?}; expected {expected:?}"
            );
            self.coverage.count(Counter::CancellationProof);
            return Ok(());
        }
        let step_count = expected.len();
        if let Some(outcome) = &proof.outcome {
            let is_valid = step_count > 1 && self.is_outcome_valid(key, outcome, proof, &tree);
            require!(is_valid, Verifiability, "the proof of {key:?} has the invalid {outcome:?}");
            expected.remove(1);
            self.coverage.count_if(outcome.earlier.is_some(), Counter::EarlierCheckpointProof);
        } else if step_count > 1 && expected[1].0 == at.region && expected[0].0 != at.region {
            // The source's counters prove its steps. A hold of a stopped channel can end without a
            // decision in the cut, and its second step is then the source's.
            expected = vec![expected[1]];
            self.coverage.count(Counter::DestinationProof);
        }
        expected.retain(|(region, _)| !unavailable_regions.contains(region));
        require!(
            actual == expected,
            Verifiability,
            "the proof of {key:?} at checkpoint {number} has steps {actual:?}; expected {expected:?}"
        );
        self.coverage
            .count_if(step_count == 3 && unavailable_regions.is_empty(), Counter::CrossRegionProof);
        self.coverage
            .count_if(actual.iter().any(|step| step.0 != at.region), Counter::FetchedProof);
        self.coverage.count_if(!unavailable_regions.is_empty(), Counter::PartialProof);
        Ok(())
    }

    fn is_outcome_valid(
        &self,
        key: RequestKey,
        OutcomeProof { channel_batch, index, path, earlier }: &OutcomeProof,
        proof: &TransferProof,
        checkpoints: &TreeHead,
    ) -> bool {
        let hold = self.find_steps_at(&proof.checkpoint.cut, key).and_then(|(.., hold)| hold);
        let (Some(hold), Some(&Event::Request { outcome: Outcome::Held { sequence }, .. })) =
            (hold, proof.steps.first().map(|step| &step.event))
        else {
            return false;
        };
        let (checkpoint, checkpoint_path) = match earlier {
            Some(earlier) => (&earlier.checkpoint, &earlier.path),
            None => (&proof.checkpoint, &proof.checkpoint_path),
        };
        let (source, destination) = (hold.transfer.debit_account, hold.transfer.credit_account);
        let channel = checkpoint.cut.get_channel(destination.region(), source.region());
        let outcomes = channel.map(|channel| channel.outcomes).unwrap_or_default();
        let leaf = checkpoint.compute_hash();
        verify_inclusion(&leaf, checkpoint.number - 1, checkpoint_path, checkpoints).is_ok()
            && verify_inclusion(&channel_batch.compute_hash(), *index, path, &outcomes).is_ok()
            && (channel_batch.first_sequence..channel_batch.get_end()).contains(&sequence)
            && channel_batch.find_refusal(sequence) == hold.refusal
    }

    pub(super) fn check_proof_error(
        &self,
        at: Invocation,
        key: RequestKey,
        error: &ServiceError,
    ) -> Verdict {
        if let (ServiceError::NotFound(_), Some(checkpoint)) =
            (error, self.get_checkpoint(at.checkpoint))
        {
            let is_covered =
                self.list_steps(key, checkpoint).iter().any(|&(region, _)| region == at.region);
            require!(!is_covered, Verifiability, "{key:?} is covered at {at:?}, but: {error}");
        }
        Ok(())
    }

    /// Returns the events of the transfer `key` that `checkpoint` covers, in causal order.
    fn list_steps(&self, key: RequestKey, checkpoint: &Checkpoint) -> Vec<(RegionId, Position)> {
        let Some((source, position, hold)) = self.find_steps_at(&checkpoint.cut, key) else {
            return Vec::new();
        };
        let mut steps = vec![(source, position)];
        if let Some(hold) = hold {
            steps.extend(hold.decision.map(|at| (hold.transfer.credit_account.region(), at)));
            steps.extend(hold.resolution.map(|at| (source, at)));
        }
        steps.retain(|&(region, position)| position.height <= checkpoint.cut.get_height(region));
        steps
    }
}
