//! The part of the status that the process knows and the replica's actors do not.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use zledger_config::{ServerConfig, read_certificate_expiry, read_client_identity};
use zledger_types::service::HostStatus;
use zledger_types::{
    Administration, ClientIdentity, CredentialId, Credentials, MAX_CREDENTIAL_COUNT, MemberSet,
    Principal, RegionId,
};
use zledger_wan::Wan;

use crate::authenticator::Authenticator;

/// The certificate of the operator that may record itself, and recover the region. It is next to the signing key.
const RECOVERY_OPERATOR_FILE: &str = "recovery-operator.pem";

/// Reports the certificates and the transport of a replica process. The default has neither.
#[derive(Default)]
pub struct HostMonitor {
    wan: Option<Wan>,
    authenticator: Option<Arc<Authenticator>>,
    certificate_expiries: Vec<(&'static str, u64)>,
    recovery_operator_path: Option<PathBuf>,
    is_single_machine: bool,
    pub(crate) credentials: CredentialMonitor,
}

impl HostMonitor {
    /// Reads the certificates once: a file that is replaced later is not in use until a restart.
    pub(crate) fn new(
        config: &ServerConfig,
        wan: Wan,
        authenticator: Arc<Authenticator>,
    ) -> anyhow::Result<Self> {
        let certificate_expiries = vec![
            ("authority", read_certificate_expiry(&config.ca_certificate)?),
            ("replica", read_certificate_expiry(&config.certificate)?),
        ];
        Ok(Self {
            wan: Some(wan),
            authenticator: Some(authenticator),
            certificate_expiries,
            recovery_operator_path: Some(config.signing_key.with_file_name(RECOVERY_OPERATOR_FILE)),
            is_single_machine: [config.peer_address, config.wan_address]
                .iter()
                .all(|address| address.ip().is_loopback()),
            credentials: CredentialMonitor::default(),
        })
    }

    /// Reads the file at each call, so that installing it needs no restart.
    pub(crate) fn is_recovery_operator(&self, credential: CredentialId) -> bool {
        let identity = self.recovery_operator_path.as_deref().map(read_client_identity);
        matches!(identity, Some(Ok(identity)) if identity.credential == credential)
    }

    pub(crate) fn list_recorded_sets(&self) -> Vec<MemberSet> {
        self.authenticator.as_ref().map_or(Vec::new(), |it| it.list_surviving_sets())
    }

    pub(crate) fn get_status(&self, administration: &Administration) -> HostStatus {
        if administration.is_listing_enforced() {
            self.credentials.lock_identities().clear();
        }
        let links: Vec<_> = self.wan.iter().flat_map(Wan::get_statistics).collect();
        let receiving = links.iter().filter(|link| link.session.is_some() || link.is_dialled);
        let mut certificate_expiries = self.certificate_expiries.clone();
        certificate_expiries.extend(self.credentials.list_expiries(&administration.credentials));
        HostStatus {
            receiving_regions: receiving.map(|link| RegionId(link.region)).collect(),
            relayed_bytes: links
                .iter()
                .map(|link| (RegionId(link.region), link.relayed_bytes))
                .collect(),
            certificate_expiries,
            is_listing_enforced: administration.is_listing_enforced(),
            is_single_machine: self.is_single_machine,
        }
    }
}

/// Finds the earliest expiry of each role's credentials.
///
/// The trust root or the chain has the expiry of a listed credential. Until the listing is enforced,
/// an initial one is known once it has connected. A clone shares those.
#[derive(Clone, Default)]
pub(crate) struct CredentialMonitor {
    initial_identities: Arc<Mutex<BTreeMap<CredentialId, ClientIdentity>>>,
}

impl CredentialMonitor {
    /// Notes the certificate of a new connection.
    pub fn handle_identity(&self, identity: &ClientIdentity) {
        let mut identities = self.lock_identities();
        if identity.is_initial && identities.len() < MAX_CREDENTIAL_COUNT {
            identities.insert(identity.credential, *identity);
        }
    }

    /// Omits revoked credentials. All banks share one name, since every role reads the status.
    fn list_expiries(
        &self,
        Credentials { issued, revoked }: &Credentials,
    ) -> BTreeMap<&'static str, u64> {
        let identities = self.lock_identities();
        let initial = identities.iter().filter(|(id, _)| !issued.contains_key(id));
        let initial =
            initial.map(|(id, identity)| (id, identity.principal, identity.expires_at_ms));
        let recorded = issued
            .iter()
            .map(|(id, credential)| (id, credential.principal, credential.expires_at_ms));
        let active = recorded.chain(initial).filter(|(id, ..)| !revoked.contains_key(id));
        let mut expiries = BTreeMap::new();
        for (_, principal, expires_at_ms) in active {
            let earliest_ms = expiries.entry(get_role_name(principal)).or_insert(u64::MAX);
            *earliest_ms = expires_at_ms.min(*earliest_ms);
        }
        expiries
    }

    fn lock_identities(&self) -> MutexGuard<'_, BTreeMap<CredentialId, ClientIdentity>> {
        self.initial_identities.lock().expect("a panic stops the process")
    }
}

fn get_role_name(principal: Principal) -> &'static str {
    match principal {
        Principal::Bank(_) => "bank",
        Principal::Treasury => "treasury",
        Principal::Operator => "operator",
        Principal::Auditor => "auditor",
        Principal::Reader(_) => "reader",
        Principal::Monitor => "monitor",
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::{BankId, IssuedCredential};

    use super::*;

    #[test]
    fn earliest_expiry_follows_renewals_and_revocations() {
        let (monitor, mut credentials) = (CredentialMonitor::default(), Credentials::default());
        let [first, second, unrecorded] = [1, 2, 3].map(|byte| CredentialId([byte; 32]));
        let principal = Principal::Bank(BankId(1));
        for (credential, expires_at_ms, is_initial) in
            [(first, 20, true), (second, 30, true), (unrecorded, 10, false)]
        {
            monitor.handle_identity(&ClientIdentity {
                principal,
                credential,
                expires_at_ms,
                is_initial,
            });
        }
        assert_eq!(monitor.list_expiries(&credentials), [("bank", 20)].into());
        let renewal = IssuedCredential { principal, holder: "hub".into(), expires_at_ms: 40 };
        credentials.issued.insert(first, renewal);
        assert_eq!(monitor.list_expiries(&credentials), [("bank", 30)].into());
        credentials.revoked.insert(second, 1);
        assert_eq!(monitor.list_expiries(&credentials), [("bank", 40)].into());
        credentials.revoked.insert(first, 2);
        assert_eq!(monitor.list_expiries(&credentials), [].into());
    }
}
