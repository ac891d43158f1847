//! Messages in, transfers and reports out.

mod cancellation;
mod directory;
mod forms;
mod identity;
mod payments;
mod routing;
mod statement;
mod status;
mod support;
mod terms;
mod versions;
