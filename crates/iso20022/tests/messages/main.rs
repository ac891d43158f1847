//! Messages in, transfers and reports out.

mod cancellation;
mod chain;
mod details;
mod directory;
mod forms;
mod identity;
mod payments;
mod preconditions;
mod properties;
mod queries;
mod regions;
mod resends;
mod returns;
mod routing;
mod selection;
mod statement;
mod status;
mod support;
mod terms;
mod versions;
