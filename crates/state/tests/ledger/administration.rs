//! Administration commands: a rejected one changes nothing, and an operator always remains.

use zledger_state::{CommandResult, Ledger};
use zledger_types::Outcome::{Rejected, Settled};
use zledger_types::*;

use crate::region::{A, B, TestRegion, create_genesis};

const FIRST: CredentialId = CredentialId([1; 32]);
const SECOND: CredentialId = CredentialId([2; 32]);

fn create_command(operator: CredentialId, action: AdminAction) -> Request {
    Request::Administer(Box::new(AdminRequest { id: TransferId([0; 16]), operator, action }))
}

#[test]
fn operators_that_revoke_each_other_in_one_block_leave_the_first() {
    let mut region = TestRegion::new(A, &[]);
    let requests = [(FIRST, SECOND), (SECOND, FIRST), (FIRST, FIRST)]
        .map(|(sender, target)| create_command(sender, AdminAction::RevokeCredential(target)));
    let execution = region.execute(Block { requests: requests.into(), ..Block::default() });
    let expected = [Settled, Rejected(Reason::CredentialRevoked), Rejected(Reason::SelfRevocation)];
    assert_eq!(execution.results.outcomes, expected);
    assert!(region.ledger.administration().credentials.revoked.keys().eq([&SECOND]));
}

#[test]
fn revoked_operator_changes_no_member() {
    let mut region = TestRegion::new(A, &[]);
    region.submit(create_command(FIRST, AdminAction::RevokeCredential(SECOND)));
    let membership = region.ledger.get_view().membership;
    let key = SigningKey::from_bytes(&[9; 32]);
    let signer = Signer { ledger: membership.history.ledger(), region: A, replica: 0, key };
    let change = MemberChange::RotateKey(Box::new(Enrollment::new(&signer, None)));
    let action = AdminAction::ChangeMembers(change);
    let outcome = region.submit(create_command(SECOND, action.clone()));
    assert_eq!(outcome, Rejected(Reason::CredentialRevoked));
    assert_eq!(region.ledger.get_view().membership, membership);
    assert_eq!(region.submit(create_command(FIRST, action)), Settled);
}

#[test]
fn time_reset_ends_drain_limits_and_lets_the_unix_time_go_back() {
    let mut region = TestRegion::new(A, &[]);
    region.time_ms = 9_000_000;
    let pause = AdminAction::LimitDrain { source: None, transfers_per_second: 0, duration_ms: 500 };
    region.submit(create_command(FIRST, pause.clone()));
    assert_eq!(region.submit(create_command(FIRST, AdminAction::ResetTime)), Settled);
    assert_eq!(region.ledger.administration().get_drain_limit(B, 2000), None);

    let epoch = region.ledger.administration().time_epoch;
    region.time_ms = zledger_types::LedgerTime { epoch, unix_ms: 2000 }.pack();
    region.submit(create_command(FIRST, pause));
    let limit = region.ledger.administration().get_drain_limit(B, 2000).unwrap();
    assert_eq!(limit.expires_at_ms, 2500);
}

#[test]
fn drain_limit_names_a_peer_and_expires_by_ledger_time_before_version_4() {
    let mut region = create_version_3_region();
    let mut pause = |source, duration_ms| {
        let action = AdminAction::LimitDrain { source, transfers_per_second: 0, duration_ms };
        region.submit(create_command(FIRST, action))
    };
    for (source, duration_ms) in [(Some(A), 1), (Some(RegionId(2)), 1), (None, u64::MAX)] {
        assert_eq!(pause(source, duration_ms), Rejected(Reason::InvalidCommand));
    }
    assert_eq!(pause(None, 500), Settled);
    let is_paused =
        |source, time_ms| region.ledger.administration().get_drain_limit(source, time_ms).is_some();
    assert_eq!([is_paused(B, 1499), is_paused(B, 1500), is_paused(A, 1000)], [true, false, false]);
}

fn create_version_3_region() -> TestRegion {
    let regions = create_genesis().regions().to_vec();
    let genesis = Genesis::with_protocol_version(regions, ProtocolVersion::V3).unwrap();
    TestRegion { ledger: Ledger::new(genesis.into(), A), ..TestRegion::new(A, &[]) }
}

