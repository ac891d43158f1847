//! A map by currency for the loops over a batch's transfers.

use super::Currency;
use super::table::NUMBER_LIMIT;

/// Keeps its entries in the order of insertion. A lookup has no search, whose branches would be
/// mispredicted for mixed currencies.
pub struct CurrencyMap<T> {
    /// By ISO 4217 number: one above the index in `entries`, or 0.
    links: [u16; NUMBER_LIMIT],
    entries: Vec<(Currency, T)>,
}

impl<T> Default for CurrencyMap<T> {
    fn default() -> Self {
        Self { links: [0; NUMBER_LIMIT], entries: Vec::new() }
    }
}

impl<T> CurrencyMap<T> {
    /// Returns the value of `currency`, after inserting the result of `create_value` if it has none.
    #[inline]
    pub fn get_or_insert_with(
        &mut self,
        currency: Currency,
        create_value: impl FnOnce() -> T,
    ) -> &mut T {
        let link = &mut self.links[usize::from(currency.0)];
        if *link == 0 {
            self.entries.push((currency, create_value()));
            *link = self.entries.len() as u16;
        }
        &mut self.entries[usize::from(*link - 1)].1
    }

    /// Removes and returns all entries.
    pub fn drain_entries(&mut self) -> impl Iterator<Item = (Currency, T)> {
        self.entries.iter().for_each(|(currency, _)| self.links[usize::from(currency.0)] = 0);
        self.entries.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_currency_has_its_own_entry_until_the_map_is_drained() {
        let currencies =
            Vec::from_iter((0..=u16::MAX).filter_map(|it| Currency::try_from(it).ok()));
        let mut map = CurrencyMap::default();
        for _ in 0..2 {
            for &currency in currencies.iter().chain(currencies.iter().rev()) {
                *map.get_or_insert_with(currency, || 0) += 1;
            }
            assert!(map.drain_entries().eq(currencies.iter().map(|&currency| (currency, 2))));
        }
    }
}
