//! Targets for the messages between replicas and between regions.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::LazyLock;

use arbitrary::{Arbitrary, Unstructured};
use bytes::Bytes;
use zledger_types::encoding::Format;
use zledger_types::{CertifiedHead, Signer};

use crate::cluster::Cluster;
use crate::edit::{Edits, select_item};
use crate::fixture::run_workload;

/// An edited copy of one message of the workload.
#[derive(Arbitrary, Debug)]
struct Injection {
    class: u8,
    member: u8,
    edits: Edits,
}

/// As many injections as the input has bytes for, because a run costs far more than an injection.
#[derive(Debug)]
pub struct Injections(Vec<Injection>);

impl<'a> Arbitrary<'a> for Injections {
    fn arbitrary(input: &mut Unstructured<'a>) -> arbitrary::Result<Self> {
        let injections = std::iter::from_fn(|| (!input.is_empty()).then(|| input.arbitrary()));
        injections.collect::<Result<_, _>>().map(Self)
    }
}

/// The ordinals of a run's messages, grouped by type and size so that rare ones are chosen as often
/// as heartbeats.
type MessageClasses = Vec<Vec<usize>>;

/// Covers gateway messages, and the global consensus, mirror and call messages inside them. No
/// message of another region may stop a replica.
pub fn inject_wan_messages(injections: Injections) {
    static CLASSES: LazyLock<MessageClasses> = LazyLock::new(|| classify_messages(3, 1));
    for member in run_with_injections((3, 1), &CLASSES, injections).members {
        assert!(member.failure.is_none(), "a replica stopped: {:?}", member.failure);
    }
}

/// Covers consensus, forwarding, signing point, mirror and call messages. A false message of its
/// own region may stop a replica, but only with an error.
pub fn inject_peer_messages(injections: Injections) {
    static CLASSES: LazyLock<MessageClasses> = LazyLock::new(|| classify_messages(2, 3));
    run_with_injections((2, 3), &CLASSES, injections);
}

pub fn reassemble_segments((order, edits): (Vec<u8>, Option<(u8, Edits)>)) {
    let messages = [&b"first"[..], b"", &[7; 40], b"last"];
    let frames =
        messages.map(|message| [&(message.len() as u32).to_be_bytes(), message].concat()).concat();
    let encode_segment =
        |(chunk, sequence): (&[u8], u64)| [&[0][..], &sequence.to_be_bytes(), chunk].concat();
    let mut segments: Vec<_> = frames.chunks(7).zip(0..).map(encode_segment).collect();
    if let Some((index, edits)) = &edits {
        let index = usize::from(*index) % segments.len();
        segments[index] = edits.apply(&segments[index]);
    }
    let shuffled = order.iter().map(|&index| select_item(&segments, index)).chain(&segments);
    let received = zledger_wan::reassemble_messages(shuffled.cloned().map(Bytes::from));
    assert!(edits.is_some() || received.unwrap() == messages);
}

fn classify_messages(region_count: u8, replica_count: u8) -> MessageClasses {
    let classes = Rc::new(RefCell::new(BTreeMap::<_, Vec<_>>::new()));
    let (shared, mut ordinals) = (classes.clone(), 0..);
    let record_message = move |_: &Signer, bytes: &[u8]| {
        let key = (bytes[..3].to_vec(), bytes.len().pow(3).ilog2());
        shared.borrow_mut().entry(key).or_default().extend(ordinals.next());
        Vec::new()
    };
    run_workload(&mut Cluster::new(region_count, replica_count, Box::new(record_message)));
    classes.take().into_values().collect()
}

fn run_with_injections(
    (region_count, replica_count): (u8, u8),
    classes: &MessageClasses,
    injections: Injections,
) -> Cluster {
    let mut schedule = BTreeMap::<_, Vec<_>>::new();
    for Injection { class, member, edits } in injections.0 {
        let ordinals: &Vec<_> = select_item(classes, class);
        schedule.entry(*select_item(ordinals, member)).or_default().push(edits);
    }
    let mut ordinals = 0..;
    let inject_messages = move |signer: &Signer, bytes: &[u8]| {
        let due = ordinals.next().and_then(|ordinal| schedule.remove(&ordinal)).unwrap_or_default();
        due.iter().map(|edits| sign_head(edits.apply(bytes), signer)).collect()
    };
    let mut cluster = Cluster::new(region_count, replica_count, Box::new(inject_messages));
    run_workload(&mut cluster);
    cluster
}

/// Signs the head of a head update again, as a dishonest region would. It follows the message's
/// tag, version, variant and epoch.
fn sign_head(mut message: Vec<u8>, signer: &Signer) -> Vec<u8> {
    if let Ok((((16, 1, 1, _), mut certified), rest)) =
        postcard::take_from_bytes::<((u8, u8, u8, u32), CertifiedHead)>(&message)
        && let [signature] = &mut certified.signatures[..]
    {
        *signature = signer.sign(certified.head.compute_hash());
        let (end, encoded) = (message.len() - rest.len(), [signature.r, signature.s].concat());
        message[end - encoded.len()..end].copy_from_slice(&encoded);
    }
    message
}

/// A hello has one length, and one encoding.
pub fn decode_hello(edits: Edits) {
    let original: Vec<u8> = (0..24).collect();
    let bytes = edits.apply(&original);
    let expected = (bytes.len() == original.len()).then(|| bytes.clone());
    assert_eq!(zledger_wan::reencode_hello(&bytes), expected);
}

/// The frames that are read must encode to a prefix of the stream.
pub fn read_peer_frames((lengths, edits): ([u8; 3], Edits)) {
    let encode_frame = |frame: &[u8]| [&(frame.len() as u32).to_le_bytes(), frame].concat();
    let original = lengths.map(|length| encode_frame(&vec![length; usize::from(length % 8)]));
    let bytes = edits.apply(&original.concat());
    let (mut stream, mut frame, mut consumed) = (&bytes[..], Vec::new(), Vec::new());
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
        while zledger_server::read_frame(&mut stream, &mut frame).await.is_ok() {
            consumed.extend(encode_frame(&frame));
        }
    });
    assert!(bytes.starts_with(&consumed));
}
