//! Requests and replies that hold a list of items.

use serde::{Deserialize, Deserializer, Serialize, de::Error};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{AccountId, Outcome, OutcomeStatus, Position, Problem, Reason, RegionName};

/// Independent writes, applied in order. A malformed or forbidden item fails the whole batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch<Item> {
    /// From 1 to 8,192 requests.
    #[schema(min_items = 1, max_items = 8192)]
    pub items: Vec<Item>,
}

/// Where a batch reply holds its receipts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReceiptMode {
    /// One receipt in each result.
    #[default]
    Individual,
    /// One receipt for each contiguous run of events, in the top-level `receipts`. Much smaller.
    Shared,
}

/// The reply to a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchReply<Id> {
    /// One result for each item, in order.
    #[schema(inline)]
    pub results: Vec<BatchResult<Id>>,
    /// With `receipts=shared`, base64 receipts that together cover every recorded result.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub receipts: Vec<String>,
}

/// The result of one batch item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(untagged)]
pub enum BatchResult<Id> {
    /// The item has a recorded outcome.
    Recorded(#[schema(inline)] Outcome<Id>),
    /// The item failed by itself.
    Failed {
        /// The item's id.
        id: Id,
        /// The problem that a single request would have returned.
        error: Box<Problem>,
    },
}

impl<Id> BatchResult<Id> {
    /// Converts to a `Result`.
    pub fn into_result(self) -> Result<Outcome<Id>, Box<Problem>> {
        match self {
            Self::Recorded(outcome) => Ok(outcome),
            Self::Failed { error, .. } => Err(error),
        }
    }
}

// A derived implementation for an untagged enum would buffer each result in a heap-allocated tree.
impl<'de, Id: Deserialize<'de>> Deserialize<'de> for BatchResult<Id> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Fields<Id> {
            id: Id,
            status: Option<OutcomeStatus>,
            reason: Option<Reason>,
            position: Option<Position>,
            receipt: Option<String>,
            error: Option<Box<Problem>>,
        }

        let Fields { id, status, reason, position, receipt, error } =
            Fields::deserialize(deserializer)?;
        if let Some(error) = error {
            return Ok(Self::Failed { id, error });
        }
        let status = status.ok_or_else(|| Error::missing_field("status"))?;
        let position = position.ok_or_else(|| Error::missing_field("position"))?;
        Ok(Self::Recorded(Outcome { id, status, reason, position, receipt }))
    }
}

/// A request for many accounts of the serving region, in one linearizable read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccountLookup {
    /// From 1 to 8,192 account ids.
    #[schema(min_items = 1, max_items = 8192)]
    pub ids: Vec<AccountId>,
}

/// A request for the current status of many transfers from the serving region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferLookup {
    /// From 1 to 8,192 transfer ids.
    #[schema(min_items = 1, max_items = 8192)]
    pub ids: Vec<Uuid>,
    /// The sending bank. Defaults to the caller.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1, maximum = 16383)]
    pub bank: Option<u16>,
    /// The debit accounts' region. Required if the sender has used an id in several regions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source_region: Option<RegionName>,
}

/// The reply to a lookup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LookupReply<Item> {
    /// One result for each id, in order; `null` if it was not found.
    #[schema(inline)]
    pub results: Vec<Option<Item>>,
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::ProblemCode;

    #[test]
    fn batch_results_round_trip() {
        let problem = Problem::new(ProblemCode::IdConflict, "conflict");
        let document = json!({"results": [
            {"id": "sg:1:1", "status": "settled", "position": {"region": "sg", "height": 7, "index": 0}},
            {"id": "sg:1:2", "error": problem},
        ]});
        let reply: BatchReply<AccountId> = serde_json::from_value(document.clone()).unwrap();
        assert!(matches!(
            reply.results[..],
            [BatchResult::Recorded(_), BatchResult::Failed { .. }]
        ));
        assert_eq!(serde_json::to_value(&reply).unwrap(), document);
    }
}
