//! Seeded crash, corruption and concurrency tests against simple models.

mod batch_sizes;
mod derived;
mod destroyed_sectors;
mod disk;
mod index;
mod index_summary;
mod index_upgrade;
mod log;
mod log_reserve;
mod repair;
mod snapshot;
mod support;
