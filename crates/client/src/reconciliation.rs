//! The reconciliation reports.

use jiff::Timestamp;
use zledger_api::{FlowReport, Reconciliation};

use crate::replies::{Check, accept_reply, check_option};
use crate::{Client, Error};

/// What a report of flows covers.
#[derive(Clone, Copy, Debug, Default)]
pub struct FlowQuery {
    /// The inclusive start of the period in which the transfers were held.
    pub from: Option<Timestamp>,
    /// Its exclusive end.
    pub to: Option<Timestamp>,
    /// The bank whose view to report, by default all that the credential may see.
    pub bank: Option<u16>,
    /// Whether the region waits a few seconds for a checkpoint that covers the report.
    pub waits_for_checkpoint: bool,
}

impl Client {
    /// Reads the reconciliation report of `bank`, or all that the credential may see, once a
    /// checkpoint covers it. `region` waits a few seconds at most, and not at all while cut off.
    pub async fn wait_for_reconciliation(
        &self,
        region: &str,
        bank: Option<u16>,
    ) -> Result<Reconciliation, Error> {
        let filter = bank.map(|bank| format!("&bank={bank}")).unwrap_or_default();
        let path = format!("/v1/reconciliation?wait_for_checkpoint=true{filter}");
        self.read_reconciliation(region, path, bank).await
    }

    /// Reads the reconciliation report with the latest checkpoint that `region` knows.
    pub async fn get_reconciliation(&self, region: &str) -> Result<Reconciliation, Error> {
        self.read_reconciliation(region, "/v1/reconciliation".into(), None).await
    }

    /// Reads the transfers to and from `region` by pair of banks.
    pub async fn get_flows(&self, region: &str, query: FlowQuery) -> Result<FlowReport, Error> {
        let FlowQuery { from, to, bank, waits_for_checkpoint } = query;
        let mut path =
            format!("/v1/reconciliation/flows?wait_for_checkpoint={waits_for_checkpoint}");
        path.extend(from.map(|time| format!("&from={time}")));
        path.extend(to.map(|time| format!("&to={time}")));
        path.extend(bank.map(|bank| format!("&bank={bank}")));
        accept_reply(self.send_read(region, path).await?, |report: &FlowReport| {
            check_bound("from", report.from, from)?;
            check_bound("to", report.to, to)?;
            report
                .outgoing
                .iter()
                .try_for_each(|flows| self.check_region(&flows.source, region))?;
            report
                .incoming
                .iter()
                .try_for_each(|flows| self.check_region(&flows.destination, region))?;
            let outgoing = report.outgoing.iter().flat_map(|flows| &flows.rows);
            let incoming = report.incoming.iter().flat_map(|flows| &flows.rows);
            (outgoing.map(|row| (row.sending_bank, row.receiving_bank)))
                .chain(incoming.map(|row| (row.sending_bank, row.receiving_bank)))
                .filter(|&(sender, _)| Some(sender) != bank)
                .try_for_each(|(_, receiver)| check_option("bank", receiver, bank))
        })
    }

    async fn read_reconciliation(
        &self,
        region: &str,
        path: String,
        bank: Option<u16>,
    ) -> Result<Reconciliation, Error> {
        accept_reply(self.send_read(region, path).await?, |report: &Reconciliation| {
            report.banks.iter().try_for_each(|row| {
                check_option("bank", row.bank, bank)?;
                self.check_region(&row.source, region)
            })
        })
    }
}

/// The reply's bound is the request's, rounded up to a whole second from 1970 on.
fn check_bound(name: &str, actual: Option<Timestamp>, expected: Option<Timestamp>) -> Check {
    let round_up = |time: Timestamp| {
        let second = time.as_second() + i64::from(time.subsec_nanosecond() > 0);
        second.clamp(0, Timestamp::MAX.as_second())
    };
    if actual.map(round_up) == expected.map(round_up) {
        return Ok(());
    }
    Err(format!("the reply has {name} {actual:?}; the request has {expected:?}"))
}
