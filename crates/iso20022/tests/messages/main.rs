//! Messages in, transfers and reports out.

mod directory;
mod forms;
mod payments;
mod routing;
mod status;
mod support;
