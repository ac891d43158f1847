//! Returns of transfers that the caller received.

use zledger_api::{Outcome, ReturnList, ReturnRequest, Uuid};

use crate::client::parse_path;
use crate::operations::{append_query, build_write, encode_json};
use crate::replies::{accept_reply, check_field, create_unverified_write_error};
use crate::{Client, Error, Origin, receipts::Sent, region::ConnectionClass};

/// `region` is that of the original's credit account, and `origin` names the original's sender.
impl Client {
    /// Pays back part or all of the transfer `original_id`. The outcome has the return's own
    /// transfer id. A resend returns its current status.
    pub async fn return_transfer(
        &self,
        region: &str,
        original_id: Uuid,
        origin: impl Into<Origin<'_>>,
        request: &ReturnRequest,
    ) -> Result<Outcome<Uuid>, Error> {
        let origin = origin.into();
        let path = parse_path(format_returns_path(original_id, origin))?;
        let call = build_write(path, encode_json(request), ConnectionClass::Single);
        let outcome: Outcome<Uuid> = self.send_call(region, call).await?;
        let expected = (&outcome.id, Sent::Return { id: outcome.id, original_id, origin, request });
        let check = self.check_outcome(region, &outcome, expected).await;
        check.map(|()| outcome).map_err(create_unverified_write_error)
    }

    /// Reads the returns of the transfer `original_id`, without receipts.
    pub async fn list_returns(
        &self,
        region: &str,
        original_id: Uuid,
        origin: impl Into<Origin<'_>>,
    ) -> Result<ReturnList, Error> {
        let list = self.send_read(region, format_returns_path(original_id, origin.into())).await?;
        accept_reply(list, |list: &ReturnList| {
            list.returns.iter().try_for_each(|transfer| {
                let link = transfer.return_of.as_ref().ok_or("an item is no return")?;
                check_field("original_id", link.original_id, original_id)
            })
        })
    }
}

fn format_returns_path(original_id: Uuid, origin: Origin) -> String {
    append_query(format!("/v1/transfers/{original_id}/returns"), origin.list_parameters())
}
