#!/usr/bin/env python3
"""Print the waits and resources of a run from the outputs of host.py, and exit with 1 if a promise was broken."""
import json
import lzma
import math
import sys
from collections import Counter, defaultdict

from nodes import INTERVAL

MAX_BUSY_SHARE = 0.85


def get_percentile(values, fraction):
    return sorted(values)[min(len(values) - 1, int(len(values) * fraction))] if values else math.nan


class HostRecords(defaultdict):
    def __init__(self, path):
        super().__init__(list)
        for record in (json.loads(line) for line in lzma.open(path, "rt") if line.endswith("}\n")):
            self[record["kind"]].append(record)
        self.index, self.role, self.ports, self.start_at, self.end_at = (self["host"][0][key] for key in ("host", "role", "ports", "start_at", "end_at"))
        self.offset = get_percentile([record["offset"] for record in self["clock"]], 0.5)
        self.verdicts = {(record["port"], record["round"]): record for record in self["verdict"]}

    def is_disturbed(self, port, start, end, ignored=()):
        """Report whether a fault hit a node, or any node if port is None, between start and end or in the interval before."""
        return any(fault["action"] not in ignored and port in fault["ports"] + [None] and fault["time"] < end
                   and start < fault["time"] + (fault["duration"] or math.inf) + INTERVAL for fault in self["fault"])


def list_releases(hosts):
    """Return each round's release time on host 0's clock. The publisher that acknowledged the nearest later round released it."""
    offsets = {record["round"]: host.offset for record, host in sorted(
        ((record, host) for host in hosts for record in host["acknowledgement"]), key=lambda pair: -pair[0]["time"])}
    times = {record["round"]: record["released_at"] for host in hosts for record in host.verdicts.values() if "released_at" in record}
    return {number: at - offsets.get(min((other for other in offsets if other >= number), default=max(offsets, default=0)), 0)
            for number, at in sorted(times.items()) if at < hosts[0].end_at - 3}


def print_rounds(hosts, releases):
    acknowledged = dict(sorted(((record["last_round"], record["time"] - host.offset) for host in hosts for record in host["acknowledgement"]), reverse=True))
    members, healthy = [host for host in hosts if host.role == "member"], []
    first_fault_at = min((fault["time"] for fault in list_records(hosts, "fault")), default=math.inf)
    print("Waits in seconds of the members that no fault hit. p99* leaves out hosts that were over 85% busy. Stages are p50/p99.\n"
          "round  time members   p50   p90   p99   max  p99*    header   custody   samples seal wait repaired   ack  host CPU p50/p95")
    for number, at in releases.items():
        nodes = [(host, port) for host in members for port in host.ports if not host.is_disturbed(port, at, at + INTERVAL - 2)]
        verdicts = [(host.verdicts.get((port, number), {}), at + host.offset) for host, port in nodes]
        waits, *stages = ([verdict.get(key, math.inf) - origin for verdict, origin in verdicts] for key in ("accepted_at", "header_at", "last_custody_chunk_at", "last_sample_chunk_at"))
        stages.append([verdict["accepted_at"] - verdict["sampled_at"] for verdict, _ in verdicts if "accepted_at" in verdict and "sampled_at" in verdict])
        loads = {host.index: record["busy"] for host in members for record in host["cpu"] if 1 < record["time"] - at < 3}
        busy = list(loads.values())
        unsaturated = [wait for wait, (host, _) in zip(waits, nodes) if loads.get(host.index, 0) <= MAX_BUSY_SHARE]
        faults = Counter(f"{fault['action']} {host.role}" for host in hosts for fault in host["fault"] for _ in fault["ports"] if -INTERVAL + 1 < fault["time"] - at <= 1)
        print(f"{number:5} {at - hosts[0].start_at:5.0f} {len(waits):7}", *(f"{get_percentile(waits, fraction):5.2f}" for fraction in (0.5, 0.9, 0.99, 1)), f"{get_percentile(unsaturated, 0.99):5.2f}",
              *(f"{get_percentile(stage, 0.5):4.2f}/{get_percentile(stage, 0.99):4.2f}" for stage in stages),
              f"{sum(verdict.get('repaired_count', 0) for verdict, _ in verdicts) / max(1, len(verdicts)):8.1f} {acknowledged.get(number, math.nan) - at:5.2f}",
              f" {get_percentile(busy, 0.5):.0%}/{get_percentile(busy, 0.95):.0%}", *(f"{name} x{count}" for name, count in faults.items()))
        if number in acknowledged and hosts[0].start_at + 60 <= at < first_fault_at - 1:
            healthy += waits
    print(f"Healthy rounds with data, from one minute on: {len(healthy)} waits, p50 {get_percentile(healthy, 0.5):.3f}, p99 {get_percentile(healthy, 0.99):.3f}")


