//! Messages in, transfers and reports out.

<<<<<<< HEAD
mod chain;
||||||| 8c602e51
=======
mod cancellation;
>>>>>>> 9560d6db3522bf8b841ca3c8262aa3bd14969947
mod directory;
mod forms;
mod identity;
mod payments;
mod preconditions;
mod queries;
mod resends;
mod routing;
mod statement;
mod status;
mod support;
mod terms;
mod versions;
