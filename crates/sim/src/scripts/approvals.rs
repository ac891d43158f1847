//! Thresholds and approvals under random faults. The checker's model predicts every outcome.

use zledger_types::service::ReceiptMode;
use zledger_types::{
    AdminAction, AdminRequest, Amount, ApprovalSubject, CredentialId, IssuedCredential, Outcome,
    Principal, Reason, RegionId, Request, SupplyChange, ThresholdChange, TransferId,
};

use super::run_script;
use crate::Options;
use crate::client::{Job, Operation};
use crate::faults::FaultStep;
use crate::scenario::MILLISECOND_US;
use crate::workload::list_account_ids;
use crate::world::{Event, World};

const REGION: RegionId = RegionId(0);
const TREASURIES: [CredentialId; 2] = [CredentialId([1; 32]), CredentialId([2; 32])];

fn draw_request(world: &mut World) -> Request {
    let (id, operator) =
        (TransferId(world.random.draw_bytes()), world.random.choose_item(&TREASURIES));
    let (account, currency) = (list_account_ids(REGION).next().unwrap(), "EUR".parse().unwrap());
    let amount = Amount::new(world.random.choose_item(&[10, 1000])).unwrap();
    let supply = SupplyChange { id, account, amount, currency };
    let change = ThresholdChange { currency, amount: Some(25) };
    let action = match world.random.draw_index(8) {
        0 | 1 => return Request::Issue(supply).with_credential(operator),
        2 | 3 => return Request::Redeem(supply).with_credential(operator),
        4 => AdminAction::Approve(ApprovalSubject::Issuance(currency, vec![(account, amount)])),
        5 => AdminAction::Approve(ApprovalSubject::Redemption(currency, (account, amount))),
        6 => AdminAction::Approve(ApprovalSubject::Threshold(change)),
        _ => AdminAction::SetApprovalThreshold(change),
    };
    Request::Administer(Box::new(AdminRequest { id, operator, action }))
}

#[test]
fn approvals_and_usage_survive_faults() {
    let mut outcomes = Vec::new();
    // These seeds start at the latest protocol version.
    for seed in [0, 2, 3, 6] {
        let options = Options { size: Some((2, 3)), outage_hours: Some(0), ..Options::default() };
        run_script(seed, options, |world| {
            for credential in TREASURIES {
                let (principal, holder) = (Principal::Treasury, "treasurer".into());
                let record = IssuedCredential { principal, holder, expires_at_ms: 1 };
                let action = AdminAction::IssueCredential { credential, record, replaces: None };
                let operation = world.create_command(action);
                world.require_operation(REGION, None, operation);
            }
            world.wait_for_replies("the treasury's credentials are recorded")?;
            world.schedule_event(world.now_us, Event::Fault(FaultStep::Generate));
            let mut keys = Vec::new();
            while world.now_us < world.scenario.safety_end_us {
                let request = draw_request(world);
                keys.extend(request.get_key().filter(|_| request.is_supply_change()));
                let operation = Operation::Submit(vec![request], ReceiptMode::Individual);
                world.start_job(Job {
                    region: REGION,
                    replica: None,
                    operation,
                    is_required: false,
                });
                world.run_until(world.now_us + 100 * MILLISECOND_US)?;
            }
            world.stop_faults();
            world.run_recovery()?;
            outcomes.extend(keys.iter().filter_map(|key| world.checker.find_outcome(REGION, key)));
            Ok(())
        });
    }
    assert!(outcomes.contains(&Outcome::Settled));
    assert!(outcomes.contains(&Outcome::Rejected(Reason::ApprovalRequired)));
}
