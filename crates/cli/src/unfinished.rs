//! Guards the commands of readmission.

use anyhow::{Result, ensure};

/// Fails unless this build has the feature `unfinished` of `zledger-server`, whose manifest says why
/// it is off. `name` is the command or option that needs it.
pub fn require_unfinished_features(name: &str) -> Result<()> {
    ensure!(zledger_server::HAS_UNFINISHED_FEATURES, "{name} is not available in this release");
    Ok(())
}