#[test]
fn activation_turns_the_rest_of_a_drain_limit_into_a_countdown() {
    let mut region = create_version_3_region();
    let action =
        AdminAction::LimitDrain { source: None, transfers_per_second: 7, duration_ms: 500 };
    region.submit(create_command(FIRST, action));
    region.time_ms += 200;
    region.submit(create_command(FIRST, AdminAction::ActivateProtocolVersion(ProtocolVersion::V4)));
    region.time_ms += 3_600_000;
    for (elapsed_ms, remaining_ms, idle_ms) in
        [(0, Some(300), 0), (299, Some(1), 299), (1, None, 0)]
    {
        let commands = vec![Command::Control(Control::CountDownDrainLimits(elapsed_ms))];
        region.execute(Block { commands, ..Block::default() });
        let (administration, now_ms) = (region.ledger.administration(), region.time_ms);
        let limit = administration.get_drain_limit(B, now_ms);
        assert_eq!(limit.map(|it| it.expires_at_ms - now_ms), remaining_ms);
        // A delivery since the last count has used the allowance.
        assert_eq!([0, 1].map(|count| administration.get_drain_idle_ms(B, count)), [idle_ms, 0]);
    }
}

#[test]
fn a_debit_scope_needs_version_4() {
    let create_request = |bank| {
        let change = DirectoryChange::SetDebitScope(BankId(bank), DebitScope::Any);
        create_command(FIRST, AdminAction::ChangeDirectory(vec![change]))
    };
    let regions = create_genesis().regions().to_vec();
    let genesis = Genesis::with_protocol_version(regions, ProtocolVersion::V3).unwrap();
    let mut earlier =
        TestRegion { ledger: Ledger::new(genesis.into(), A), ..TestRegion::new(A, &[]) };
    assert_eq!(earlier.submit(create_request(1)), Rejected(Reason::InvalidCommand));
    let mut latest = TestRegion::new(A, &[]);
    assert_eq!(latest.submit(create_request(9)), Rejected(Reason::BankNotFound));
    assert_eq!(latest.submit(create_request(1)), Settled);
    let (administration, genesis) = (latest.ledger.administration(), create_genesis());
    let scopes = [1, 2].map(|bank| administration.get_debit_scope(&genesis, BankId(bank)));
    assert_eq!(scopes, [DebitScope::Any, DebitScope::Home]);
}

#[test]
fn the_activation_of_version_4_alone_makes_every_bank_check_the_other_regions() {
    let regions = create_genesis().regions().to_vec();
    let genesis = Genesis::with_protocol_version(regions, ProtocolVersion::V1).unwrap();
    let mut region =
        TestRegion { ledger: Ledger::new(genesis.clone().into(), A), ..TestRegion::new(A, &[]) };
    let get_scope =
        |region: &TestRegion| region.ledger.administration().get_debit_scope(&genesis, BankId(1));
    let earlier_scope = get_scope(&region);
    let action = AdminAction::ActivateProtocolVersion(ProtocolVersion::V4);
    assert_eq!(region.submit(create_command(FIRST, action)), Settled);
    let scopes = [earlier_scope, get_scope(&region)];
    assert_eq!(scopes, [DebitScope::Any, DebitScope::HomeChecked]);
}

#[test]
fn only_blocks_end_resumed_local_writes_from_version_4_on() {
    let mut region = create_version_3_region();
    let has_resumed = |region: &TestRegion| region.ledger.administration().has_resumed_local_writes;
    let resumption = create_command(FIRST, AdminAction::ResumeLocalWrites);
    let activation =
        create_command(FIRST, AdminAction::ActivateProtocolVersion(ProtocolVersion::V4));
    let stop = Command::Control(Control::StopLocalWrites);

    region.submit(resumption.clone());
    assert_eq!(region.apply(stop.clone()).results.commands, [CommandResult::Ignored]);
    assert!(has_resumed(&region));
    region.ledger.stop_local_writes();
    assert!(!has_resumed(&region));

    region.submit(resumption.clone());
    region.submit(activation.clone());
    assert!(!has_resumed(&region), "the blocks before version 4 do not determine the flag");

    region.submit(resumption);
    region.submit(activation);
    region.ledger.stop_local_writes();
    assert!(has_resumed(&region));
    assert_eq!(region.apply(stop).results.commands, [CommandResult::Applied]);
    assert!(!has_resumed(&region));
}
