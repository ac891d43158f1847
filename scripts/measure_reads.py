"""Runs 1 to 3 measure, and runs 4 to 6 print their details."""
import json, os, re, subprocess, sys
n = int(sys.argv[1]); small = len(sys.argv) > 2
binary = sys.argv[2] if small else "target/release/zledger"
base = os.environ.get("READS_DIRECTORY", "/var/tmp") + f"/reads1-{(n - 1) % 3 + 1}"
if n >= 5:
    command = "timeout 100 target/release/examples/measure_overload --binary target/release/zledger --directory /var/tmp --seconds 5"
    subprocess.run(f"{command} --rates 15000,35000,60000; {command} --retries --rates 35000,70000", shell=True, env=dict(os.environ, SHEDDING=str(n - 5)))
    sys.exit()
if n <= 3:
    text = open("scenarios/old-queries.toml" if n == 2 else "scenarios/reference-queries.toml").read()
    if n != 2:
        text = text.replace("seconds = 30", "seconds = 15").replace("seconds = 60", "seconds = 25")
        text = text.replace('seconds = 15\nlabel = "outage"', 'seconds = 5\nlabel = "outage"')
    if n == 3:
        text = re.sub(r"((?:history_\w+|proof_reads)_per_second) = \d+", r"\1 = 20", text)
    if small:
        for old, new in [("replica_count = 7", "replica_count = 1"), ("18_000_000", "100_000"), ("6_550_000", "300_000"), ("200_000", "20_000"), ("= 3000", "= 300"), ("= 4000", "= 400"), ("= 6000", "= 600"), ("= 8000", "= 800")]:
            text = text.replace(old, new)
        text = re.sub(r"\nseconds = \d+", "\nseconds = 2", text)
    open(base + ".toml", "w").write(text)
    environment = dict(os.environ, MIRROR_FACTOR="3" if n == 3 else "1")
    subprocess.run([binary, "bench", base + ".toml", "--report", base + ".json"], env=environment, stdout=open(base + ".out", "w"), stderr=subprocess.STDOUT)
try:
    report = json.load(open(base + ".json"))
except OSError:
    sys.exit(open(base + ".out").read()[-1800:])
def show(value):
    return "-" if value is None else f"{value:.3g}" if isinstance(value, float) else str(value)
lines = []
if n <= 3:
    lines.append(f"valid {report['valid']} violations {len(report['violations'])} errors {str(report['errors'])[:150]} {str(report['request_errors'])[:200]} drain {show(report['drain_seconds'])} rss {report['peak_replica_rss_bytes'] >> 20}")
    lines.append(" ".join(f"{key[:9]}={show(value)}" for key, value in (report["deferred_work"] or {}).items()))
    keys = "local_p50_ms local_p99_ms local_p99_ratio worst_5s_p99_ratio send_delay_p99_ms history_request_count history_p99_ms history_send_delay_p99_ms history_error_count refusal_count proof_p50_ms proof_error_count".split()
    lines.append("p50 p99 ratio worst delay hcount hp99 hdelay herr refused proof50 prooferr | cores readMB/s follower pacer")
    for label, phase in report["phases"].items():
        for name, it in phase["regions"].items():
            leader = it["leader"]
            read = leader["disk_read_bytes_per_transfer"] * it["usage_transfer_count"] / leader["cpu_seconds"] * leader["cpu_cores"] / 1e6
            extra = [leader["cpu_cores"], read, (it["follower"] or {}).get("cpu_cores"), (it["pacer_rate"] or {}).get("mean", 0) // 1000]
            lines.append(" ".join([label, name, *(show(it[key]) for key in keys), "|", *map(show, extra)]))
else:
    for drain in report["drains"]:
        for kind in ("gross_cost", "deferred_cost"):
            threads = ((drain.get(kind) or {}).get("leader") or {}).get("threads", {})
            lines.append(kind + " ns/readB " + " ".join(f"{name} {it['cpu_ns']:.0f}/{it['read_bytes']:.0f}" for name, it in threads.items() if it["cpu_ns"] > 20))
    for name, points in list(report["timeline"].items())[:2]:
        lines.append(name + " p99 " + " ".join(show(point.get("local_p99_ms")) for point in points[-65:]))
    lines += [line[:70] for line in open(base + ".out").read().splitlines() if re.search(r"heal$|\[(drain|after|queries)|Stopping|Checking", line)]
print("\n".join(lines)[:1990])
