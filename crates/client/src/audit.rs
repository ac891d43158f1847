//! One method for each audit route. The `zledger-audit` crate verifies their replies.

use bytes::Bytes;
use http::Method;
use serde::de::DeserializeOwned;
use zledger_api::{CertifiedHead, ConsistencyProof, HeaderProof, ListReply, Statement, TreeName};

use crate::{Client, Error, client::parse_path, region::ConnectionClass, retry::Call};

/// Evidence about a region's chain.
impl Client {
    /// Reads the region's latest certified head.
    pub async fn get_certified_head(&self, region: &str) -> Result<CertifiedHead, Error> {
        self.read_audit_route(region, "head".into()).await
    }

    /// Reads that head without its sums, which a bank may too.
    pub async fn get_concealed_head(&self, region: &str) -> Result<CertifiedHead, Error> {
        self.read_audit_route(region, "head?concealed=true".into()).await
    }

    /// Asks for a signed statement of the region's trees. `nonce` is 32 bytes in hex.
    pub async fn get_statement(&self, region: &str, nonce: &str) -> Result<Statement, Error> {
        self.read_audit_route(region, format!("statement?nonce={nonce}")).await
    }

    /// Reads up to 256 headers with their inclusion proofs in the tree of `size` blocks.
    pub async fn get_header_proofs(
        &self,
        region: &str,
        heights: &[u64],
        size: u64,
    ) -> Result<Vec<HeaderProof>, Error> {
        self.read_list(region, format!("headers?heights={}&size={size}", join_list(heights))).await
    }

    /// Reads up to 256 consistency proofs, from each of `old_sizes` to `new_size`.
    pub async fn get_consistency_proofs(
        &self,
        region: &str,
        tree: TreeName,
        old_sizes: &[u64],
        new_size: u64,
    ) -> Result<Vec<ConsistencyProof>, Error> {
        let old_sizes = join_list(old_sizes);
        let route = format!("consistency?tree={tree}&old_sizes={old_sizes}&new_size={new_size}");
        self.read_list(region, route).await
    }

    /// Reads the encoded page of blocks or checkpoints that starts at `first` and ends at `last`
    /// or earlier.
    pub async fn get_page(
        &self,
        region: &str,
        tree: TreeName,
        first: u64,
        last: u64,
    ) -> Result<Bytes, Error> {
        let path = format!("/v1/audit/{tree}?first={first}&last={last}");
        self.send_raw_request(region, Method::GET, &path, Bytes::new()).await
    }

    /// Has the region retain a state, and reads its encoded, certified root.
    pub async fn capture_state(&self, region: &str) -> Result<Bytes, Error> {
        self.send_raw_request(region, Method::POST, "/v1/audit/state", Bytes::new()).await
    }

    /// Reads an encoded page of the retained state at `height`.
    pub async fn get_state_page(
        &self,
        region: &str,
        height: u64,
        index: u64,
    ) -> Result<Bytes, Error> {
        let path = format!("/v1/audit/state?height={height}&page={index}");
        self.send_raw_request(region, Method::GET, &path, Bytes::new()).await
    }

    async fn read_list<Item: DeserializeOwned>(
        &self,
        region: &str,
        route: String,
    ) -> Result<Vec<Item>, Error> {
        Ok(self.read_audit_route::<ListReply<Item>>(region, route).await?.results)
    }

    async fn read_audit_route<Reply: DeserializeOwned>(
        &self,
        region: &str,
        route: String,
    ) -> Result<Reply, Error> {
        self.send_large_read(region, format!("/v1/audit/{route}")).await
    }

    /// Reads on the connection of batches, so that the reply delays no single request.
    pub(crate) async fn send_large_read<Reply: DeserializeOwned>(
        &self,
        region: &str,
        path: String,
    ) -> Result<Reply, Error> {
        self.send_call(region, build_large_read(path)?).await
    }
}

pub(crate) fn build_large_read(path: String) -> Result<Call, Error> {
    let (path, body) = (parse_path(path)?, Bytes::new());
    Ok(Call {
        method: Method::GET,
        path,
        body,
        connection_class: ConnectionClass::Batch,
        is_write: false,
        is_coalesced: false,
    })
}

fn join_list(numbers: &[u64]) -> String {
    numbers.iter().map(u64::to_string).collect::<Vec<_>>().join(",")
}
