//! Seeded crash, corruption and concurrency tests against simple models.

mod derived;
mod destroyed_sectors;
mod disk;
mod index;
<<<<<<< HEAD
mod index_upgrade;
||||||| 8c602e51
=======
mod index_summary;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
mod log;
mod repair;
mod snapshot;
mod support;
