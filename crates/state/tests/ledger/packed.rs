//! Packed holds have the results and the events of plain ones.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zledger_state::{CommandResult, Ledger};
use zledger_types::*;

use crate::region::*;

fn pack_holds(command: &Command, has_shared_leaf: bool) -> Command {
    let (source, holds) = command.get_holds().unwrap();
    let packed = PackedHolds::new(holds.clone());
    let packed = if has_shared_leaf { packed.with_shared_leaf() } else { packed };
    Command::DeliverPackedHolds(source, packed.into())
}

/// Returns a source with `count` holds. A fifth of them are for an account that does not exist.
fn create_source(count: u32, random: &mut StdRng) -> TestRegion {
    let mut source = TestRegion::new(A, &[1_000_000]);
    let draw_request = |_| {
        let payee = create_id(B, random.random_range(0..5));
        let transfer = create_transfer(create_id(A, 0), payee, random.random_range(1..100));
        Request::Transfer(Transfer { id: TransferId(random.random()), ..transfer })
    };
    source.execute(Block { requests: (0..count).map(draw_request).collect(), ..Block::default() });
    source
}

#[test]
fn packed_holds_have_the_plain_events_and_every_range_has_a_proof() {
    for seed in 0..20 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut source = create_source(random.random_range(1..900), random);
        let [mut plain, mut packed] = [(); 2].map(|()| TestRegion::new(B, &[0; 4]));
        let control =
            Control::RecordHeads { head: source.add_signing_point(), dependencies: vec![] };
        // The second copy of each delivery is ignored, and has no event.
        let deliveries = source.list_deliveries(B, Stream::Holds);
        let deliveries = deliveries.iter().flat_map(|delivery| [delivery; 2]);
        let create_block = |deliveries: Vec<Command>| Block {
            requests: vec![Request::OpenAccount(create_id(B, 9), get_euro()); 3],
            commands: [vec![Command::Control(control.clone())], deliveries].concat(),
            ..Block::default()
        };
        let plain_block = create_block(deliveries.clone().cloned().collect());
        let block =
            create_block(deliveries.map(|it| pack_holds(it, random.random_bool(0.7))).collect());
        let (expected, actual) =
            (plain.execute(plain_block.clone()), packed.execute(block.clone()));
        assert_eq!(actual.results, expected.results);
        assert_eq!(
            packed.add_signing_point().head.channels,
            plain.add_signing_point().head.channels
        );
        assert_eq!(packed.ledger.get_accounts_digest(), plain.ledger.get_accounts_digest());
        let event_count = expected.header.events.size as u32;
        assert_eq!(actual.header.events.size, expected.header.events.size);
        let starts = Vec::from_iter((0..20).map(|_| random.random_range(0..event_count)));
        let ranges = starts.iter().map(|&start| start..random.random_range(start..event_count) + 1);
        for indexes in ranges.chain(std::iter::once(0..event_count)) {
            let leaves = &actual.tree.get_leaves()[indexes.start as usize..indexes.end as usize];
            assert_eq!(actual.results.list_leaves(&block, indexes.clone()), leaves);
            let events = actual.results.list_proven_events(&block, indexes.clone());
            assert_eq!(compute_event_leaves(&events, indexes.start).unwrap(), leaves);
            for (index, mut event) in indexes.zip(events) {
                if let Event::Decision { batch_proof, .. } = &mut event {
                    *batch_proof = None;
                }
                assert_eq!(Some(event), expected.results.get_event(&plain_block, index as usize));
            }
        }
    }
}

#[test]
fn packed_holds_are_ignored_before_version_4() {
    let mut source = create_source(3, &mut StdRng::seed_from_u64(1));
    let regions = create_genesis().regions().to_vec();
    let genesis = Genesis::with_protocol_version(regions, ProtocolVersion::V3).unwrap();
    let ledger = Ledger::new(genesis.into(), B);
    let mut destination = TestRegion { ledger, ..TestRegion::new(B, &[]) };
    destination.record_head(&mut source);
    let plain = source.list_deliveries(B, Stream::Holds).remove(0);
    let results = destination.apply(pack_holds(&plain, true)).results;
    assert_eq!(results.commands, [CommandResult::Ignored]);
    assert!(matches!(destination.apply(plain).results.commands[..], [CommandResult::Decided(_)]));
}
