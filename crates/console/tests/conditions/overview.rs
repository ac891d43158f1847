//! The summaries of regions and links when replies are missing or do not match the cluster file.

use serde_json::{Value, json};
use zledger_client::api::LinkMode;
use zledger_console::{Overview, Quorum};

use crate::ledger::{Edit, build_replies, observe_ledger, observe_polls};

/// Polls, in place of the URLs of sg, one that leads to each of `indexes`.
fn observe_urls(indexes: &[usize], edits: &[Edit]) -> Overview {
    let mut replies = build_replies(edits, 0);
    let replicas = indexes.iter().map(|&index| replies["sg"][index].clone()).collect();
    replies.insert("sg".into(), replicas);
    observe_polls([replies])
}

fn list_blocked_reasons(overview: &Overview) -> Vec<Option<&str>> {
    overview.links.iter().map(|link| link.blocked_reason.as_deref()).collect()
}

#[test]
fn a_removed_replica_is_not_a_failure() {
    let overview = observe_ledger(&[("/sg/*/members", json!([0, 1])), ("/sg/2", Value::Null)]);
    assert_eq!(
        (overview.summaries["sg"].down_count, overview.summaries["sg"].replica_count),
        (0, 2)
    );
}

#[test]
fn a_load_balancer_gives_no_claim_about_the_other_replicas() {
    for (index, unlisted) in [(0, "[1, 2]"), (2, "[0, 1]")] {
        let overview = observe_urls(&[index], &[]);
        let summary = &overview.summaries["sg"];
        assert_eq!((summary.quorum, summary.quorum_margin), (Quorum::Present, None));
        assert_eq!(overview.notices, []);
        assert!(matches!(&overview.unchecked[..], [only] if only.contains(unlisted)));
    }
    let overview = observe_urls(&[2], &[("/sg/2/ready", json!(false))]);
    assert_eq!(overview.summaries["sg"].quorum, Quorum::Unknown);
    assert!(matches!(&overview.notices[..], [only] if only.alert == "ZledgerReplicaDown"));
}

#[test]
fn a_replica_counts_once_and_in_any_position() {
    let summary = &observe_urls(&[1, 1, 1], &[]).summaries["sg"];
    assert_eq!((summary.ready_count, &summary.unlisted_members[..]), (1, &[0, 2][..]));
    let overview = observe_urls(&[2, 0, 1], &[("/sg/0", Value::Null)]);
    let summary = &overview.summaries["sg"];
    assert_eq!((summary.ready_count, summary.down_count, summary.quorum_margin), (2, 1, Some(0)));
    assert_eq!(overview.unchecked, [""; 0]);
}

#[test]
fn a_region_that_the_cluster_file_lacks_is_unchecked() {
    let mut replies = build_replies(&[], 0);
    replies.remove("va");
    let overview = observe_polls([replies]);
    assert_eq!(overview.unchecked, ["The cluster file has no URL of region va."]);
    assert!(matches!(&overview.unknown_links[..], [only] if only.source == "va"));
}

#[test]
fn a_link_shows_why_no_transfer_passes() {
    assert_eq!(list_blocked_reasons(&observe_ledger(&[])), [None; 2]);
    let alarms = json!([{"region": "va", "kind": "rollback", "is_evidence_withheld": true}]);
    let no_leader = [("/sg/*/leader", Value::Null), ("/sg/*/ready", json!(false))];
    for (edits, expected) in [
        (&[("/sg/*/alarms", alarms)][..], "va is stopped by a rollback alarm"),
        (&no_leader, "sg has no quorum"),
    ] {
        let overview = observe_ledger(edits);
        assert_eq!(list_blocked_reasons(&overview), [Some(expected); 2]);
        assert_eq!(overview.links[0].link.mode, LinkMode::Autonomous);
    }
    let pause = json!({"transfers_per_second": 0, "expires_at": "1970-01-02T00:00:00Z"});
    let overview = observe_ledger(&[("/sg/*/links/va/drain_limit", pause)]);
    let reasons = list_blocked_reasons(&overview);
    assert!(
        matches!(reasons[..], [None, Some(reason)] if reason.contains("paused")),
        "{reasons:?}"
    );
}

#[test]
fn a_region_that_only_the_observer_cannot_reach_blocks_no_link() {
    let edits = [("/sg/*", Value::Null), ("/va/0/links/sg/is_receiving", json!(false))];
    assert_eq!(list_blocked_reasons(&observe_ledger(&edits[..1])), [None; 2]);
    let expected = Some("no replica of sg answers");
    assert_eq!(list_blocked_reasons(&observe_ledger(&edits)), [expected; 2]);
}

#[test]
fn a_dead_region_keeps_its_last_known_values() {
    let holds = [("/sg/*/links/va/buffered_count", json!(7))];
    let dead = [("/sg/*", Value::Null)];
    let mut wiped = build_replies(&[("/sg/0", Value::Null), ("/sg/1", Value::Null)], 1);
    let status = wiped.get_mut("sg").unwrap()[2].1.as_mut().unwrap();
    (status.height, status.leader, status.ready) = (0, None, false);
    for replies in [build_replies(&dead, 1), wiped] {
        let overview = observe_polls([build_replies(&holds, 0), replies]);
        let (link, summary) = (&overview.links[0], &overview.summaries["sg"]);
        assert_eq!(
            (link.link.buffered_count, link.is_stale, link.observed_at.unwrap().as_second()),
            (7, true, 0)
        );
        assert_eq!((summary.height, summary.is_stale, summary.leader), (Some(9), true, None));
    }
    let overview = observe_polls([build_replies(&dead, 0)]);
    assert!(matches!(&overview.unknown_links[..], [only] if only.source == "sg"));
}

#[test]
fn links_of_a_replica_that_does_not_commit_have_the_age_of_its_head() {
    for head_age_ms in [Some(30_000), None] {
        let overview = observe_ledger(&[
            ("/sg/2/ready", json!(false)),
            ("/sg/2/leader", Value::Null),
            ("/sg/2/head_age_ms", json!(head_age_ms)),
            ("/sg/0", Value::Null),
            ("/sg/1", Value::Null),
        ]);
        let expected = head_age_ms.map(|it| overview.time - std::time::Duration::from_millis(it));
        let [stale, current] = &overview.links[..] else { panic!("{:?}", overview.links) };
        assert!(stale.is_stale && !current.is_stale);
        let backlogs = ["sg", "va"].map(|region| overview.sum_current_backlog(region));
        assert_eq!(backlogs, [None, Some(0)], "the chart would show a stale backlog as current");
        assert_eq!(json!(stale.observed_at), json!(expected));
    }
}
