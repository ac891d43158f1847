//! Head certification: each replica signs the head that it computed, and the leader collects a
//! majority. A replica that disagrees with a majority is quarantined.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zledger_types::encoding::Format;
use zledger_types::service::DetourStatus;
use zledger_types::view::RegionView;
use zledger_types::{
    CertifiedHead, Cut, Hash, Head, Membership, QuarantineKind, RegionId, ReplicaSignature, Signer,
};

use crate::health::create_quarantine_error;

/// The number of uncertified signing points to remember: about 25 seconds under load.
const MAX_PENDING_SIGNING_POINTS: usize = 1024;

/// A message about a signing height.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SignatureMessage {
    /// To the leader.
    Signed(SignedHead),
    /// From the leader.
    Certified {
        /// The signing height.
        height: u64,
        /// The hash of the head that a majority signed.
        digest: Hash,
        /// The leader's round trip to each region, for status reports.
        round_trips_ms: Vec<Option<u32>>,
    },
    /// From the leader, ahead of each `Certified` while a link takes a detour. For status reports.
    Detours(BTreeMap<RegionId, DetourStatus>),
}

/// One replica's signature of a head.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SignedHead {
    height: u64,
    digest: Hash,
    signature: ReplicaSignature,
}

#[derive(Default)]
struct PendingSigningPoint {
    /// This replica's head, its hash, and the state after its signing point.
    own: Option<(Head, Hash, Arc<RegionView>)>,
    /// Signatures that arrived before this replica executed the signing point, and so knew its
    /// keys.
    unverified: BTreeMap<u8, SignedHead>,
    /// Valid signatures by distinct replicas.
    signatures: BTreeMap<u8, SignedHead>,
    /// The hash that a majority signed.
    certified_digest: Option<Hash>,
}

impl PendingSigningPoint {
    fn verify_signatures(&mut self, height: u64, membership: &Membership) {
        let (set, ledger) = (membership.get_signing_set(height), membership.history.ledger());
        for (replica, signed) in std::mem::take(&mut self.unverified) {
            match set.verify_signature(ledger, signed.digest, &signed.signature) {
                Ok(()) => _ = self.signatures.insert(replica, signed),
                Err(error) => tracing::warn!(height, %error, "dropped a head signature"),
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Certifier {
    pending: BTreeMap<u64, PendingSigningPoint>,
    /// The highest height at which this replica's head matched a certified one.
    confirmed_height: u64,
}

impl Certifier {
    pub fn confirmed_height(&self) -> u64 {
        self.confirmed_height
    }

    /// Takes this replica's `head`, and signs it if there is a `signer`. Returns the signature, and
    /// the cut if the head has a majority.
    pub fn sign(
        &mut self,
        head: Head,
        view: Arc<RegionView>,
        signer: Option<&Signer>,
    ) -> io::Result<(Option<SignedHead>, Option<Cut>)> {
        let (height, digest) = (head.height(), head.compute_hash());
        let signed =
            signer.map(|signer| SignedHead { height, digest, signature: signer.sign(digest) });
        let signing_point = self.pending.entry(height).or_default();
        signing_point.own = Some((head, digest, view));
        signing_point.signatures.extend(signed.map(|signed| (signed.signature.replica, signed)));
        Ok((signed, self.evaluate_signing_point(height)?))
    }

    /// Adds another replica's signature. Returns the cut if it completes a majority.
    pub fn add_signature(&mut self, signed: SignedHead) -> io::Result<Option<Cut>> {
        if signed.height <= self.confirmed_height {
            return Ok(None);
        }
        let signing_point = self.pending.entry(signed.height).or_default();
        signing_point.unverified.insert(signed.signature.replica, signed);
        self.evaluate_signing_point(signed.height)
    }

    /// Compares this replica's head at `height`, now or once it is executed, with a certified one.
    pub fn confirm(&mut self, height: u64, digest: Hash) -> io::Result<()> {
        if height > self.confirmed_height {
            self.pending.entry(height).or_default().certified_digest = Some(digest);
            self.evaluate_signing_point(height)?;
        }
        Ok(())
    }

    fn evaluate_signing_point(&mut self, height: u64) -> io::Result<Option<Cut>> {
        let signing_point = self.pending.entry(height).or_default();
        let membership = signing_point.own.as_ref().map(|(_, _, view)| view.membership.clone());
        let majority = membership.map_or(usize::MAX, |membership| {
            signing_point.verify_signatures(height, &membership);
            membership.get_signing_set(height).get_majority()
        });
        let signing_point = &*signing_point;
        let list_signatures = |digest: Hash| {
            let matching =
                signing_point.signatures.values().filter(move |signed| signed.digest == digest);
            matching.map(|signed| signed.signature)
        };
        let mut digests = signing_point.signatures.values().map(|signed| signed.digest);
        let collected = digests.find(|&digest| list_signatures(digest).count() >= majority);
        let (Some((head, own_digest, view)), Some(digest)) =
            (&signing_point.own, collected.or(signing_point.certified_digest))
        else {
            if self.pending.len() > MAX_PENDING_SIGNING_POINTS {
                self.pending.pop_first();
            }
            return Ok(None);
        };
        if digest != *own_digest {
            return Err(create_quarantine_error(
                QuarantineKind::Divergence,
                format!(
                    "this replica's execution diverged: its head at height {height} has hash \
                 {own_digest}, but a majority certified {digest}"
                ),
            ));
        }
        let cut = collected.map(|_| {
            let signatures = list_signatures(digest).collect();
            let mut cut = view.foreign_heads.clone();
            cut.raise_head(&Arc::new(CertifiedHead { head: head.clone(), signatures }));
            cut
        });
        self.confirmed_height = height;
        self.pending = self.pending.split_off(&(height + 1));
        Ok(cut)
    }
}
