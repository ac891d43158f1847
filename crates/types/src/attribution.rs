//! Requests that name the credential that sent them, for the audit trail.

use serde::{Deserialize, Deserializer, Serialize};

use crate::{BulkIssuance, CredentialId, Request, StatusChange, SupplyChange};

/// A status change, issuance or redemption with its sender. It executes exactly like `operation`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributedRequest {
    /// The credential that sent the recorded attempt.
    pub credential: CredentialId,
    /// The sender's text.
    pub reference: Option<Box<str>>,
    /// A request for which [`Request::is_attributable`] holds.
    #[serde(deserialize_with = "deserialize_operation")]
    pub operation: Request,
}

impl Request {
    /// Returns whether the request can be an [`AttributedRequest::operation`].
    pub fn is_attributable(&self) -> bool {
        matches!(
            self,
            Self::ChangeAccount(_) | Self::Issue(_) | Self::Redeem(_) | Self::IssueBulk(_)
        )
    }

    /// Returns whether the request is an issuance or a redemption, attributed or not.
    pub fn is_supply_change(&self) -> bool {
        self.get_supply_postings().is_some()
    }

    /// Returns the request without its attribution.
    pub fn get_operation(&self) -> &Self {
        match self {
            Self::Attributed(request) => &request.operation,
            _ => self,
        }
    }

    /// Returns the sender's credential, if the request records it.
    pub fn get_credential(&self) -> Option<CredentialId> {
        match self {
            Self::Attributed(request) => Some(request.credential),
            Self::Administer(request) => Some(request.operator),
            _ => None,
        }
    }

    /// Returns [`AttributedRequest::reference`].
    pub fn get_attributed_reference(&self) -> Option<&str> {
        match self {
            Self::Attributed(request) => request.reference.as_deref(),
            _ => None,
        }
    }

    /// Adds `reference` to an attributable request. [`Self::with_credential`] completes the result.
    pub fn with_reference(self, reference: Option<Box<str>>) -> Self {
        if reference.is_none() {
            return self;
        }
        assert!(self.is_attributable(), "{self:?} takes no reference");
        let credential = CredentialId([0; 32]);
        Self::Attributed(Box::new(AttributedRequest { credential, reference, operation: self }))
    }

    /// Names `credential` as the sender. A request that is not attributable stays unchanged.
    pub fn with_credential(self, credential: CredentialId) -> Self {
        let (reference, operation) = match self {
            Self::Attributed(request) => (request.reference, request.operation),
            operation if operation.is_attributable() => (None, operation),
            other => return other,
        };
        Self::Attributed(Box::new(AttributedRequest { credential, reference, operation }))
    }
}

/// Has no valid encoding.
#[derive(Deserialize)]
pub(crate) enum Excluded {}

/// The first variants of [`Request`]. Decoding a `Request` instead would allow unbounded recursion.
#[derive(Deserialize)]
enum Operation {
    ExcludedTransfer(Excluded),
    ExcludedOpenAccount(Excluded),
    ChangeAccount(StatusChange),
    Issue(SupplyChange),
    Redeem(SupplyChange),
    IssueBulk(BulkIssuance),
}

fn deserialize_operation<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Request, D::Error> {
    Ok(match Operation::deserialize(deserializer)? {
        Operation::ChangeAccount(change) => Request::ChangeAccount(change),
        Operation::Issue(change) => Request::Issue(change),
        Operation::Redeem(change) => Request::Redeem(change),
        Operation::IssueBulk(issuance) => Request::IssueBulk(issuance),
    })
}

#[cfg(test)]
mod tests {
    use std::borrow::Cow;

    use super::*;
    use crate::{AccountId, Amount, Event, Outcome, RegionId, TransferId};

    const CREDENTIAL: CredentialId = CredentialId([1; 32]);

    fn create_issuance() -> Request {
        let (id, account) = (TransferId([7; 16]), AccountId::from_bits(1));
        let (amount, currency) = (Amount::MAX, "EUR".parse().unwrap());
        Request::Issue(SupplyChange { id, account, amount, currency })
    }

    #[test]
    fn resend_compares_the_reference_and_not_the_credential() {
        let recorded = create_issuance().with_credential(CREDENTIAL);
        assert!(create_issuance().with_credential(CredentialId([2; 32])).is_resend_of(&recorded));
        assert!(recorded.is_resend_of(&create_issuance()));
        assert!(!create_issuance().with_reference(Some("a".into())).is_resend_of(&recorded));
    }

    #[test]
    fn attributed_request_is_foreign_to_any_region_but_that_of_its_account() {
        let request = Cow::Owned(create_issuance().with_credential(CREDENTIAL));
        let event = Event::Request { request, outcome: Outcome::Settled };
        assert_eq!([0, 1].map(|index| event.is_foreign_to(RegionId(index))), [false, true]);
    }

    #[test]
    fn only_an_attributable_operation_decodes() {
        let opening = Request::OpenAccount(AccountId::from_bits(1), "EUR".parse().unwrap());
        for operation in [create_issuance(), create_issuance().with_credential(CREDENTIAL), opening]
        {
            let is_valid = operation == create_issuance();
            let request = AttributedRequest { credential: CREDENTIAL, reference: None, operation };
            let mut bytes = Vec::new();
            postcard::to_extend(&request, &mut bytes).unwrap();
            assert_eq!(postcard::from_bytes_exact(&bytes).ok(), is_valid.then_some(request));
        }
    }
}