def print_resources(hosts):
    rows, totals = defaultdict(list), defaultdict(Counter)
    for host in hosts:
        initial = dict(time=host.start_at, nodes=[dict(cpu=0)] * len(host.ports), received={}, links=[[0] * 3] * 2)
        for before, after in zip([initial] + host["sample"], host["sample"]):
            slot = int((after["time"] - host.start_at) // (2 * INTERVAL))
            rows[slot] += after["nodes"]
            used = [new["cpu"] - old["cpu"] for old, new in zip(before["nodes"], after["nodes"])]
            if len(before["nodes"]) == len(after["nodes"]) and min(used, default=-1) >= 0:
                up, down = ([new - old for old, new in zip(*pair)] for pair in zip(before["links"], after["links"]))
                totals[slot].update(rounds=len(used) * (after["time"] - before["time"]) / INTERVAL, cpu=sum(used), bytes=down[0], packets=down[1], drops=up[2] + down[2])
                totals[slot].update({name: value - before["received"].get(name, 0) for name, value in after["received"].items()})
    print(f"\n{hosts[0].role}\n time peers p50/max MB p50/max records rates within 30% | per node and interval: core-s, kB, packets, drops, kB by type | problems")
    for slot, nodes in sorted(item for item in rows.items() if item[1]):
        peers, megabytes, records = ([node[key] for node in nodes] for key in ("peers", "megabytes", "records"))
        means = Counter({name: value / totals[slot]["rounds"] for name, value in totals[slot].items()})
        problems = Counter(code for node in nodes for code in node["problems"])
        print(f"{slot * 2 * INTERVAL:5} {get_percentile(peers, 0.5):5}/{max(peers):<5} {get_percentile(megabytes, 0.5):4}/{max(megabytes):<4} {get_percentile(records, 0.5):5}",
              f"{sum(all(0.7 <= rate <= 1.3 for rate in node['rates']) for node in nodes) / len(nodes):4.0%} |",
              f"{means['cpu']:.3f} {means.pop('bytes', 0) / 1e3:5.0f} {means.pop('packets', 0):5.0f} {means.pop('drops', 0):4.0f}",
              *(f"{name}={value / 1e3:.0f}" for name, value in means.most_common(6) if value > 2000), "|",
              *(f"{code}={count / len(nodes):.0%}" for code, count in problems.most_common(3)))


def list_records(hosts, kind):
    return [record for host in hosts for record in host[kind]]


def check_nodes(hosts, releases):
    digests, running = defaultdict(set), ("custody_change", "slow_link")
    yield from (f"host {index} has no output" for index in set(range(hosts[0]["host"][0]["host_count"])) - {host.index for host in hosts})
    for host in hosts:
        yield from (f"crash: host {host.index}: {record}" for record in host["crash"])
        for port in host.ports:
            for number, at in releases.items():
                # A node that is down for good owes only the rounds that it had time to report.
                is_excused = any(fault["action"] == "kill" and not fault["duration"] and port in fault["ports"] and fault["time"] < at + INTERVAL for fault in host["fault"])
                if not is_excused and host.verdicts.get((port, number), {}).get("status") != "accepted":
                    yield f"promise 1: host {host.index} port {port} did not accept round {number}"
            counts = [node["column_count"] for sample in host["sample"] for node in sample["nodes"] if node["port"] == port]
            if counts != sorted(counts):
                yield f"promise 3: the advertisement of host {host.index} port {port} shrank: {counts}"
        for read in host["read"]:
            if "digest" in read:
                digests[read["round"], read["column"]].add(read["digest"])
            elif read["error"] != "backfilling" and not host.is_disturbed(read["port"], read["started_at"], read["time"] + 0.01, running + ("partition",)):
                yield f"promise 3: host {host.index}: {read}"
    yield from (f"promise 2: copies of round and column {key} differ" for key, values in digests.items() if len(values) > 1)


def check_references(hosts):
    acknowledgements, references_by_key = list_records(hosts, "acknowledgement"), defaultdict(set)
    digests = {record["reference"]: record["digest"] for record in acknowledgements}
    for record in acknowledgements:
        references_by_key[record["index"]].add(record["reference"])
    if not acknowledgements:
        yield "promise 6: nothing was acknowledged"
    abandoned = {record["index"] for record in list_records(hosts, "abandoned")} - set(references_by_key)
    yield from (f"no publisher acknowledged key {key}" for key in sorted(abandoned))
    yield from (f"promise 6: key {key} has several references" for key, references in references_by_key.items() if len(references) > 1)
    for host in hosts:
        for fetch in host["fetch"]:
            is_excused = not fetch["is_final"] and host.is_disturbed(None, fetch["started_at"], fetch["time"], ("kill", "pause", "custody_change"))
            if not is_excused if fetch["error"] else fetch["digest"] != digests.get(fetch["reference"], fetch["digest"]):
                yield f"promise 5: host {host.index}: {fetch}"
    for final in list_records(hosts, "list"):
        fetched = {fetch["reference"] for fetch in list_records(hosts, "fetch") if fetch["is_final"]}
        yield from (f"the audit did not fetch {reference}" for reference in set(digests) - fetched)
        order = final["references"]
        data_digests = {reference[-72:-8] for reference in order}
        if final["error"] or set(digests) - set(order) or len(data_digests) != len(order):
            yield f"promise 6: the final list lacks {len(set(digests) - set(order))} entries and repeats {len(order) - len(data_digests)}: {final['error']}"
        for host in hosts:
            followed = [record["reference"] for record in host["followed"] if record["time"] > host["host"][-1]["time"]]
            if followed != order[:len(followed)]:
                yield f"promise 6: the follower on host {host.index} saw another order"


def main():
    hosts = sorted(map(HostRecords, sys.argv[1:]), key=lambda host: host.index) or sys.exit(__doc__)
    releases = list_releases(hosts)
    print_rounds(hosts, releases)
    for role in ("member", "full", "publisher"):
        print_resources([host for host in hosts if host.role == role])
    violations, fetches = [*check_nodes(hosts, releases), *check_references(hosts)], list_records(hosts, "fetch")
    print(f"\n{len(hosts)} hosts; column reads: {dict(Counter(read.get('error', 'served') for read in list_records(hosts, 'read')))}")
    print(f"{len({record['reference'] for record in list_records(hosts, 'acknowledgement')})} acknowledged references;",
          f"{len({fetch['reference'] for fetch in fetches if fetch['is_final'] and not fetch['error']})} fetched in the audit;",
          f"final lists of {[len(final['references']) for final in list_records(hosts, 'list')]};",
          f"{sum(bool(host['followed']) for host in hosts)} followers; {len(fetches)} fetches")
    print(f"{len(violations)} violations", *violations, sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
