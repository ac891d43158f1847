//! A differential test of the state machine's and the auditor's rules that move no money.

mod generator;

use std::collections::BTreeSet;
use std::sync::Arc;

use zledger_audit::rules::{self, BlockRules};
use zledger_state::{CommandResult, Execution, Ledger, MemoryOutbox};
use zledger_types::*;

use self::generator::{Generator, create_genesis};
use crate::region::*;

const SEED_COUNT: u64 = 360;
const VERSION_5_SEED_COUNT: u64 = 60;
const STEP_COUNT: usize = 300;
pub const OPERATOR: CredentialId = CredentialId([0; 32]);

/// One region, as both implementations compute it.
pub struct Comparison {
    genesis: Arc<Genesis>,
    pub region: TestRegion,
    settings: Administration,
    membership: Membership,
    has_global_base: bool,
    /// By region, before the current step.
    has_alarm: [bool; MAX_REGION_COUNT],
    checkpoint: Option<Checkpoint>,
    /// The kind of each step so far, with its result.
    coverage: BTreeSet<(String, String)>,
}

impl Comparison {
    pub fn new(version: ProtocolVersion) -> Self {
        let genesis = Arc::new(create_genesis(version));
        let (ledger, outbox) = (Ledger::new(genesis.clone(), A), MemoryOutbox::default());
        Self {
            region: TestRegion { id: A, ledger, outbox, time_ms: 1000 },
            settings: rules::create_administration(&genesis),
            membership: Membership::new(&genesis, A),
            has_global_base: false,
            checkpoint: None,
            coverage: BTreeSet::new(),
            has_alarm: Default::default(),
            genesis,
        }
    }

