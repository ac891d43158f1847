//! One method for each administration route.

use bytes::Bytes;
use http::{Method, uri::PathAndQuery};
use zledger_api::{AdminRequest, Outcome, Settings, Uuid};

use crate::{Client, Error, region::Lane, retry::Call};

/// The operator's commands. Each region records its own.
impl Client {
    /// Records `request` in `region`. Resending it with the same id is safe.
    pub async fn send_admin_command(
        &self,
        region: &str,
        request: &AdminRequest,
    ) -> Result<Outcome<Uuid>, Error> {
        let body = serde_json::to_vec(request).expect("request documents are serializable").into();
        let path = PathAndQuery::from_static("/v1/admin/commands");
        let call = Call { method: Method::POST, path, body, lane: Lane::Single, is_write: true };
        self.send_call(region, call).await
    }

    /// Reads the present settings of `region`.
    pub async fn get_settings(&self, region: &str) -> Result<Settings, Error> {
        let (path, body) = (PathAndQuery::from_static("/v1/admin/settings"), Bytes::new());
        let call = Call { method: Method::GET, path, body, lane: Lane::Single, is_write: false };
        self.send_call(region, call).await
    }
}
