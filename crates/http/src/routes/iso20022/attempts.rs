//! Finds the attempt that answers each payment of a message that is sent with `attempt`.

use zledger_iso20022::{Instruction, Payment};
use zledger_types::{BankId, Readmissions};

use crate::{
    Backend,
    error::{Error, Result},
    service::Service,
};

/// Moves each of `payments` to attempt `number`, or to an earlier one that no other may follow.
/// `readmissions` must come from a linearizable read.
pub(super) async fn select_attempts<B: Backend>(
    service: &Service<B>,
    bank: BankId,
    payments: &mut [Payment],
    number: u8,
    readmissions: &Readmissions,
) -> Result<()> {
    // Only a rebuild records a later attempt without the first, so a first one needs no lookup.
    if number == 1 && readmissions.find_latest(service.region).is_none() {
        return Ok(());
    }
    let instructions: Vec<&mut Instruction> =
        payments.iter_mut().filter_map(|payment| payment.instruction.as_mut().ok()).collect();
    let ids =
        instructions.iter().flat_map(|instruction| instruction.id.list_attempt_ids()).collect();
    let records = service.read_sent_transfers(bank, ids).await?;
    for instruction in instructions {
        if let Err(missing_number) = instruction.select_attempt(number, &records) {
            let detail = format!(
                "this region has no attempt {missing_number} of payment {:?}; nothing was submitted",
                instruction.end_to_end_id()
            );
            return Err(Error::for_invalid_field("attempt", number, detail));
        }
    }
    Ok(())
}