    /// Returns the rules of the last block.
    fn create_rules<'a>(&self, genesis: &'a Genesis) -> BlockRules<'a> {
        let (height, unix_ms) = (self.region.ledger.height(), get_unix_ms(self.region.time_ms));
        let peers = self.region.ledger.get_view().peers;
        BlockRules {
            genesis,
            region: A,
            height,
            unix_ms,
            has_global_base: self.has_global_base,
            has_alarm: self.has_alarm,
            open_ends: std::array::from_fn(|index| {
                peers
                    .get(index)
                    .filter(|peer| peer.count_outgoing() > 0)
                    .map(|peer| peer.sent_count)
            }),
        }
    }

    pub fn compare_command(&mut self, operator: CredentialId, action: AdminAction) -> Outcome {
        let request = AdminRequest { id: TransferId([0; 16]), operator, action };
        let outcome = self.region.submit(Request::Administer(Box::new(request.clone())));
        let rules = self.create_rules(&self.genesis);
        let result = rules.execute_command(&mut self.settings, &mut self.membership, &request);
        assert_eq!(
            outcome,
            result.map_or_else(Outcome::Rejected, |()| Outcome::Settled),
            "{request:?}"
        );
        let kind = match &request.action {
            AdminAction::ChangeMembers(change) => get_variant_name(change),
            action => get_variant_name(action),
        };
        self.record_step(kind, result.map_or_else(Reason::as_str, |()| "applied"));
        outcome
    }

    /// Starts the first time epoch at `unix_ms`.
    pub fn reset_time(&mut self, unix_ms: u64) {
        self.compare_command(OPERATOR, AdminAction::ResetTime);
        self.region.time_ms = LedgerTime { epoch: 1, unix_ms }.pack();
        rules::start_time_epoch(&mut self.settings, unix_ms);
    }

    /// The auditor's accounts are not part of its `rules`, so their result is the state machine's.
    pub fn compare_supply_change(&mut self, request: Request) -> Outcome {
        let outcome = self.region.submit(request.clone());
        let post = || match outcome {
            Outcome::Rejected(reason) if reason != Reason::ApprovalRequired => Err(reason),
            _ => Ok(()),
        };
        let rules = self.create_rules(&self.genesis);
        let result = rules.execute_with_approval(&mut self.settings, &request, post);
        assert_eq!(outcome, result.map_or_else(Outcome::Rejected, |()| Outcome::Settled));
        self.record_step("Supply".to_owned(), result.map_or_else(Reason::as_str, |()| "applied"));
        outcome
    }

    fn compare_control(&mut self, control: Control) {
        let Execution { results, checkpoints, .. } =
            self.region.apply(Command::Control(control.clone()));
        let is_applied = results.commands == [CommandResult::Applied];
        let (kind, is_accepted) = match &control {
            Control::RecordMemberSet(endorsed) => {
                let kind = if endorsed.set.region == A { "OwnSet" } else { "ForeignSet" };
                (
                    kind.to_owned(),
                    rules::accept_member_set(&mut self.membership, &self.settings, endorsed),
                )
            }
            Control::Rebuild(step) => {
                let rules = self.create_rules(&self.genesis);
                (get_variant_name(step), rules.accept_rebuild_step(&mut self.settings, step))
            }
            Control::AdoptReadmission(adoption) => {
                let rules = self.create_rules(&self.genesis);
                (get_variant_name(&control), rules.accept_adoption(&mut self.settings, adoption))
            }
            &Control::CountDownDrainLimits(elapsed_ms) => {
                rules::count_down_drain_limits(&mut self.settings, elapsed_ms, |_| 0);
                (get_variant_name(&control), true)
            }
            Control::RecordDebitedBanks(peer, banks) => {
                rules::record_debited_banks(&mut self.settings, *peer, banks);
                (get_variant_name(&control), true)
            }
            Control::StopLocalWrites => {
                (get_variant_name(&control), rules::stop_local_writes(&mut self.settings))
            }
            _ => unreachable!("{control:?} has no rule in the auditor's `rules`"),
        };
        assert_eq!((is_applied, checkpoints.len()), (is_accepted, 0), "{control:?}");
        self.record_step(kind, if is_applied { "applied" } else { "ignored" });
    }

    fn compare_checkpoint(&mut self, entry: GlobalEntry) {
        let expected = rules::create_checkpoint(&self.genesis, self.checkpoint.as_ref(), &entry);
        let (first_index, entries) = (expected.number, vec![entry]);
        self.region.apply(Command::Control(Control::WriteGlobalLog {
            term: 1,
            vote: None,
            first_index,
            entries,
        }));
        let execution = self.region.apply(Command::Control(Control::CommitGlobalLog(first_index)));
        assert_eq!(*execution.checkpoints[0], *self.checkpoint.insert(expected));
    }

    /// The payer's account does not exist.
    fn compare_rejection(&mut self, transfer: Transfer) {
        let expected = rules::select_rejection(&transfer, Reason::AccountNotFound);
        if !self.settings.suspended_banks.contains(&transfer.debit_account.bank()) {
            assert_eq!(
                self.region.submit(Request::Transfer(transfer)),
                Outcome::Rejected(expected)
            );
            self.record_step("Return".to_owned(), expected.as_str());
        }
    }

    /// Gives region B an open hold, and raises an alarm about `region`.
    fn stop_channel(&mut self, region: u8) {
        let payer = create_id(A, 777);
        self.region.submit(Request::OpenAccount(payer, get_euro()));
        self.region.submit(Request::Issue(create_supply_change(payer, 1)));
        self.region.submit(Request::Transfer(create_transfer(payer, create_id(B, 0), 1)));
        let (region, kind) = (RegionId(region), AlarmKind::Rollback);
        let alarm = Alarm { region, kind, evidence: Vec::new(), proof: None };
        self.region.apply(Command::Control(Control::RaiseAlarm(alarm.into())));
    }

    fn record_step(&mut self, kind: String, result: &str) {
        let view = self.region.ledger.get_view();
        assert!(*view.administration == self.settings, "the settings differ after {kind}");
        assert_eq!(*view.membership, self.membership, "after {kind}");
        self.coverage.insert((kind, result.to_owned()));
    }

    fn compare_derived_values(&mut self) {
        let readmissions = &self.settings.readmissions;
        assert_eq!(
            self.region.add_signing_point().head.readmissions,
            rules::summarize_readmissions(readmissions)
        );
        for region in self.genesis.region_ids() {
            assert_eq!(readmissions.get_epoch(region), rules::find_epoch(readmissions, region));
        }
        for height in 0..=self.region.ledger.height() + 1 {
            assert_eq!(
                self.membership.get_signing_set(height),
                rules::find_signing_set(&self.membership, height)
            );
        }
    }

    fn compare_random_step(&mut self, generator: &mut Generator) {
        self.region.time_ms += generator.draw_below(100);
        let peers = self.region.ledger.get_view().peers;
        self.has_alarm =
            std::array::from_fn(|index| peers.get(index).is_some_and(|it| it.alarm.is_some()));
        match generator.draw_below(1000) {
            0 => {
                self.region.apply(Command::Control(Control::SetGlobalBase(GlobalBase {
                    number: 1,
                    term: 1,
                })));
                self.has_global_base = true;
            }
            1..20 => {
                let entry = generator.create_global_entry(self.region.add_signing_point());
                self.compare_checkpoint(entry);
            }
            20..40 => self.compare_rejection(generator.create_return()),
            40..140 => self
                .compare_control(Control::RecordMemberSet(generator.endorse_set(&self.membership))),
            140..300 => {
                let step = generator.create_rebuild_step(self.region.ledger.get_block_tree());
                self.compare_control(Control::Rebuild(step));
            }
            300..320 => {
                let adoption = generator.create_adoption(self.region.add_signing_point());
                self.compare_control(Control::AdoptReadmission(adoption.into()));
            }
            360..365 => self.stop_channel(generator.draw_below(2) as u8),
            350..360 => self.compare_control(Control::StopLocalWrites),
            320..350 => {
                let elapsed_ms = 100 * generator.draw_below(6) as u32;
                self.compare_control(Control::CountDownDrainLimits(elapsed_ms));
            }
            _ => {
                _ = self.compare_command(
                    generator.draw_sender(),
                    generator.create_action(&self.membership),
                )
            }
        }
    }
}

