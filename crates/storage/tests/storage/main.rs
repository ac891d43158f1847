//! Seeded crash, corruption and concurrency tests against simple models.

mod derived;
mod disk;
mod index;
mod index_summary;
mod log;
mod repair;
mod snapshot;
mod support;
