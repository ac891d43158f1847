//! The region's members, and the enrollment of a signing key.

use axum::{Extension, extract::State, response::Response};
use zledger_api as api;
use zledger_types::Hash;

use super::{Caller, Shared};
use crate::{
    Backend,
    access::{Operation, check_role},
    decode::Query,
    error::Result,
    render::{encode_base64, encode_json},
};

/// Reads the member sets, with which everything that this region has signed can be verified.
#[utoipa::path(
    get, path = "/v1/member-sets",
    responses((status = OK, description = "The sets", body = api::MemberSets))
)]
pub(crate) async fn get_member_sets<B: Backend>(
    State(service): Shared<B>,
    _: Query,
) -> Result<Response> {
    let membership = service.backend.read_membership().await?;
    let current = membership.get_current();
    let members = current.members.iter().map(|(&replica, member)| api::Member {
        replica,
        key: Hash::from(member.key).to_string(),
        is_voter: member.is_voter,
        url: service.get_api_url(replica),
    });
    Ok(encode_json(&api::MemberSets {
        region: service.renderer.get_region_name(current.region),
        number: current.number,
        members: members.collect(),
        sets: membership.history.list_endorsed().map(|set| encode_base64(&**set)).collect(),
    }))
}

/// Enrolls a signing key of the replica that answers. If a member set lists its newest one, it
/// generates and stores another first. The private key never leaves its host.
#[utoipa::path(
    post, path = "/v1/admin/enrollments",
    responses((status = OK, description = "The enrollment", body = api::Enrollment))
)]
pub(crate) async fn enroll_key<B: Backend>(
    State(service): Shared<B>,
    Extension(principal): Caller,
    _: Query,
) -> Result<Response> {
    check_role(principal, Operation::Administer)?;
    let enrollment = service.backend.enroll_key()?;
    Ok(encode_json(&api::Enrollment {
        region: service.renderer.get_region_name(enrollment.applicant.region),
        replica: enrollment.signature.replica,
        key: Hash::from(enrollment.applicant.key).to_string(),
        enrollment: encode_base64(&enrollment),
    }))
}
