//! Resends of payments that bank 1 has debited in `fra`, which is not its home region.

use zledger_types::DebitScope::{self, Any, Home, HomeChecked};
use zledger_types::ProtocolVersion;
use zledger_types::service::TransferRecord;

use crate::chain::Chain;
use crate::resends::{COPIES, format_copies, format_flagged_message, format_payment};
use crate::support::{Ledger, format_account, format_message};
use crate::versions::{RELEASED_VERSIONS, create_chain};

fn debit_remote_account(message: &str) -> String {
    message.replace("<Cdtr>", &(format_account("DbtrAcct", "fra:1:1") + "<Cdtr>"))
}

fn record_remotely(version: ProtocolVersion, message: &str) -> Vec<TransferRecord> {
    let records = create_chain(version, &debit_remote_account(message)).records;
    assert!(records.iter().all(|it| it.transfer.debit_account.region().index() == 1));
    records
}

/// Returns the statuses of `message` in the home region, and checks that only `ACSC` was paid.
fn submit_at_home(
    scope: DebitScope,
    remote_records: Option<Vec<TransferRecord>>,
    message: &str,
) -> String {
    let mut chain = Chain { debit_scope: Some(scope), remote_records, ..Chain::default() };
    let statuses = chain.submit_message(&Ledger::create_upgraded(), message);
    assert_eq!(chain.count_settled(), statuses.matches("ACSC").count());
    statuses
}

#[test]
fn every_key_finds_the_record_of_another_region_as_it_finds_a_local_one() {
    for version in ProtocolVersion::list_supported() {
        for (ids, replacement, latest_status) in COPIES {
            let [original, resend] = format_copies(ids, replacement, 2);
            for (first, second, scopes) in [
                (&original, &resend, &[HomeChecked, Any][..]),
                (&resend, &original, &[HomeChecked]),
            ] {
                // Only the records move, because an account in the message is part of its content.
                let mut records = create_chain(version, first).records;
                records[0].transfer.debit_account =
                    record_remotely(version, first)[0].transfer.debit_account;
                let mut local = Chain { records: records.clone(), ..Chain::default() };
                let expected = local.submit_message(&Ledger::create_upgraded(), second);
                assert!(version < ProtocolVersion::LATEST || expected == latest_status, "{ids:?}");
                for &scope in scopes {
                    let status = submit_at_home(scope, Some(records.clone()), second);
                    assert_eq!(status, expected, "{version} {ids:?} {scope:?}");
                    assert_eq!(submit_at_home(scope, None, second), "PDNG DUPL");
                }
            }
        }
    }
}

#[test]
fn a_payment_without_its_own_id_is_not_paid_again_in_another_region_or_at_another_index() {
    let payment = format_payment("EndToEndId=E");
    let original = format_message(&[payment.replace("12.50", "0"), payment.clone()]);
    let resend = format_flagged_message(&[format_payment("EndToEndId=E UETR=1")]);
    let distinct = resend.replace(">E<", ">F<");
    for version in RELEASED_VERSIONS {
        let records = record_remotely(version, &original);
        let unchanged = format_message(std::slice::from_ref(&payment));
        for (message, expected) in
            [(&unchanged, "PDNG NARR"), (&resend, "PDNG DUPL"), (&distinct, "ACSC")]
        {
            assert_eq!(submit_at_home(HomeChecked, Some(records.clone()), message), expected);
            // The home region has received the payment.
            let mut chain = Chain { records: records.clone(), ..Chain::default() };
            assert_eq!(chain.submit_message(&Ledger::create_upgraded(), message), expected);
            assert_eq!(chain.count_settled(), 1 + usize::from(expected == "ACSC"));
        }
    }
}

