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
//! A session is *verified* once the peer has shown a head in it that extends all known ones. Until
//! then it carries only statuses, heads and alarms, so a region that was rolled back is stopped
//! before it can vote, lead or receive a channel batch.
//!
//! Every alarm rests on certified heads that cannot be on one chain. A deposed leader's heads are
//! on the chain, and a corrupted proof shows nothing, so neither can cause one.

mod acceptance;
mod alarms;
mod certificates;
mod chain;
mod receiver;
mod sender;
mod window;

pub(crate) use acceptance::HeadAcceptance;
pub(crate) use receiver::HeadReceiver;
pub(crate) use sender::{HeadSender, LinkLoad};
