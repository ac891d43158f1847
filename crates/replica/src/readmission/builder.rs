//! Executes each rebuild block as it is planned, so that a plan has no command without effect.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zledger_consensus::Entry;
use zledger_state::{CommandResult, Ledger, Outbox};
use zledger_types::encoding::Format;
use zledger_types::{
    AccountId, Block, Command, Control, Currency, EndorsedMemberSet, LedgerTime, Outcome,
    RebuildStep, Request, split_into_batches,
};

use super::require;
use crate::consensus_actor::create_configuration;
use crate::create_restore_entry;

pub(super) struct BlockBuilder<'a, O> {
    pub ledger: &'a mut Ledger,
    pub outbox: &'a mut O,
    /// The packed time of the next blocks, or 0.
    time_ms: u64,
    /// The time epoch that the last repeated reset has started.
    reset_epoch: Option<u16>,
    entries: Vec<Entry>,
}

impl<'a, O: Outbox> BlockBuilder<'a, O> {
    pub fn new(ledger: &'a mut Ledger, outbox: &'a mut O) -> Self {
        Self { ledger, outbox, time_ms: 0, reset_epoch: None, entries: Vec::new() }
    }

    /// Returns the entries that follow `last`, the end of the backup. Different blocks get
    /// different terms, so that no replica takes one rebuild for another.
    pub fn into_entries(self, last: &Entry) -> Vec<Entry> {
        let root = self.ledger.get_block_tree().root;
        let fingerprint = u32::from_le_bytes(*root.0.first_chunk().expect("a hash has 32 bytes"));
        let term = create_restore_entry(last, fingerprint, Vec::new()).term;
        self.entries.into_iter().map(|entry| Entry { term, ..entry }).collect()
    }

    pub fn set_time(&mut self, unix_ms: u64) {
        let epoch = self.reset_epoch.unwrap_or(LedgerTime::unpack(self.ledger.time_ms()).epoch);
        self.time_ms = LedgerTime { epoch, unix_ms }.pack();
    }

    /// Lets the next [`Self::set_time`] go back.
    pub fn reset_time(&mut self) -> io::Result<()> {
        self.push_step(RebuildStep::ResetTime)?;
        self.reset_epoch = Some(self.ledger.administration().time_epoch);
        Ok(())
    }

    pub fn push_step(&mut self, step: RebuildStep) -> io::Result<()> {
        self.push_control(Control::Rebuild(step))
    }

    pub fn push_control(&mut self, control: Control) -> io::Result<()> {
        self.push_commands(vec![Command::Control(control)])
    }

    /// Records the region's own next set, in an entry that also changes the consensus group.
    pub fn push_member_set(&mut self, endorsed: &Arc<EndorsedMemberSet>) -> io::Result<()> {
        self.push_control(Control::RecordMemberSet(endorsed.clone()))?;
        let entry = self.entries.last_mut().expect("the command has an entry");
        entry.context = create_configuration(&endorsed.set).encode_context();
        Ok(())
    }

    pub fn push_commands(&mut self, commands: Vec<Command>) -> io::Result<()> {
        self.push_block(Block { commands, ..Block::default() })
    }

    pub fn push_requests(&mut self, requests: &[Request]) -> io::Result<()> {
        let create_block =
            |chunk: &[Request]| Block { requests: chunk.to_vec(), ..Block::default() };
        split_into_batches(requests).try_for_each(|chunk| self.push_block(create_block(chunk)))
    }

    pub fn push_signing_point(&mut self) -> io::Result<()> {
        self.push_block(Block { is_signing_point: true, ..Block::default() })
    }

    /// Opens each of `accounts` that only the lost blocks had opened.
    pub fn open_missing_accounts(
        &mut self,
        accounts: impl Iterator<Item = (AccountId, Currency)>,
    ) -> io::Result<()> {
        let missing: BTreeSet<_> =
            accounts.filter(|account| self.ledger.get_account(account.0).is_none()).collect();
        let openings = missing.into_iter().map(|(id, currency)| Request::OpenAccount(id, currency));
        self.push_requests(&openings.collect::<Vec<_>>())
    }

    /// Appends empty blocks up to `height`.
    pub fn pad_to_height(&mut self, height: u64) -> io::Result<()> {
        while self.ledger.height() < height {
            self.ledger.execute(&Block::default(), self.outbox)?;
            self.push_entry(Bytes::new());
        }
        Ok(())
    }

    fn push_block(&mut self, block: Block) -> io::Result<()> {
        let block = Block { time_ms: self.time_ms, ..block };
        let results = self.ledger.execute(&block, self.outbox)?.results;
        for (request, outcome) in block.requests.iter().zip(results.outcomes) {
            require(!matches!(outcome, Outcome::Rejected(_)), || {
                format!("the rebuild cannot execute {request:?}: {outcome:?}")
            })?;
        }
        for (command, result) in block.commands.iter().zip(results.commands) {
            let is_partial =
                matches!(&result, CommandResult::Expired(flags) if flags.contains(&false));
            require(result != CommandResult::Ignored && !is_partial, || {
                format!("the backup's state ignores the command {:.300}", format!("{command:?}"))
            })?;
        }
        self.push_entry(block.encode().into());
        Ok(())
    }

    fn push_entry(&mut self, payload: Bytes) {
        self.entries.push(Entry { index: self.ledger.height(), payload, ..Entry::default() });
    }
}
