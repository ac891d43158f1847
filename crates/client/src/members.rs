//! One method for each route about a region's members.

use bytes::Bytes;
use http::{Method, uri::PathAndQuery};
use zledger_api::{Enrollment, MemberSets};

use crate::{
    Client, Error,
    region::ConnectionClass,
    replies::accept_reply,
    retry::Call,
    spreading::{READ_HEDGE_DELAY, Spreading},
};

fn build_member_sets_read() -> Call {
    Call::build_read(PathAndQuery::from_static("/v1/member-sets"))
}

/// A region's replicas and keys.
impl Client {
    /// Reads the member sets that verify all that `region` signed before this call.
    pub async fn get_member_sets(&self, region: &str) -> Result<MemberSets, Error> {
        let sets = self.send_call(region, build_member_sets_read()).await?;
        accept_reply(sets, |sets: &MemberSets| self.check_region(&sets.region, region))
    }

    /// Like [`Self::get_member_sets`], from the next follower if one is admitted.
    pub(crate) async fn get_member_sets_from_follower(
        &self,
        region: &str,
    ) -> Result<MemberSets, Error> {
        let call = build_member_sets_read();
        let sets = self.send_spread_read(region, call, Spreading::All, READ_HEDGE_DELAY).await?;
        accept_reply(sets, |sets: &MemberSets| self.check_region(&sets.region, region))
    }

    /// Asks for the enrollment of an unused signing key. Use a client of [`Client::pin_url`].
    pub async fn enroll_key(&self, region: &str) -> Result<Enrollment, Error> {
        let (path, body) = (PathAndQuery::from_static("/v1/admin/enrollments"), Bytes::new());
        let call = Call {
            method: Method::POST,
            path,
            body,
            connection_class: ConnectionClass::Single,
            is_write: false,
            is_coalesced: false,
        };
        let enrollment = self.send_call(region, call).await?;
        accept_reply(enrollment, |enrollment: &Enrollment| {
            self.check_region(&enrollment.region, region)
        })
    }
}
