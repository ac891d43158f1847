//! The global tree's size and root as a C2SP signed note, which witnesses and outside verifiers
//! understand.

use base64::prelude::{BASE64_STANDARD, Engine as _};
use ed25519_dalek::Signer as _;
use sha2::{Digest, Sha256};

use crate::{Genesis, PublicKey, Signer, TreeHead};

/// The signature type byte that C2SP assigns to Ed25519.
const ED25519_TYPE: u8 = 1;

/// Returns the `tlog-checkpoint` note of `tree`, signed by one replica under the key name
/// `zledger/LEDGER_ID/REGION/REPLICA`.
pub fn sign_checkpoint_note(genesis: &Genesis, signer: &Signer, tree: TreeHead) -> String {
    let origin = format!("zledger/{}", genesis.id());
    let text = format!("{origin}\n{}\n{}\n", tree.size, BASE64_STANDARD.encode(tree.root.0));
    let region_name = genesis.get_region_name(signer.region);
    let key_name = format!("{origin}/{region_name}/{}", signer.replica);
    let key_hash = Sha256::new_with_prefix(&key_name)
        .chain_update([b'\n', ED25519_TYPE])
        .chain_update(PublicKey::from(&signer.key).as_bytes())
        .finalize();
    let signature = [&key_hash[..4], &signer.key.sign(text.as_bytes()).to_bytes()].concat();
    format!("{text}\n\u{2014} {key_name} {}\n", BASE64_STANDARD.encode(signature))
}
