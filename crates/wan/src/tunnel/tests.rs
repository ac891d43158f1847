use super::hop::HopQueues;
use super::*;

const PACKET: Content = Content::Packet(b"ciphertext");

/// Region 1 of four. It has a direct session with 0 and with 2.
struct Fixture {
    tunnel: Arc<Tunnel>,
    hops: [HopQueues; 2],
}

impl Fixture {
    fn new() -> Self {
        let (tunnel, _, _) = Tunnel::new((1, 5), [0, 2, 3].into_iter());
        let hops = [0, 2].map(|region| {
            let (sender, queues) = HopSender::new();
            tunnel.set_hop(region, sender);
            queues
        });
        Self { tunnel, hops }
    }

    /// Returns what is sent to regions 0 and 2 as a result.
    fn handle_frame(&mut self, neighbor: u8, frame: Frame<'_>) -> [Option<Bytes>; 2] {
        self.tunnel.handle_frame(neighbor, FrameClass::Control, &frame.encode());
        self.hops.each_mut().map(|hop| hop.control.try_recv().ok().map(|frame| frame.bytes))
    }
}

#[test]
fn frame_is_forwarded_only_from_its_origin_to_a_third_region_with_a_session() {
    let mut fixture = Fixture::new();
    let frame = Frame { origin: 0, destination: 2, content: PACKET };
    assert_eq!(fixture.handle_frame(0, frame), [None, Some(frame.encode())]);
    for (neighbor, origin, destination) in [(0, 3, 2), (3, 0, 2), (0, 0, 0), (0, 0, 3), (0, 0, 9)] {
        let frame = Frame { origin, destination, content: PACKET };
        assert_eq!(fixture.handle_frame(neighbor, frame), [None, None], "{frame:?}");
    }
    assert_eq!(fixture.tunnel.get_relayed_bytes(2), frame.encode().len() as u64);
}

#[test]
fn probe_is_answered_only_where_a_detour_is_allowed() {
    let mut fixture = Fixture::new();
    let request =
        Frame { origin: 3, destination: 1, content: Content::ProbeRequest { timestamp_us: 7 } };
    assert_eq!(fixture.handle_frame(2, request), [None, None]);
    fixture.tunnel.set_policy(3, DetourPolicy::Accept);
    let content = Content::ProbeReply { timestamp_us: 7, replica: 5 };
    let reply = Frame { origin: 1, destination: 3, content };
    assert_eq!(fixture.handle_frame(2, request), [None, Some(reply.encode())]);
}

#[test]
fn frames_that_wait_for_a_session_are_bounded() {
    let fixture = Fixture::new();
    let bytes = Frame { origin: 0, destination: 2, content: PACKET }.encode();
    (0..100_000).for_each(|_| fixture.tunnel.handle_frame(0, FrameClass::Bulk, &bytes));
    assert_eq!(fixture.hops[1].bulk.len(), hop::MAX_BULK_FRAMES);
}
