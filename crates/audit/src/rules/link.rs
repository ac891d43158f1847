//! Which holds a link's state lets a signing point add to the channel's tree.

use zledger_types::{LinkMode, LinkState};

/// Returns the number of holds that may be sent, or `None` if there is no limit.
pub fn compute_send_limit(state: &LinkState) -> Option<u64> {
    match state.target_count.checked_sub(1 << 63) {
        _ if state.target_count == u64::MAX => None,
        Some(window_end_count) => Some(window_end_count),
        None => (state.mode == LinkMode::Autonomous).then_some(state.target_count),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_flush_or_a_window_limits_the_holds() {
        for (mode, target_count, expected) in [
            (LinkMode::Connected, 0, None),
            (LinkMode::Reconciling, 7, None),
            (LinkMode::Reconciling, (1 << 63) + 7, Some(7)),
            (LinkMode::Autonomous, 7, Some(7)),
            (LinkMode::Autonomous, (1 << 63) + 7, Some(7)),
            (LinkMode::Autonomous, u64::MAX, None),
        ] {
            let state = LinkState { mode, target_count, ..LinkState::default() };
            assert_eq!(compute_send_limit(&state), expected, "{state:?}");
        }
    }
}
