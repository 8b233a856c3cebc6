#!/usr/bin/env python3
"""Measure goodput and bytes per useful byte while real members are short of CPU.

The members are pinned to --cores, where a real-time process takes a share of every
4 ms. The lab, the publisher and the full-custody nodes keep the caller's cores. At
load 1, healthy members need all of the CPU time that is left. Needs Linux and root.
"""
import argparse
import collections
import glob
import gzip
import json
import multiprocessing
import os
import shutil
import subprocess
import time

INTERVAL_SECONDS = 12
STARTUP_SECONDS = 20
WARM_UP_SECONDS = 100
FIRST_RELEASE_SECONDS = STARTUP_SECONDS + WARM_UP_SECONDS
SPIN_PERIOD_SECONDS = 0.004
FAULT_ROUND = 3
FAULT_SECONDS = 30


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", help="path of colonnade-lab, built with CGO_ENABLED=0 as releases are")
    parser.add_argument("output_directory", help="new directory for the logs, the report and the history")
    parser.add_argument("--cores", required=True, type=lambda text: [int(core) for core in text.split(",")])
    parser.add_argument("--load", type=float, help="default: the members keep all of --cores")
    parser.add_argument("--round-cost", type=float, default=0.1,
                        help="core-seconds that a healthy member uses per interval; a run without --load prints it")
    parser.add_argument("--mode", choices=["steady", "cold", "transient", "pause"], default="steady",
                        help=f"steady: --load from the first round; cold: from the launch; transient: for "
                             f"{FAULT_SECONDS} s from round {FAULT_ROUND}; pause: steady, and half of the "
                             f"members stop for that time")
    parser.add_argument("--members", type=int, default=64)
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--profile", help="node whose CPU profile is written, such as member-0")
    return parser.parse_args()


def build_scenario(arguments):
    text = (f'members = {arguments.members}\nrounds = {arguments.rounds}\nseed = {arguments.seed}\n'
            f'scale = 8\nscheme = "sha256"\nwarm_up = "{WARM_UP_SECONDS}s"\n')
    if arguments.mode == "pause":
        text += (f'[[event]]\naction = "pause"\nround = {FAULT_ROUND}\noffset = "-1s"\n'
                 f'share = 0.5\nduration = "{FAULT_SECONDS}s"\n')
    return text


def occupy_core(core, share, start_time, end_time):
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    time.sleep(max(0, start_time - time.time()))
    start_time, initial_cpu_seconds = time.time(), time.process_time()
    while time.time() < end_time:
        time.sleep((1 - share) * SPIN_PERIOD_SECONDS)
        while time.process_time() - initial_cpu_seconds < share * (time.time() - start_time):
            if time.time() >= end_time:
                return


def start_competitors(arguments, launch_time):
    if arguments.load is None:
        return []
    base_load = arguments.members * arguments.round_cost / INTERVAL_SECONDS / len(arguments.cores)
    if arguments.load < base_load:
        raise SystemExit(f"--load is {arguments.load}, expected at least {base_load:.2f} on these cores")
    start_time = launch_time + FIRST_RELEASE_SECONDS - 1
    end_time = start_time + arguments.rounds * INTERVAL_SECONDS + 1
    if arguments.mode == "cold":
        start_time = launch_time
    elif arguments.mode == "transient":
        start_time += (FAULT_ROUND - 1) * INTERVAL_SECONDS
        end_time = start_time + FAULT_SECONDS
    share = 1 - base_load / arguments.load
    competitors = [multiprocessing.Process(target=occupy_core, args=(core, share, start_time, end_time), daemon=True)
                   for core in arguments.cores]
    for competitor in competitors:
        competitor.start()
    return competitors


def pin_members(lab_process_id, cores):
    """Pin the threads of the lab's members to cores, and return the members' total CPU seconds."""
    cpu_seconds = 0
    for path in glob.glob(f"/proc/{lab_process_id}/task/*/children"):
        try:
            with open(path) as children:
                for child in children.read().split():
                    if "/nodes/member" not in os.readlink(f"/proc/{child}/fd/2"):
                        continue
                    for thread in os.listdir(f"/proc/{child}/task"):
                        if os.sched_getaffinity(int(thread)) != set(cores):
                            os.sched_setaffinity(int(thread), cores)
                        with open(f"/proc/{child}/task/{thread}/schedstat") as statistics:
                            cpu_seconds += int(statistics.read().split()[0]) / 1e9
        except (FileNotFoundError, ProcessLookupError):
            continue  # The process or thread has exited.
    return cpu_seconds


