//! Which replica of which ledger a configuration describes.

use std::sync::Arc;

use anyhow::{Context, ensure};
use zledger_config::ServerConfig;
use zledger_types::{Genesis, PublicKey, Signer};

/// Reads the trust root and the signing key of `config`, and checks that they match.
pub fn load_identity(config: &ServerConfig) -> anyhow::Result<(Arc<Genesis>, Arc<Signer>)> {
    let (genesis, key) = (config.load_trust_root()?, config.load_signing_key()?);
    let (name, replica) = (&config.region, config.replica);
    let region = genesis.find_region(name).with_context(|| format!("unknown region {name:?}"))?;
    // The replica's own key may be in a later member set, which only its log can tell.
    let is_of_another_replica = genesis.region_ids().zip(genesis.regions()).any(|(id, config)| {
        let index = config.replica_keys.iter().position(|listed| *listed == PublicKey::from(&key));
        index.is_some_and(|index| (id, index) != (region, replica.into()))
    });
    ensure!(
        !is_of_another_replica,
        "signing_key is the trust root's key for another replica than {replica} of {name}"
    );
    let signer = Signer { ledger: genesis.id(), region, replica, key };
    Ok((Arc::new(genesis), Arc::new(signer)))
}
