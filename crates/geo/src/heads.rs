//! The exchange of certified heads.
//!
//! A region sends each new head to each peer, with a consistency proof from the previous one and
//! with the heads of third regions that it depends on. The peer records a head together with those
//! dependencies, so its recorded heads always form a consistent cut.
//!
//! A relayed head comes without a proof, because only its origin has the hashes. It is accepted on
//! its certificate, and its origin is asked for the proof. If it is the highest head known, the proof
//! must arrive before a higher direct head is recorded.
//!
//! Every alarm rests on certified heads that cannot be on one chain. A deposed leader's heads are
//! on the chain, and its proofs name the height that they start from, so it cannot cause one.

mod certificates;
mod chain;
mod receiver;
mod rules;
mod sender;

pub(crate) use receiver::HeadReceiver;
pub(crate) use sender::HeadSender;
