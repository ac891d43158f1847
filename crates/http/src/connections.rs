//! The limits on connections, and on the requests that are open on them.
//!
//! A refusal occupies memory until its client reads it, so it cannot be the answer to too many
//! unread refusals. Every request therefore counts here until its reply is written, and one beyond
//! its client's share closes the connection.

use zledger_types::{ClientIdentity, Principal};

use crate::Backend;
use crate::admission::{PartitionedPool, Permit, Share};
use crate::credentials::CredentialCheck;
use crate::descriptors::scale_to_descriptor_limit;
use crate::pools::SINGLE_CAPACITY_REQUESTS;

const MAX_CONNECTIONS: usize = 8192;
/// Above one credential's share of any pool, so that overload gets 429 and does not queue in the
/// client.
pub(crate) const MAX_CONNECTION_STREAMS: usize = SINGLE_CAPACITY_REQUESTS;
/// Half of it exceeds [`MAX_CONNECTION_STREAMS`], so that one connection's burst is answered.
const MAX_OPEN_REQUESTS: usize = 81_920;

pub(crate) struct ConnectionLimits {
    connections: PartitionedPool,
    open_requests: PartitionedPool,
}

impl ConnectionLimits {
    pub fn new() -> Self {
        Self {
            connections: PartitionedPool::new(MAX_CONNECTIONS),
            open_requests: PartitionedPool::new(MAX_OPEN_REQUESTS),
        }
    }

    pub fn admit_connection(&self, share: Share) -> Result<Permit<Share>, &'static str> {
        let capacity = scale_to_descriptor_limit(MAX_CONNECTIONS);
        let permit = self.connections.try_acquire_within(share, capacity);
        permit.ok_or("the credential has too many open connections")
    }

    pub fn admit_request(&self, share: Share) -> Result<Permit<Share>, &'static str> {
        let permit = self.open_requests.try_acquire(share, 1);
        permit.ok_or("the credential has too many requests whose replies it has not read")
    }
}

/// Returns the share on which the client of `check` draws at present.
pub(crate) fn get_share<B: Backend>(check: Option<&CredentialCheck<B>>) -> Share {
    let Some(check) = check else { return Share::Inactive(None) };
    let ClientIdentity { principal, credential, .. } = check.identity;
    // Revoked credentials can fill the pool of inactive ones, and must not prevent a recovery.
    let is_recovery_operator = || {
        principal == Principal::Operator
            && !check.is_revoked()
            && check.backend.is_recovery_operator(credential)
    };
    if check.is_active() || is_recovery_operator() {
        Share::Role(principal)
    } else {
        Share::Inactive(Some(credential))
    }
}
