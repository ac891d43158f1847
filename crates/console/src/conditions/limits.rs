//! The conditions of the banks' limits, and of the memory that those protect.

use zledger_client::api::Status;

use super::{Check, Condition, Urgency};

pub(super) const CONDITIONS: &[Condition] = &[
    Condition {
        name: "ZledgerMemoryLow",
        urgency: Urgency::Page,
        threshold: 0.0,
        expression: "zledger_memory_low == 1",
        delay: "1m",
        summary: "Replica {{ $labels.replica }} of {{ $labels.region }} is low on memory, and \
            refuses the heaviest writers",
        check: Check::Replica(|status, _| {
            let mebibytes = status.memory.filter(|memory| memory.is_low)?.available_bytes >> 20;
            Some(format!("has {mebibytes} MiB of memory left, and refuses the heaviest writers."))
        }),
    },
    Condition {
        name: "ZledgerBankNearLimit",
        urgency: Urgency::Ticket,
        threshold: 0.0,
        expression: "max by (region, limit) (zledger_banks_near_limit) > 0",
        delay: "1m",
        summary: "In {{ $labels.region }}, {{ $value }} bank(s) have used at least 80% of \
            {{ $labels.limit }}",
        check: Check::Ledger(|overview, _| {
            overview.iter_member_statuses().flat_map(describe_near_limits).collect()
        }),
    },
];

/// Names the banks, unless the credential may not see all of them.
fn describe_near_limits(status: &Status) -> impl Iterator<Item = String> {
    let counts = status.limits.near_limit_counts.iter().filter(|&(_, &count)| count > 0);
    counts.map(|(limit, &count)| {
        let banks: Vec<_> = (status.limits.banks.iter())
            .filter(|(_, usage)| usage.get(limit).is_some_and(|usage| usage.is_near_limit()))
            .map(|(bank, _)| format!("bank {bank}"))
            .collect();
        let subject =
            if banks.len() as u64 == count { banks.join(", ") } else { format!("{count} bank(s)") };
        format!("In {}, at least 80% of {limit} is used by {subject}.", status.region)
    })
}
