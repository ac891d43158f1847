//! Tests of the server and the client together, over TLS, against an in-memory backend.

mod coalescing;
mod documents;
mod isolation;
mod limits;
mod listings;
mod replies;
mod retries;
mod roles;
mod slow_link;
mod spreading;
mod support;
mod validation;
mod versions;
