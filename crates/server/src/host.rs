//! The part of the status that the process knows and the replica's actors do not.

use zledger_config::{ServerConfig, read_certificate_expiry};
use zledger_types::{HostStatus, RegionId};
use zledger_wan::Wan;

/// Reports the certificates and the transport of a replica process. The default has neither.
#[derive(Default)]
pub struct HostMonitor {
    wan: Option<Wan>,
    certificate_expiries: Vec<(&'static str, u64)>,
}

impl HostMonitor {
    /// Reads the certificates once: a file that is replaced later is not in use until a restart.
    pub(crate) fn new(config: &ServerConfig, wan: Wan) -> anyhow::Result<Self> {
        let certificate_expiries = vec![
            ("authority", read_certificate_expiry(&config.ca_certificate)?),
            ("replica", read_certificate_expiry(&config.certificate)?),
        ];
        Ok(Self { wan: Some(wan), certificate_expiries })
    }

    pub(crate) fn get_status(&self) -> HostStatus {
        let links = self.wan.iter().flat_map(Wan::get_statistics);
        let receiving = links.filter(|link| link.session.is_some() || link.is_dialled);
        HostStatus {
            receiving_regions: receiving.map(|link| RegionId(link.region)).collect(),
            certificate_expiries: self.certificate_expiries.clone(),
        }
    }
}
