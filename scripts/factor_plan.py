"""The factors and runs of measure_factors.py. The first level of a factor is the reference."""

from os import SCHED_IDLE as IDLE
from os import SCHED_OTHER as NORMAL

PLAN_NAME = "2"
TRANSFER_COUNT = 7_500_000
ALL, LOWER, UPPER = range(32), range(16), range(16, 32)


def create_layout(commit, http, load, bench, bulk, policy, leader=None) -> dict:
    normal = {"commit": commit, "leader": leader or commit, "http": http, "load": load, "bench": bench, "relay": bench}
    return {name: (cores, NORMAL) for name, cores in normal.items()} | {"bulk": (bulk, policy)}


LAYOUTS = {
    "main": create_layout(LOWER, ALL, ALL, ALL, UPPER, NORMAL),
    "split": create_layout(LOWER, LOWER, LOWER, UPPER, UPPER, NORMAL),
    "split20": create_layout(range(20), range(20), range(20), range(20, 32), range(20, 32), NORMAL),
    "idle20": create_layout(range(20), range(20), range(20), range(20, 32), range(8, 32), IDLE),
}
FIXED = {"rate": 1_650_000, "quota_us": 5000, "slot_bytes": 120 << 10, "copy_bytes": 24 << 10}
FACTORS = {
    "layout": {name: {"layout": name} for name in LAYOUTS},
    "write": {"twosyncs": {}, "copy": {"copy_bytes": 110 << 10},
              "buffered": {"copy_bytes": 110 << 10, "buffered_bytes": 110 << 10}},
    "skip": {"no": {}, "always": {"late_request_us": 0, "quota_us": 8000}},
    "extra": {"0": {}, "1": {"extra_follower_count": 1}},
    "byte": {"0": {}, "60": {"byte_percent": 60}},
    "spare": {"10": {}, "st18": {"staggered_fanout": 1, "fanout_delay_us": 18000}},
}
# The factors of the baseline and the outage, and those that the drain lacks.
OUTAGE_FACTORS = (["layout"], [])
CACHED = {"environment": {"ZLEDGER_KEEP_CACHE": "1"}}
LARGE = {"environment": {"ZLEDGER_KEEP_CACHE": "1", "ZLEDGER_SEGMENT_MIB": "256"}}
RUNS = [CACHED, LARGE, CACHED, LARGE]
