//! One method for each administration route.

use bytes::Bytes;
use http::Method;
use serde::de::DeserializeOwned;
use zledger_api::{
    AdminRequest, ApprovalRequest, Approvals, CertifiedHead, Credential, LinkSettings, ListReply,
    Outcome, ProblemCode, Settings, Uuid,
};

use crate::{
    Client, Error, client::parse_path, operations::build_json_write, receipts::Sent,
    region::ConnectionClass, replies::accept_reply, retry::Call,
};

/// The operator's commands. Each region records its own.
impl Client {
    /// Records `request` in `region`. Resending it with the same id is safe.
    pub async fn send_admin_command(
        &self,
        region: &str,
        request: &AdminRequest,
    ) -> Result<Outcome<Uuid>, Error> {
        let call = build_json_write("/v1/admin/commands", request, ConnectionClass::Single);
        self.send_write(region, call, (&request.id, Sent::AdminCommand(request.id))).await
    }

    /// Records the treasury's approval in `region`. Resending it with the same id is safe.
    pub async fn send_approval(
        &self,
        region: &str,
        request: &ApprovalRequest,
    ) -> Result<Outcome<Uuid>, Error> {
        let call = build_json_write("/v1/approvals", request, ConnectionClass::Single);
        self.send_write(region, call, (&request.id, Sent::AdminCommand(request.id))).await
    }

    /// Reads the thresholds and the open approvals of `region`.
    pub async fn get_approvals(&self, region: &str) -> Result<Approvals, Error> {
        let approvals = self.read_admin_route(region, "/v1/approvals").await?;
        accept_reply(approvals, |it: &Approvals| self.check_region(&it.region, region))
    }

    /// Reads the present settings of `region`.
    pub async fn get_settings(&self, region: &str) -> Result<Settings, Error> {
        let settings = self.read_admin_route(region, "/v1/admin/settings").await?;
        accept_reply(settings, |settings: &Settings| self.check_region(&settings.region, region))
    }

    /// Reads the thresholds in the `set_link_settings` command `id`, if `region` has recorded it.
    pub async fn find_link_command(
        &self,
        region: &str,
        id: Uuid,
    ) -> Result<Option<LinkSettings>, Error> {
        match self.read_admin_route(region, &format!("/v1/admin/commands/{id}/link")).await {
            Err(error) if error.has_code(ProblemCode::NotFound) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Lists the credentials that `region` has issued or revoked.
    pub async fn list_credentials(&self, region: &str) -> Result<Vec<Credential>, Error> {
        Ok(self.read_admin_route::<ListReply<_>>(region, "/v1/admin/credentials").await?.results)
    }

    /// Lists the highest head of each other region that `region` has recorded.
    pub async fn list_recorded_heads(&self, region: &str) -> Result<Vec<CertifiedHead>, Error> {
        Ok(self.read_admin_route::<ListReply<_>>(region, "/v1/admin/recorded-heads").await?.results)
    }

    /// Reads the encoded page of log entries that starts at `first` and ends at `last` or earlier.
    pub async fn get_log_page(&self, region: &str, first: u64, last: u64) -> Result<Bytes, Error> {
        let path = format!("/v1/admin/log?first={first}&last={last}");
        self.send_raw_request(region, Method::GET, &path, Bytes::new()).await
    }

    pub(crate) async fn read_admin_route<Reply: DeserializeOwned>(
        &self,
        region: &str,
        path: &str,
    ) -> Result<Reply, Error> {
        let (path, body) = (parse_path(path.to_owned())?, Bytes::new());
        let call = Call {
            method: Method::GET,
            path,
            body,
            connection_class: ConnectionClass::Single,
            is_write: false,
        };
        self.send_call(region, call).await
    }
}