#[test]
fn a_region_outside_the_scope_names_the_original_instead_of_the_home_region() {
    for (ids, replacement, home_status) in COPIES {
        let expected = if home_status == "ACSC" { "PDNG NARR" } else { "PDNG DUPL" };
        let [original, resend] = format_copies(ids, replacement, 2);
        let records = record_remotely(ProtocolVersion::LATEST, &original);
        let mut chain =
            Chain { records, region_index: 1, debit_scope: Some(Home), ..Chain::default() };
        let status = chain.submit_message(&Ledger::new(), &debit_remote_account(&resend));
        assert_eq!((&*status, chain.records.len()), (expected, 1), "{ids:?}");
    }
}

#[test]
fn a_payment_that_another_region_may_have_paid_is_not_rejected() {
    let original = format_message(&[format_payment("EndToEndId=E UETR=1")]);
    let records = record_remotely(ProtocolVersion::V1, &original);
    for (addition, rejection) in [
        ("<CpyDplct>COPY</CpyDplct>", "RJCT AG03"),
        ("<SttlmTmReq>12:00:00</SttlmTmReq>", "RJCT FF01"),
    ] {
        let resend = original.replace("</GrpHdr>", &format!("{addition}</GrpHdr>"));
        let statuses = [Some(Vec::new()), Some(records.clone()), None]
            .map(|it| submit_at_home(HomeChecked, it, &resend));
        assert_eq!(statuses, [rejection, "PDNG DUPL", "PDNG DUPL"]);
    }
}

#[test]
fn a_record_that_both_regions_have_counts_once() {
    let payments =
        Vec::from_iter((1..=30).map(|it| format_payment(&format!("EndToEndId=E UETR={it}"))));
    let mut chain = create_chain(ProtocolVersion::LATEST, &format_message(&payments[..29]));
    (chain.debit_scope, chain.remote_records) = (Some(HomeChecked), Some(chain.records.clone()));
    let statuses = chain.submit_message(&Ledger::new(), &format_flagged_message(&payments));
    assert_eq!((statuses.matches("ACSC").count(), chain.count_settled()), (30, 30));
}

/// Sends one payment to both regions under the scope `any`, and returns each one's status and record
/// count. Each remote lookup precedes the other region's record.
fn submit_concurrent_copies(ledger: &Ledger, home_message: &str) -> [(String, usize); 2] {
    [(0, home_message), (1, &debit_remote_account(home_message))].map(|(region_index, message)| {
        let (debit_scope, remote_records) = (Some(Any), Some(Vec::new()));
        let mut chain = Chain { region_index, debit_scope, remote_records, ..Chain::default() };
        (chain.submit_message(ledger, message), chain.records.len())
    })
}

#[test]
fn concurrent_flagged_copies_in_two_regions_are_paid_once() {
    let message = format_flagged_message(&[format_payment("EndToEndId=E UETR=1")]);
    for ledger in [Ledger::new(), Ledger::with_version(ProtocolVersion::V3)] {
        let expected = [("ACSC".to_owned(), 1), ("PDNG NARR".to_owned(), 0)];
        assert_eq!(submit_concurrent_copies(&ledger, &message), expected, "{}", ledger.version);
    }
}

/// The replicas' claims order concurrent copies, which the cluster tests send.
#[test]
fn unflagged_copies_in_two_regions_are_paid_once_under_the_scope_any() {
    let message = format_message(&[format_payment("EndToEndId=E UETR=1")]);
    let records = record_remotely(ProtocolVersion::LATEST, &message);
    for scope in [Any, Home, HomeChecked] {
        let status = submit_at_home(scope, Some(records.clone()), &message);
        assert_eq!(status, "PDNG DUPL", "one UETR is paid in two regions under {scope:?}");
    }
}

/// A known issue: before version 5, no claim orders the copies that two regions get at once.
#[test]
#[should_panic(expected = "one UETR is paid in two regions")]
fn concurrent_unflagged_copies_in_two_regions_are_paid_once_at_version_4() {
    let message = format_message(&[format_payment("EndToEndId=E UETR=1")]);
    let results = submit_concurrent_copies(&Ledger::with_version(ProtocolVersion::V4), &message);
    let paid_count = results.iter().filter(|(status, _)| status == "ACSC").count();
    assert!(paid_count <= 1, "one UETR is paid in two regions");
}