fn get_variant_name(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

#[test]
fn random_commands_have_the_same_results_and_effects() {
    let mut coverage = BTreeSet::new();
    for seed in 0..SEED_COUNT + VERSION_5_SEED_COUNT {
        println!("seed {seed}");
        let version = if seed < SEED_COUNT { [1, 2, 3, 4, 4, 4][seed as usize % 6] } else { 5 };
        let mut comparison = Comparison::new(ProtocolVersion(version));
        let mut generator = Generator::new(seed);
        (0..STEP_COUNT).for_each(|_| comparison.compare_random_step(&mut generator));
        comparison.compare_derived_values();
        coverage.append(&mut comparison.coverage);
    }
    let expected_coverage = [
        ("SetLinkSettings LimitDrain ResumeDrain TransferLeadership", "applied invalid_command"),
        (
            "ActivateProtocolVersion ResetTime SetLimits ResumeLocalWrites",
            "applied invalid_command",
        ),
        ("SetDetour ApproveReadmission ClearShortfalls DecideHolds", "applied invalid_command"),
        ("SetRecoveryQuorum DeclareLoss", "applied invalid_command"),
        ("AddLearner Promote Remove RotateKey", "applied invalid_command credential_revoked"),
        ("IssueCredential RecordInitialCredentials", "applied invalid_command role_mismatch"),
        ("IssueCredential RecordInitialCredentials RevokeCredential", "applied self_revocation"),
        ("ChangeDirectory SetSuspension", "applied invalid_command bank_not_found"),
        ("ChangeDirectory", "identifier_in_use home_region_mismatch"),
        (
            "OwnSet ForeignSet Begin DictateOutcomes CloseChannelBatch DecideHolds",
            "applied ignored",
        ),
        (
            "RecordReceipt RecordShortfalls RecordLostWrites AbandonHolds ResetTime Complete",
            "applied ignored",
        ),
        ("AdoptReadmission StopLocalWrites", "applied ignored"),
        ("Return", "account_not_found exceeds_original"),
    ];
    for (kinds, results) in expected_coverage {
        for (kind, result) in
            kinds.split(' ').flat_map(|kind| results.split(' ').map(move |result| (kind, result)))
        {
            assert!(
                coverage.contains(&(kind.into(), result.into())),
                "no {kind} had the result {result}"
            );
        }
    }
}

#[test]
fn only_the_first_list_of_debited_banks_from_version_4_on_is_kept() {
    let mut comparison = Comparison::new(ProtocolVersion::V3);
    let create_control = |bank| Control::RecordDebitedBanks(RegionId(1), vec![BankId(bank)]);
    comparison.compare_control(create_control(1));
    comparison.compare_command(OPERATOR, AdminAction::ActivateProtocolVersion(ProtocolVersion::V4));
    comparison.compare_control(create_control(2));
    comparison.compare_control(create_control(3));
    assert_eq!(comparison.settings.debited_banks, [(RegionId(1), [BankId(2)].into())].into());
}

#[test]
fn tables_are_full_at_the_same_size() {
    let mut comparison = Comparison::new(ProtocolVersion::V4);
    let invalid = Outcome::Rejected(Reason::InvalidCommand);
    let create_credential = |index: usize| {
        let id = Hash(std::array::from_fn(|position| index.to_le_bytes()[position % 8]));
        InitialCredential { id, principal: Principal::Operator, expires_at_ms: 0 }
    };
    let create_identifier =
        |index| DirectoryChange::AddIdentifier(BankId(1), format!("A:{index}").parse().unwrap());
    for (indexes, expected) in [(0..65_536, Outcome::Settled), (65_536..65_537, invalid)] {
        let credentials = indexes.clone().map(create_credential).collect();
        assert_eq!(
            comparison
                .compare_command(OPERATOR, AdminAction::RecordInitialCredentials(credentials)),
            expected
        );
        let InitialCredential { id, principal, expires_at_ms } = create_credential(indexes.start);
        let record = IssuedCredential { principal, holder: String::new(), expires_at_ms };
        let issuance =
            AdminAction::IssueCredential { credential: CredentialId(id.0), record, replaces: None };
        assert_eq!(comparison.compare_command(OPERATOR, issuance), expected);
        let changes = indexes.map(create_identifier).collect();
        assert_eq!(
            comparison.compare_command(OPERATOR, AdminAction::ChangeDirectory(changes)),
            expected
        );
    }
}

#[test]
fn time_resets_end_at_the_same_count() {
    let mut comparison = Comparison::new(ProtocolVersion::V4);
    while comparison.compare_command(OPERATOR, AdminAction::ResetTime) == Outcome::Settled {}
    assert_eq!(comparison.settings.time_epoch, LedgerTime::MAX_REGION_EPOCH);
}
