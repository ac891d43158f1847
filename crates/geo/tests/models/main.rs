//! Exhaustive models of the cross-region protocols. Each has variants that omit one rule, and the
//! checker must find a counterexample for every one.

mod cancellation;
mod channel;
mod closure;
mod global;
mod majority_approval;
mod readmission;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// Explores every state, and requires each `always` and `sometimes` property to hold.
fn assert_properties<M>(model: M)
where
    M: Model<
            State: Debug + Hash + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Send + Sync + 'static,
{
    let checker = model.checker().threads(2).spawn_bfs().join();
    println!("{} states, depth {}", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
}

/// Requires a counterexample to `property`, and prints it.
fn assert_counterexample<M>(model: M, property: &'static str)
where
    M: Model<
            State: Debug + Hash + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Send + Sync + 'static,
{
    let builder = model.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
    let actions =
        builder.threads(2).spawn_bfs().join().assert_any_discovery(property).into_actions();
    println!("{} steps: {actions:?}", actions.len());
}
