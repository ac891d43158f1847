//! The Rust client of the HTTP API: HTTP/2 over mutual TLS, with routing, failover and retries.
//!
//! A [`Client`] sends each request to the region that owns it, and prefers that region's leader.
//! It resends the same bytes, and so the same id, until the request is answered or its timeout
//! expires. An [`Error`] says whether a write may still have taken effect.
//!
//! It compares each reply with its request, and verifies each receipt against the trust root.
//!
//! ```no_run
//! # async fn run(config: zledger_client::ClientConfig) -> Result<(), zledger_client::Error> {
//! use zledger_client::{Client, api};
//!
//! let client = Client::new(&config)?;
//! let outcome = client
//!     .send_transfer(&api::TransferRequest {
//!         id: api::Uuid::new_v4(),
//!         debit_account: "sg:1:1001".into(),
//!         credit_account: "fra:17:2002".into(),
//!         amount: "125.50".into(),
//!         currency: "EUR".into(),
//!         reference: None,
//!         details: None,
//!         min_available: None,
//!         deadline: None,
//!     })
//!     .await?;
//! assert_eq!(outcome.status, api::OutcomeStatus::Held);
//! # Ok(())
//! # }
//! ```

mod activity;
mod admin;
mod audit;
mod checkpoint_file;
mod client;
mod coalescing;
mod config;
mod connection;
mod error;
mod failure;
mod iso20022;
mod leader_probe;
mod listings;
mod members;
mod operations;
mod pager;
mod readmission;
mod receipts;
mod reconciliation;
mod region;
mod replies;
mod retry;
mod returns;
mod spreading;
mod tls_alerts;

pub use activity::{FeedQuery, StatementQuery};
pub use client::Client;
pub use config::ClientConfig;
pub use error::Error;
pub use http::Method;
pub use listings::{ListQuery, SupplyKind};
pub use operations::Origin;
pub use pager::Pager;
pub use receipts::MAX_MEMBER_SET_AGE;
pub use reconciliation::FlowQuery;
pub use zledger_api as api;
