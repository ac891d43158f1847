//! Which requests the drain pacer measures.

use crate::region::Region;

/// A pacer that has not learned the normal latency falls to its floor at any measured request.
#[test]
fn pacer_measures_new_transfers_and_not_resends() {
    let mut region = Region::create(1, 4);
    let get_rate = |region: &mut Region| {
        region.run_for(20);
        region.get_status(0).pacer_rate.unwrap()
    };
    region.run_for(5000);
    let idle_rate = get_rate(&mut region);
    region.check_resends(0);
    assert_eq!(get_rate(&mut region), idle_rate);
    region.send_transfers(1);
    assert!(get_rate(&mut region) < idle_rate / 10);
}
