//! Listings cover the history from before an upgrade.

use serde_json::json;
use zledger_client::ListQuery;
use zledger_client::api::Uuid;

use super::list_fields;
use crate::compatibility::start_set;

#[tokio::test]
async fn history_of_release_0_1_0_is_listed() {
    let cluster = start_set("0.1.0", |_| {}).await;
    let list_ids =
        |numbers: &[u128]| numbers.iter().map(|&number| json!(Uuid::from_u128(number))).collect();
    for (command, field, expected) in [
        ("transfer list --bank 1", "id", list_ids(&[1, 2, 3, 4, 5, 7])),
        ("transfer list --account fra:3:3", "id", list_ids(&[3, 6])),
        ("account list --bank 1", "id", json!(["sg:1:1"])),
        ("audit-trail --region sg --kind account_status", "operation", json!(["freeze", "close"])),
        ("audit-trail --region sg --kind account_status", "role", json!(["bank-4", "bank-4"])),
        ("audit-trail --region fra --kind directory", "operation", json!(["change_directory"])),
        ("audit-trail --account sg:1:1", "amount", json!(["10000"])),
    ] {
        assert_eq!(list_fields(&cluster, command, field).await, expected, "{command}");
    }
    let query =
        ListQuery { reference: Some("Rechnung Nr. 3 für März".into()), ..Default::default() };
    let page = cluster.get_client("bank-1").list_transfers("sg", &query).await.unwrap();
    assert_eq!(Vec::from_iter(page.items.iter().map(|item| item.id)), [Uuid::from_u128(3)]);
}
