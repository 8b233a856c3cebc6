#!/usr/bin/env python3
"""Grows a network of real processes from 10 members by invitation, under publishing load.

It uses only the commands of docs/running-a-network.md and docs/inviting-volunteers.md, on loopback.
It exits with status 1 if a submission fails, a published entry cannot be read back, or a volunteer
is not admitted. No submission is repeated, except by `colonnade publish` itself.
300 nodes need about 8 cores. Set GOMAXPROCS=2 to limit their threads.
"""

import argparse
import concurrent.futures
import csv
import hashlib
import io
import json
import os
import pathlib
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request

INITIAL_COUNT, FULL_CUSTODY_COUNT, FULL_CUSTODY_STAKE = 10, 3, 4096  # The first node is the publisher.
START_TIMEOUT_SECONDS, SUBMISSION_TIMEOUT_SECONDS = 180, 300


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="colonnade")
    parser.add_argument("--dir", required=True, type=pathlib.Path, help="a new directory for all nodes")
    parser.add_argument("--members", type=int, default=300, help="the final member count")
    parser.add_argument("--scheme", default="kzg")
    parser.add_argument("--round-interval", default="12s")
    parser.add_argument("--entry-bytes", type=int, default=100_000)
    parser.add_argument("--submitters", type=int, default=4, help="concurrent submissions, alternately by HTTP and by the command")
    parser.add_argument("--first-port", type=int, default=20000)
    return parser.parse_args()


def log_message(message):
    print(time.strftime("%H:%M:%S"), message, flush=True)


class Network:
    def __init__(self, options):
        self.options, self.processes = options, []
        self.network_file = options.dir / "coop" / "network.toml"
        self.api_url = f"http://{self.get_api_address(0)}"
        self.token_file = self.get_data_directory(0) / "api-token"

    def get_data_directory(self, index):
        return self.options.dir / f"node-{index}"

    def get_listen_address(self, index):
        return f"127.0.0.1:{self.options.first_port + index}"

    def get_api_address(self, index):
        return f"127.0.0.1:{self.options.first_port + self.options.members + index}"

    def list_node_flags(self, index):
        return ["--data-dir", self.get_data_directory(index), "--listen-address", self.get_listen_address(index),
                "--api-address", self.get_api_address(index)]

    def run_command(self, *arguments, input_bytes=b""):
        """Returns the standard output, or raises RuntimeError with the standard error."""
        result = subprocess.run([self.options.binary, *map(str, arguments)], input=input_bytes, capture_output=True)
        if result.returncode != 0:
            raise RuntimeError(f"{' '.join(map(str, arguments[:2]))}: exit status {result.returncode}: {result.stderr.decode().strip()}")
        return result.stdout

    def run_with_network(self, *arguments, **keywords):
        return self.run_command(*arguments, "--network", self.network_file, **keywords)

    def start_node(self, index):
        with open(self.options.dir / f"node-{index}.log", "wb") as log:
            self.processes.append(subprocess.Popen([self.options.binary, "node", "--data-dir", self.get_data_directory(index)], stdout=log, stderr=log))

    def stop_nodes(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()

    def launch(self):
        self.run_command("network", "create", "--dir", self.network_file.parent, "--scheme", self.options.scheme,
                         "--round-interval", self.options.round_interval)
        reports, sheet = [], "node_id,stake\n"
        for index in range(INITIAL_COUNT):
            role_flags = ["--publisher-key-file", self.network_file.with_name("publisher.key")] if index == 0 else []
            reports.append(json.loads(self.run_with_network("init", "--json", *self.list_node_flags(index), *role_flags)))
            sheet += f"{reports[index]['node_id']},{FULL_CUSTODY_STAKE if index < FULL_CUSTODY_COUNT else 0}\n"
        self.run_with_network("registry", "import", "-", "--offline", input_bytes=sheet.encode())
        for index in range(1, INITIAL_COUNT):
            self.run_with_network("network", "add-bootstrap", "--public-key", reports[index]["public_key"], "--address", self.get_listen_address(index))
        for index in range(INITIAL_COUNT):
            self.start_node(index)
        self.run_with_network("registry", "send")
        wait_until("the publisher's token exists", self.token_file.exists)
        self.run_with_network("network", "launch", "--api", self.api_url, "--token-file", self.token_file, "--yes")
        self.publish_by_command(b"first entry")

    def publish_by_command(self, data):
        output = self.run_command("publish", "-", "--api", self.api_url, "--token-file", self.token_file,
                                  "--key-directory", self.options.dir / "keys", input_bytes=data)
        return output.decode().strip()

    def publish_by_http(self, data):
        request = urllib.request.Request(f"{self.api_url}/v1/data", data, {"Authorization": f"Bearer {self.token_file.read_text().strip()}"})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=SUBMISSION_TIMEOUT_SECONDS) as response:
                return json.load(response)["reference"]
        except urllib.error.HTTPError as error:
            raise RuntimeError(f"HTTP {error.code}: {error.read().decode().strip()}") from error

    def join_and_start(self, index, code):
        self.run_command("join", code, *self.list_node_flags(index))
        self.start_node(index)


