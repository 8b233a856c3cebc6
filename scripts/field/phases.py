#!/usr/bin/env python3
"""Print where the time of some rounds went, as Markdown tables. Usage: phases.py ROUND,ROUND... OUTPUT_OF_HOST..."""
import statistics
import sys
from collections import Counter

from nodes import INTERVAL
from report import HostRecords, get_percentile, list_releases

PHASES = {"Header": "header_at", "First chunk": "first_chunk_at", "Last custody chunk": "last_custody_chunk_at",
          "Last sample": "last_sample_chunk_at", "Verified": "sampled_at", "Accepted": "accepted_at"}
FRACTIONS = (0.5, 0.9, 0.99, 1)
# A member's machine counts as the cause if the excess of its own CPU time and its wait for a core is this share of its delay.
CAUSE_SHARE = 0.5


def list_waits(hosts, releases, role):
    """Return the verdicts of the nodes that no fault hit, with times in seconds after the release."""
    waits = []
    for host in (host for host in hosts if host.role == role):
        for number, at in releases.items():
            load = next((record for record in host["cpu"] if 1 < record["time"] - at < 3), {})
            for port in (port for port in host.ports if not host.is_disturbed(port, at, at + INTERVAL - 2)):
                verdict = host.verdicts.get((port, number), {})
                times = {key: verdict[key] - at - host.offset for key in PHASES.values() if key in verdict}
                waits.append({**verdict, **times, "host": host.index, "round": number, "disk": load.get("disk", 0), "busy": load.get("busy", 0)})
    return waits


def print_phases(waits_by_role):
    print("| Seconds after the release | Half | 90% | 99% | Last | Tail |\n|---|---|---|---|---|---|")
    for role, waits in waits_by_role.items():
        for name, key in PHASES.items():
            if times := [wait[key] for wait in waits if key in wait]:
                values = [get_percentile(times, fraction) for fraction in FRACTIONS]
                print(f"| {role}: {name} |", *(f"{value:.3f} |" for value in values), f"{values[-1] - values[1]:.3f} |")


def split_wait(wait):
    """Divide a wait into consecutive parts, and add the resources that were in use beside them."""
    last_chunk_at = max(wait["last_custody_chunk_at"], wait.get("last_sample_chunk_at", 0))
    return {
        "Wait": wait["accepted_at"],
        "Waiting for the header": wait["header_at"],
        "Waiting for the first chunk": wait["first_chunk_at"] - wait["header_at"],
        "Downlink busy": wait["downlink"],
        "Downlink idle, waiting for chunks": last_chunk_at - wait["first_chunk_at"] - wait["downlink"],
        "Verifying the last chunks": wait["sampled_at"] - last_chunk_at,
        "Waiting for the seal": wait["accepted_at"] - wait["sampled_at"],
        "Beside these: computing": wait["running"],
        "Beside these: waiting for a core": wait["queued"],
        "Beside these: sending": wait["uplink"],
        "Beside these: on disk": wait["disk"],
        "Repaired chunks, count": wait["repaired_count"],
        "Host's busy share": wait["busy"],
    }


def get_means(waits):
    parts = [split_wait(wait) for wait in waits]
    return {name: statistics.fmean(part[name] for part in parts) for name in parts[0]}


def find_cause(wait, typical):
    excess = {name: value - typical[name] for name, value in split_wait(wait).items()}
    if excess["Beside these: computing"] + excess["Beside these: waiting for a core"] > CAUSE_SHARE * excess["Wait"]:
        return "A slower or busier machine"
    return max({
        "More bytes to receive": excess["Downlink busy"],
        "Waiting for others' chunks": sum(excess[name] for name in ("Waiting for the header", "Waiting for the first chunk", "Downlink idle, waiting for chunks")),
        "Waiting for the seal": excess["Waiting for the seal"],
        "A slower or busier machine": excess["Verifying the last chunks"],
    }.items(), key=lambda item: item[1])[0]


def print_parts(role, waits):
    measured = sorted((wait for wait in waits if "downlink" in wait and "last_custody_chunk_at" in wait), key=lambda wait: wait["accepted_at"])
    tail, last = len(measured) * 9 // 10, len(measured) * 99 // 100
    groups = {"Up to 90%": measured[:tail], "90 to 99%": measured[tail:last], "Last 1%": measured[last:]}
    groups = {name: group for name, group in groups.items() if group}
    means = [get_means(group) for group in groups.values()]
    print(f"\n| {role}: mean seconds of {len(measured)} of {len(waits)} waits |", *(f"{name} |" for name in groups), "\n|---|" + "---|" * len(groups))
    for name in means[0]:
        print(f"| {name} |", *(f"{mean[name]:.3f} |" for mean in means))
    for name, group in list(groups.items())[1:]:
        causes, hosts = Counter(find_cause(wait, means[0]) for wait in group), Counter((wait["round"], wait["host"]) for wait in group)
        print(f"\n{name}:", "; ".join(f"{cause} {count / len(group):.0%}" for cause, count in causes.most_common()) + ".",
              f"Ten pairs of round and host supply {sum(count for _, count in hosts.most_common(10)) / len(group):.0%}.")


def main():
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    hosts = sorted(map(HostRecords, sys.argv[2:]), key=lambda host: host.index)
    all_releases = list_releases(hosts)
    releases = {int(number): all_releases[int(number)] for number in sys.argv[1].split(",")}
    waits_by_role = {role: list_waits(hosts, releases, role) for role in ("full", "member")}
    print_phases(waits_by_role)
    for role, waits in waits_by_role.items():
        print_parts(role, waits)


if __name__ == "__main__":
    main()
