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
    "mainidle": create_layout(LOWER, ALL, ALL, ALL, UPPER, IDLE),
    "freeidle": create_layout(ALL, ALL, ALL, ALL, ALL, IDLE),
    "split20": create_layout(range(20), range(20), range(20), range(20, 32), range(20, 32), NORMAL),
    "own": create_layout(range(7, 22), range(7, 22), range(3, 7), range(22, 32), range(12, 32), IDLE, range(3)),
}
FIXED = {"rate": 1_700_000}
FACTORS = {
    "layout": {name: {"layout": name} for name in LAYOUTS},
    "skip": {"no": {}, "1.8ms": {"late_request_us": 1800, "quota_us": 5000},
             "always": {"late_request_us": 0, "quota_us": 5000}},
    "overlap": {"no": {}, "yes": {"overlap": 1}},
    "spare": {"10": {}, "st9": {"staggered_fanout": 1, "fanout_delay_us": 9000},
              "st4": {"staggered_fanout": 1, "fanout_delay_us": 4500}},
    "late": {"2.5": {}, "1.5": {"late_percent": 150}, "6": {"late_percent": 600}},
    "extra": {"0": {}, "1": {"extra_follower_count": 1}},
    "ahead": {"256k": {}, "64k": {"read_ahead_bytes": 64 << 10}},
    "io": {"no": {}, "idle": {"idle_io": 1}},
    "byte": {"0": {}, "60": {"byte_percent": 60}},
    "filesync": {"on": {}, "off": {"file_sync_paused": 1}},
}
# The factors of the baseline and the outage, and those that the drain lacks.
OUTAGE_FACTORS = (["layout", "overlap", "extra", "io", "filesync"], [])
CACHED = {"environment": {"ZLEDGER_KEEP_CACHE": "1"}}
LARGE = {"environment": {"ZLEDGER_SEGMENT_MIB": "256"}}
RUNS = [{}, LARGE, LARGE, {}]
