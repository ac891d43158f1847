//! What a release has encoded keeps its variant indexes, versions and layouts.

use zledger_types::encoding::{Format, FormatSamples};
use zledger_types::service::StatementCursor;
use zledger_types::*;

#[test]
fn released_variants_are_unchanged() {
    FormatSamples::default()
        .add_shared::<Alarm>()
        .add_shared::<Block>()
        .add_shared::<BlockHeader>()
        .add_shared::<CertifiedHead>()
        .add_shared::<Checkpoint>()
        .add_shared::<CheckpointProposal>()
        .add_shared::<DecisionBatch>()
        .add_shared::<DiskAttestation>()
        .add_shared::<EndorsedMemberSet>()
        .add_shared::<Enrollment>()
        .add_shared::<Event>()
        .add_shared::<HoldBatch>()
        .add_shared::<OutcomeBatch>()
        .add_shared::<Receipt>()
        .add_shared::<ReplicaProof>()
        .add_shared::<SignedTreeHead>()
        .add_shared::<StatementCursor>()
        .add_shared::<TransferProof>()
        .assert_compatible("types.txt");
}

/// `u64::MAX` as a variable-length integer.
const MARKER: &[u8] = &[255, 255, 255, 255, 255, 255, 255, 255, 255, 1];

#[test]
fn parcel_with_time_changes_has_the_layout_of_version_3() {
    // First sequence 5, time 6, no transfers, and one change: index 7, offset 4 in zigzag form.
    let bytes = [&[8, 3], MARKER, &[5, 6, 0, 1, 7, 8]].concat();
    let channel_batch = HoldBatch::decode_canonical(&bytes).unwrap();
    assert_eq!(
        (channel_batch.first_sequence, channel_batch.time_ms, channel_batch.get_time_ms(7)),
        (5, 6, 10)
    );
}

#[test]
fn administration_has_the_layout_of_versions_2_and_3() {
    for version in [2, 3] {
        let expected = Administration {
            changed_height: 5,
            protocol_version: ProtocolVersion(version),
            time_epoch: 6,
            listing_height: Some(7),
            has_resumed_local_writes: true,
            ..Administration::default()
        };
        let bytes = [MARKER, &[5, 0, 0, 0, 0, 0, version, 6, 1, 7, 0, 1]].concat();
        let mut encoded = Vec::new();
        postcard::to_extend(&expected, &mut encoded).unwrap();
        assert_eq!(encoded, bytes);
        assert_eq!(postcard::from_bytes_exact::<Administration>(&bytes).unwrap(), expected);
    }
}
