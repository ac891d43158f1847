//! The HTTP API server: HTTP/1.1 and HTTP/2 over mutual TLS, in front of a [`Backend`].
//!
//! A request passes through these modules in order:
//!
//! 1. `listener` terminates TLS and identifies the client certificate. `connections` bounds what is
//!    open.
//! 2. `guard` bounds the body size and, through `pools`, the work in flight. `credentials`
//!    refuses a certificate that is revoked or unrecorded.
//! 3. A handler in `routes` checks the role (`access`), decodes the input (`decode`) and converts
//!    it to ledger types (`validate`).
//! 4. The backend answers, and `render` converts the answer to a JSON document.
//!
//! Every refusal precedes the backend call, so a refused request changes nothing. Validation never
//! depends on ledger state: whatever does is a recorded outcome.

mod access;
mod activity;
mod admission;
mod backend;
mod cancellation;
mod connections;
mod cpu_budget;
mod credentials;
mod decode;
mod descriptors;
mod error;
mod fair_queue;
mod guard;
mod handshakes;
mod known_banks;
mod limits;
mod link_settings;
mod listener;
mod metrics;
mod openapi;
mod pools;
mod render;
mod returns;
mod routes;
mod service;
mod settlement_accounts;
mod shedding;
mod throttle;
mod usage;
mod validate;
mod write_timeout;

pub use backend::{Backend, Reply};
pub use cancellation::is_request_cancelled;
pub use handshakes::{HandshakeListener, PendingConnection};
pub use listener::{Identify, ServeOptions, create_router, serve, serve_until};
pub use metrics::Metrics;
pub use usage::HostCpuTime;
pub use write_timeout::WRITE_TIMEOUT;
