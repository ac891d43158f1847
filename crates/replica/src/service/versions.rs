//! The checks that keep a write within the active protocol version, and an activation within what
//! every replica supports.
//!
//! They serve availability. If a replica is replaced by an older release after a check, its peers
//! send it nothing that it cannot decode, and it falls behind until it is upgraded again.

use zledger_types::service::ServiceError;
use zledger_types::{AdminAction, ProtocolVersion, RegionId, Request};

use super::Service;
use crate::Ports;
use crate::calls::{Address, Call, CallResult};
use crate::peer_versions::describe_old_member;

/// Covers two round trips by way of a third region.
const VERSION_CALL_TIMEOUT_US: u64 = 2_000_000;

impl<P: Ports> Service<P> {
    /// Returns the active version as far as this replica has executed, without waiting.
    pub fn get_protocol_version(&self) -> ProtocolVersion {
        self.context.history.get_view().administration.protocol_version
    }

    /// Fails if `requests` need a version that is not active, unless they can activate it.
    pub(super) async fn check_versions(&self, requests: &[Request]) -> Result<(), ServiceError> {
        if let Some(&AdminAction::ActivateProtocolVersion(version)) =
            Request::find_sole_action(requests)
        {
            return self.check_activation(version).await;
        }
        let required = ProtocolVersion::find_highest(requests.iter().map(Request::get_version));
        self.require_version(required).await
    }

    /// Fails unless the version `required` is active.
    pub(super) async fn require_version(
        &self,
        required: ProtocolVersion,
    ) -> Result<(), ServiceError> {
        if required == ProtocolVersion::V1 || required <= self.get_protocol_version() {
            return Ok(());
        }
        self.wait_until_current().await?;
        let active = self.get_protocol_version();
        (required <= active).then_some(()).ok_or_else(|| {
            ServiceError::Unsupported(format!(
                "the request needs protocol version {required}, and the region is at version \
                 {active} until an operator runs `zledger admin activate-version {required}`"
            ))
        })
    }

    async fn check_activation(&self, version: ProtocolVersion) -> Result<(), ServiceError> {
        self.wait_until_current().await?;
        let view = self.context.history.get_view();
        if version <= view.administration.protocol_version {
            return Ok(());
        }
        // An alarm about this region stops all of its channels.
        let is_stopped = |region: RegionId| view.peers[region.index()].alarm.is_some();
        let own_region = self.context.region();
        let name_obstacle = |cause| {
            format!("protocol version {version} needs the support of every replica: {cause}")
        };
        // A leader change loses a call, so silence is a reason to try again.
        let mut silence = None;
        for region in self.context.genesis.region_ids() {
            if region != own_region && (is_stopped(region) || is_stopped(own_region)) {
                continue;
            }
            let (name, to) =
                (self.context.genesis.get_region_name(region), Address { region, replica: None });
            let CallResult::MemberVersions(members) =
                self.send_call(to, Call::ReadMemberVersions, VERSION_CALL_TIMEOUT_US).await?
            else {
                let cause = format!("{name} is unreachable, or runs a release before 0.3");
                return Err(ServiceError::Unavailable(name_obstacle(cause)));
            };
            if let Some(cause) = describe_old_member(&members, name, version) {
                return Err(ServiceError::Unsupported(name_obstacle(cause)));
            }
            if let Some((replica, _)) = members.iter().find(|(_, supported)| supported.is_none()) {
                silence = Some(format!("replica {replica} of {name} is unreachable"));
            }
        }
        silence.map_or(Ok(()), |cause| Err(ServiceError::Unavailable(name_obstacle(cause))))
    }
}
