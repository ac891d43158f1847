//! The approval thresholds that a loss of blocks may have removed or raised.
//!
//! Only two treasury credentials can set one again, so a recovery names them and repeats none.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use zledger_client::Client;
use zledger_client::api::ProblemCode;
use zledger_types::{AmountError, Currency, LostWrite};

/// Returns the thresholds of `region` in minor units.
pub async fn read_thresholds(client: &Client, region: &str) -> Result<BTreeMap<Currency, u64>> {
    let thresholds = match client.get_approvals(region).await {
        // Release 0.3 has neither thresholds nor the route.
        Err(error) if error.has_code(ProblemCode::NotFound) => Vec::new(),
        result => {
            result.with_context(|| format!("cannot read the thresholds of {region}"))?.thresholds
        }
    };
    let mut amounts = BTreeMap::new();
    for threshold in thresholds {
        let currency: Currency = threshold.currency.parse()?;
        let amount = match currency.parse_amount(&threshold.amount) {
            Err(AmountError::Zero) => 0,
            amount => amount?.get(),
        };
        amounts.insert(currency, amount);
    }
    Ok(amounts)
}

/// Lists each threshold of `peers` for which `own` has a higher one or none.
pub async fn list_missing_thresholds(
    client: &Client,
    peers: impl IntoIterator<Item = &str>,
    own: &BTreeMap<Currency, u64>,
) -> Result<Vec<LostWrite>> {
    let mut regions_by_threshold = BTreeMap::<_, Vec<_>>::new();
    for peer in peers {
        for (currency, amount) in read_thresholds(client, peer).await? {
            if own.get(&currency).is_none_or(|&own| own > amount) {
                regions_by_threshold.entry((currency, amount)).or_default().push(peer);
            }
        }
    }
    let describe = |((currency, amount), regions): ((Currency, u64), Vec<&str>)| LostWrite {
        kind: "set_approval_threshold".to_owned(),
        detail: format!(
            "the {currency} threshold is {} in {}, and {} in the kept blocks; the treasury must set \
             it again, unless that is intended",
            currency.format_amount(amount),
            regions.join(", "),
            own.get(&currency).map_or("none".to_owned(), |&it| currency.format_amount(it)),
        ),
    };
    Ok(regions_by_threshold.into_iter().map(describe).collect())
}
