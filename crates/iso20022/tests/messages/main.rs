//! Messages in, transfers and reports out.

mod chain;
mod directory;
mod forms;
mod identity;
mod payments;
mod preconditions;
mod queries;
mod regions;
mod resends;
mod routing;
mod status;
mod support;
mod terms;
mod versions;
