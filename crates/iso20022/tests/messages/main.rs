//! Messages in, transfers and reports out.

mod directory;
mod forms;
mod identity;
mod payments;
mod routing;
mod status;
mod support;
mod terms;
mod versions;