class Load:
    """Submits random entries, and records each result."""

    def __init__(self, network):
        self.network, self.stopped = network, threading.Event()
        self.digests, self.durations, self.failures = {}, [], []
        publishers = [network.publish_by_http, network.publish_by_command]
        self.threads = [threading.Thread(target=self.submit_entries, args=(publishers[index % 2],), daemon=True)
                        for index in range(network.options.submitters)]
        for thread in self.threads:
            thread.start()

    def submit_entries(self, publish):
        while not self.stopped.is_set():
            data, started_at = os.urandom(self.network.options.entry_bytes), time.monotonic()
            try:
                self.digests[publish(data)] = hashlib.sha256(data).digest()
                self.durations.append(time.monotonic() - started_at)
            except (RuntimeError, OSError) as error:
                self.failures.append(str(error))
                log_message(f"FAILED submission: {error}")
                self.stopped.wait(1)

    def stop(self):
        self.stopped.set()
        for thread in self.threads:
            thread.join()


def wait_until(description, condition, timeout_seconds=START_TIMEOUT_SECONDS):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout while waiting until {description}")
        time.sleep(1)


def admit_volunteers(network):
    volunteer_count = network.options.members - INITIAL_COUNT
    sheet = "Name,Email\n" + "".join(f"Volunteer {index},v{index}@example.org\n" for index in range(volunteer_count))
    codes = network.run_with_network("registry", "invite", "--sheet", "-", input_bytes=sheet.encode()).decode("utf-8-sig")
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(network.join_and_start, range(INITIAL_COUNT, network.options.members), [row["code"] for row in csv.DictReader(io.StringIO(codes))]))
    log_message(f"{volunteer_count} volunteers have joined and started")

    def admit_all():
        admission = json.loads(network.run_with_network("registry", "admit", "--json"))
        log_message(f"admit: member counts {[wave['member_count'] for wave in admission['waves']]}, "
                    f"{len(admission['remaining'] or [])} remain. {admission.get('awaited', '')}")
        return len(json.loads(network.run_with_network("registry", "list", "--json"))["members"]) == network.options.members

    wait_until("all volunteers are members", admit_all, timeout_seconds=3600)


def check_network(network, load):
    """Returns the failures."""
    def is_settled():
        report.update(json.loads(network.run_with_network("audit", "--json")))
        return not report["committee"].get("pending_version") and all(entry["state"] == "audited" for entry in report["roster"])

    report = {}
    wait_until("the last committee acts, and every member passes the audit", is_settled, timeout_seconds=600)
    load.stop()
    failures = list(load.failures)
    named_count = sum("name" in entry for entry in report["roster"])
    if named_count != network.options.members - INITIAL_COUNT:
        failures.append(f"the roster has {named_count} names")
    for reference, digest in load.digests.items():
        if hashlib.sha256(network.run_with_network("fetch", reference, "--output", "-")).digest() != digest:
            failures.append(f"{reference} has other bytes than were published")
    durations = sorted(load.durations)
    log_message(f"{len(report['roster'])} members, {report['quorum']['voter_count']} voters; {len(durations)} submissions acknowledged and read back, "
                f"{len(load.failures)} failed; median {durations[len(durations) // 2]:.1f} s, longest {durations[-1]:.1f} s")
    return failures


def main():
    options = parse_arguments()
    options.dir = options.dir.resolve()
    options.dir.mkdir(parents=True)
    network = Network(options)
    try:
        network.launch()
        log_message(f"launched with {INITIAL_COUNT} members")
        load = Load(network)
        admit_volunteers(network)
        failures = check_network(network, load)
    finally:
        network.stop_nodes()
    print("\n".join(failures) or "passed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
