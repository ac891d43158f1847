//! Which regions an upgraded ledger asks for a bank's ISO 20022 payments.

use crate::{Administration, BankId, ProtocolVersion, RegionId};

impl Administration {
    /// Executes [`Control::RecordDebitedBanks`](crate::Control::RecordDebitedBanks).
    pub fn record_debited_banks(&mut self, region: RegionId, banks: &[BankId]) {
        if self.protocol_version >= ProtocolVersion::V4 {
            self.debited_banks.entry(region).or_insert_with(|| banks.iter().copied().collect());
        }
    }

    /// Returns whether the remote lookup for an unflagged payment of `bank` includes `region`.
    ///
    /// A recorded scope overrides `debited_banks`, because it may be or have been `any`. No command
    /// removes a recorded scope or changes a home region, so an entry never needs an update.
    pub fn may_have_debits(&self, region: RegionId, bank: BankId) -> bool {
        self.debit_scopes.contains_key(&bank)
            || self.debited_banks.get(&region).is_none_or(|banks| banks.contains(&bank))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DebitScope;

    #[test]
    fn only_a_confirmed_region_is_skipped_and_only_without_a_recorded_scope() {
        let mut administration =
            Administration { protocol_version: ProtocolVersion::V3, ..Administration::default() };
        let list_results = |it: &Administration, region| {
            [1, 2].map(|bank| it.may_have_debits(RegionId(region), BankId(bank)))
        };
        administration.record_debited_banks(RegionId(1), &[]);
        assert_eq!(list_results(&administration, 1), [true, true]);

        administration.protocol_version = ProtocolVersion::V4;
        administration.record_debited_banks(RegionId(1), &[BankId(2)]);
        assert_eq!(list_results(&administration, 1), [false, true]);
        assert_eq!(list_results(&administration, 2), [true, true]);

        for scope in [DebitScope::Any, DebitScope::HomeChecked] {
            administration.debit_scopes.insert(BankId(1), scope);
            assert_eq!(list_results(&administration, 1), [true, true]);
        }
    }
}