def run_lab(arguments):
    """Run the scenario in its own network namespace, and return a member's CPU seconds in each interval."""
    directory, namespace = arguments.output_directory, f"cpu-load-{os.getpid()}"
    os.makedirs(directory)
    with open(f"{directory}/scenario.toml", "w") as scenario:
        scenario.write(build_scenario(arguments))
    launch_time = int(time.time()) + 3
    competitors = start_competitors(arguments, launch_time)
    subprocess.run(["ip", "netns", "add", namespace], check=True)
    totals = []
    try:
        subprocess.run(["ip", "-n", namespace, "link", "set", "lo", "up"], check=True)
        with open(f"{directory}/lab.log", "w") as log:
            lab = subprocess.Popen(
                ["ip", "netns", "exec", namespace, arguments.lab, "host", f"{directory}/scenario.toml",
                 "--hosts", "127.0.0.1", "--index", "0", "--start", str(launch_time), "--dir", f"{directory}/run",
                 "--startup", f"{STARTUP_SECONDS}s", "--linger", "10s", "--member-threads", "1",
                 "--preload-directory", *(["--profile", arguments.profile] if arguments.profile else [])],
                stdout=log, stderr=log)
            while lab.poll() is None:
                total = pin_members(lab.pid, arguments.cores)
                sample_time = launch_time + FIRST_RELEASE_SECONDS - 1 + len(totals) * INTERVAL_SECONDS
                if time.time() >= sample_time and len(totals) <= arguments.rounds:
                    totals.append(total)
                time.sleep(1 - time.time() % 1)
            # merge exits with an error if a promise was broken, which the report records.
            subprocess.run([arguments.lab, "merge", *glob.glob(f"{directory}/run/share-*"), "--report",
                            f"{directory}/report.json", "--history", f"{directory}/history.gz"],
                           stdout=log, stderr=log, check=False)
    finally:
        for competitor in competitors:
            competitor.kill()
        subprocess.run(["ip", "netns", "del", namespace], check=True)
    if any(competitor.exitcode == 1 for competitor in competitors):
        raise SystemExit("a competing process failed, so the run did not have the requested load")
    for store in glob.glob(f"{directory}/run/nodes/*/store"):
        shutil.rmtree(store)
    return [(after - before) / arguments.members for before, after in zip(totals, totals[1:])]


def compute_goodput(report, history_path):
    """Return the share of the offered rows that members accepted within one interval of their release."""
    history = collections.defaultdict(list)
    with gzip.open(history_path) as lines:
        for line in lines:
            for kind, record in json.loads(line).items():
                history[kind].append(record)
    members = {node["index"] for node in history["node"] if node["role"] == "member"}
    deadlines = {release["round"]: release["at"] + INTERVAL_SECONDS * 1e6 for release in history["release"]}
    row_counts = {entry["round"]: entry["row_count"] for entry in report["rounds"] or []}
    timely = {(entry["node"], entry["round"]) for entry in history["acceptance"]
              if entry["node"] in members and entry["at"] < deadlines.get(entry["round"], 0)}
    offered_row_count = len(members) * report["live_round_count"] * report["row_count"]
    return sum(row_counts.get(number, 0) for _, number in timely) / offered_row_count


def main():
    arguments = parse_arguments()
    cpu_seconds = run_lab(arguments)
    with open(f"{arguments.output_directory}/report.json") as report_file:
        report = json.load(report_file)
    goodput = compute_goodput(report, f"{arguments.output_directory}/history.gz")
    print(f"goodput {goodput:.3f}, bytes per useful byte {report['received_per_useful_byte']:.2f}, "
          f"violations {len(report['violations'] or [])}")
    print("rows:p50/p99 by round:", *(
        f"{entry['row_count']}:{entry['accept_seconds']['p50']:.3g}/{entry['accept_seconds']['p99']:.3g}"
        for entry in report["rounds"] or []))
    print("core-seconds per member by interval:", *(f"{seconds:.3f}" for seconds in cpu_seconds))


if __name__ == "__main__":
    main()
