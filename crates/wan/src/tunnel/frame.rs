//! The encoding of frames, and their split into datagrams.

use bytes::{BufMut, Bytes};

use crate::datagram_kind::{FIRST_HALF, FRAME, SECOND_HALF};

/// The size of a detour's packets. It is QUIC's minimum, so a frame fits one datagram of a direct
/// session once that has found an MTU of 1,250 bytes.
pub(crate) const MAX_PACKET_BYTES: u16 = 1200;
const HEADER_BYTES: usize = 4;

const PACKET: u8 = 0;
const PROBE_REQUEST: u8 = 1;
const PROBE_REPLY: u8 = 2;

/// Encoded as the datagram kind, the two regions, the kind of content, and the content.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) struct Frame<'a> {
    pub origin: u8,
    pub destination: u8,
    pub content: Content<'a>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Content<'a> {
    /// A UDP payload of the detour's QUIC connections.
    Packet(&'a [u8]),
    /// Has the requester's clock, which the reply echoes.
    ProbeRequest {
        timestamp_us: u64,
    },
    ProbeReply {
        timestamp_us: u64,
        replica: u8,
    },
}

impl<'a> Frame<'a> {
    pub fn encode(&self) -> Bytes {
        let encode = |kind, parts: [&[u8]; 2]| {
            [&[FRAME, self.origin, self.destination, kind], parts[0], parts[1]].concat().into()
        };
        match self.content {
            Content::Packet(packet) => encode(PACKET, [packet, &[]]),
            Content::ProbeRequest { timestamp_us } => {
                encode(PROBE_REQUEST, [&timestamp_us.to_be_bytes(), &[]])
            }
            Content::ProbeReply { timestamp_us, replica } => {
                encode(PROBE_REPLY, [&timestamp_us.to_be_bytes(), &[replica]])
            }
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&[FRAME, origin, destination, kind], body) =
            bytes.split_first_chunk::<HEADER_BYTES>()?
        else {
            return None;
        };
        let content = match (kind, body.split_first_chunk()) {
            (PACKET, _) if (1..=MAX_PACKET_BYTES.into()).contains(&body.len()) => {
                Content::Packet(body)
            }
            (PROBE_REQUEST, Some((&timestamp, []))) => {
                Content::ProbeRequest { timestamp_us: u64::from_be_bytes(timestamp) }
            }
            (PROBE_REPLY, Some((&timestamp, &[replica]))) => {
                Content::ProbeReply { timestamp_us: u64::from_be_bytes(timestamp), replica }
            }
            _ => return None,
        };
        Some(Self { origin, destination, content })
    }
}

/// Returns two datagrams for an encoded frame that exceeds a session's MTU. Each is its kind,
/// `number`, and half of the frame.
pub(super) fn split_frame(frame: &[u8], number: u8) -> [Bytes; 2] {
    let (first, second) = frame.split_at(frame.len() / 2);
    [(FIRST_HALF, first), (SECOND_HALF, second)].map(|(kind, half)| {
        let mut datagram = vec![kind, number];
        datagram.put(half);
        datagram.into()
    })
}

/// Joins the halves that arrive on one connection. They are sent in succession, so one that is
/// overtaken counts as lost. A wrong join fails the detour's packet authentication.
#[derive(Default)]
pub(crate) struct Reassembler {
    first_half: Option<Bytes>,
}

impl Reassembler {
    /// Returns the encoded frame that `datagram` is or completes.
    pub fn insert_datagram(&mut self, datagram: Bytes) -> Option<Bytes> {
        match *datagram {
            [FIRST_HALF, _, ..] => self.first_half = Some(datagram),
            [SECOND_HALF, number, ..] => {
                let first = self.first_half.take().filter(|first| first[1] == number)?;
                return Some([&first[2..], &datagram[2..]].concat().into());
            }
            _ => return Some(datagram),
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_encoding_is_stable() {
        let cases: [(_, &[u8]); 3] = [
            (Content::Packet(b"x"), b"\x03\x01\x02\x00x"),
            (Content::ProbeRequest { timestamp_us: 258 }, b"\x03\x01\x02\x01\0\0\0\0\0\0\x01\x02"),
            (
                Content::ProbeReply { timestamp_us: 1, replica: 6 },
                b"\x03\x01\x02\x02\0\0\0\0\0\0\0\x01\x06",
            ),
        ];
        for (content, expected) in cases {
            let frame = Frame { origin: 1, destination: 2, content };
            assert_eq!(frame.encode(), expected);
            assert_eq!(Frame::decode(expected), Some(frame));
            (0..expected.len())
                .for_each(|length| assert_eq!(Frame::decode(&expected[..length]), None));
        }
    }

    #[test]
    fn oversized_packet_is_refused() {
        let frame = Frame { origin: 1, destination: 2, content: Content::Packet(&[0; 1201]) };
        assert_eq!(Frame::decode(&frame.encode()), None);
    }

    #[test]
    fn only_matching_halves_are_joined() {
        let ([first, second], [_, other_second]) =
            (split_frame(b"abcde", 1), split_frame(b"vwxyz", 2));
        let mut reassembler = Reassembler::default();
        let frames = [&second, &first, &other_second, &first, &second, &second]
            .map(|datagram| reassembler.insert_datagram(datagram.clone()));
        assert_eq!(frames, [None, None, None, None, Some("abcde".into()), None]);
    }
}
