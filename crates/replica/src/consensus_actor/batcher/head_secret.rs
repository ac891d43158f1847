//! The leader's proposal of the secret by which heads conceal their sums.

use zledger_merkle::hash_leaf;
use zledger_types::{Administration, Control, Hash, ProtocolVersion, Signer};

/// Adds the command to a round that is proposed anyway, once in a leadership.
#[derive(Default)]
pub(crate) struct HeadSecretProposal {
    secret: Option<Hash>,
    is_needed: bool,
}

impl HeadSecretProposal {
    /// Only the holder of the key can compute the secret, since the signature is never published.
    pub fn new(signer: &Signer) -> Self {
        let signature = signer.sign(hash_leaf(b"the secret of the heads"));
        Self { secret: Some(hash_leaf(&signature.s)), is_needed: false }
    }

    /// Takes the executed settings.
    pub fn record_settings(&mut self, administration: &Administration) {
        self.is_needed = administration.protocol_version >= ProtocolVersion::V4
            && administration.head_secret.is_none();
    }

    pub fn poll_control(&mut self) -> Option<Control> {
        self.secret.take_if(|_| self.is_needed).map(Control::SetHeadSecret)
    }
}

#[cfg(test)]
mod tests {
    use zledger_types::{RegionId, SigningKey};

    use super::*;

    #[test]
    fn secret_is_proposed_once_and_only_at_version_4_without_one() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let signer = Signer { ledger: Hash::default(), region: RegionId(0), replica: 0, key };
        let mut proposal = HeadSecretProposal::new(&signer);
        let cases = [
            (3, None, false),
            (4, Some(Hash::default()), false),
            (4, None, true),
            (4, None, false),
        ];
        for (version, head_secret, expected) in cases {
            let protocol_version = ProtocolVersion(version);
            proposal.record_settings(&Administration {
                protocol_version,
                head_secret,
                ..Default::default()
            });
            assert_eq!(proposal.poll_control().is_some(), expected, "{version}, {head_secret:?}");
        }
    }
}
