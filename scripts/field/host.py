#!/usr/bin/env python3
"""Run one host's share of a timeline, as root, and write its records to --output. Start it on all hosts with one --start-at.

After a power loss, run the same command again: it starts the nodes and skips the past events.
"""
import argparse
import contextlib
import json
import lzma
import os
import signal
import socket
import time
import tomllib
from pathlib import Path

import links
from clients import Clients
from layout import PUBLISHER_COUNT, run_command
from nodes import INTERVAL, Node
from recorder import Recorder, serve_clock, start_thread

READER_HOST_STRIDE = 20
LAUNCH_TIMEOUT = 20
PROFILED_NODE_COUNT = 2


class Host:
    def __init__(self, args):
        self.args, self.timeline = args, tomllib.loads(args.timeline.read_text())
        self.layout = json.loads((args.dir / "layout.json").read_text())
        self.addresses = self.layout["addresses"]
        address = socket.gethostbyname(self.addresses[args.host])
        self.nodes = [Node(entry, args, address) for entry in self.layout["nodes"] if entry["host"] == args.host]
        self.role = self.nodes[0].role
        self.recorder = Recorder(args.logs / "records.jsonl", self.nodes)
        self.clients = Clients(args, self.recorder)

    def wait_until(self, seconds):
        time.sleep(max(0, self.args.start_at + seconds - time.time()))

    def list_target_hosts(self, event):
        """Of each role's hosts, return those in the range `share`, or the one at `index`."""
        targets = []
        for role in event.get("roles", ["member"]):
            hosts = sorted({node["host"] for node in self.layout["nodes"] if node["role"] == role})
            first, end = (round(bound * len(hosts)) for bound in event.get("share", [0, 1]))
            targets += [hosts[event["index"]]] if "index" in event else hosts[first:end]
        return targets

    def is_target(self, node, event):
        if event.get("active_only"):
            return node.get_json("/v1/publisher")["state"] == "active"
        return "columns" not in event or set(event["columns"]) & set(node.columns) and int(node.node_id, 16) % event["spare_one_in"]

    def apply_event(self, event):
        self.wait_until(event["at"])
        if "offset" in event:
            time.sleep((self.recorder.released_at + event["offset"] - time.time()) % INTERVAL)
        action, duration, targets = event["action"], event.get("duration"), self.list_target_hosts(event)
        nodes = [node for node in self.nodes if self.args.host in targets and self.is_target(node, event)]
        if nodes and action != "profile":
            self.recorder.write("fault", action=action, duration=duration, ports=[node.port for node in nodes])
        other_side = [address for host, address in enumerate(self.addresses) if (host in targets) != (self.args.host in targets)]

        def for_each(function):
            return lambda: [function(node) for node in nodes]

        begin, end = {
            "kill": (for_each(lambda node: node.send_signal(signal.SIGKILL)), for_each(Node.start)),
            "pause": (for_each(lambda node: node.send_signal(signal.SIGSTOP)), for_each(lambda node: node.send_signal(signal.SIGCONT))),
            "slow_link": (lambda: links.set_rates(nodes, event["factor"]), lambda: links.set_rates(nodes, 1)),
            "partition": (lambda: links.drop_packets_from(other_side), links.end_partition),
            "custody_change": (for_each(lambda node: start_thread(node.offer_custody, event["groups"])), None),
            "profile": (lambda: [start_thread(self.record_profile, node, duration) for node in nodes[:PROFILED_NODE_COUNT]], None),
            "power_loss": (None, None),  # The operator cuts the power within the event's duration.
        }[action]
        if begin:
            begin()
        if end and duration:
            time.sleep(duration)
            end()

    def record_profile(self, node, seconds):
        profile = node.request(f"/v1/profiles/cpu?seconds={seconds}", timeout=seconds + INTERVAL)
        self.args.output.with_suffix(f".{node.role}.{node.port}.prof").write_bytes(profile)

    def start_clients(self):
        start_thread(self.clients.read_popular_columns, self.nodes)
        if self.role == "publisher":
            until = self.args.start_at + self.timeline["end"]
            start_thread(self.clients.submit_rounds, self.nodes[0], self.layout["row_count"], until)
        if self.timeline.get("has_readers") and (len(self.addresses) - 1 - self.args.host) % READER_HOST_STRIDE == 0 and self.role == "member":
            start_thread(self.clients.follow_list)
            start_thread(self.clients.fetch_popular_references)

    def launch_network(self):
        """Launch the network once every voter has answered the publisher, or after LAUNCH_TIMEOUT without the others."""
        node = self.nodes[0]
        while self.clients.is_running:
            time.sleep(1)
            with contextlib.suppress(OSError, RuntimeError):  # The next iteration repeats a failed step.
                status = json.loads(node.request("/v1/publisher"))
                if status["state"] != "electing":
                    return
                pending = status.get("pending_launch")
                if pending and (not pending.get("silent_voters") or time.time() > self.args.start_at + LAUNCH_TIMEOUT):
                    run_command(self.args.colonnade, "network", "launch", "--yes", "--network", self.args.dir / "network.toml",
                                "--api", "http://" + node.api_address, "--token-file", node.directory / "api-token")

    def run_timeline(self):
        links.shape_links(links.find_interface(self.addresses[self.args.host - 1]), self.nodes)
        for node in self.nodes:
            node.initialize()
        os.sync()
        self.recorder.write("host", host=self.args.host, host_count=len(self.addresses), role=self.role, ports=[node.port for node in self.nodes],
                            start_at=self.args.start_at, end_at=self.args.start_at + self.timeline["end"])
        if self.args.host == 0:
            start_thread(serve_clock)
        self.wait_until(0)
        for node in self.nodes:
            node.start()
        start_thread(self.recorder.record_nodes, self.addresses[0])
        start_thread(self.recorder.usage.sample_rounds)
        if self.args.host == 0:
            start_thread(self.launch_network)
        for event in self.timeline.get("event", []):
            if self.args.start_at + event["at"] > time.time():
                start_thread(self.apply_event, event)
        self.wait_until(self.timeline["clients_at"])
        self.start_clients()
        self.wait_until(self.timeline["end"])
        self.clients.is_running = False
        self.recorder.record_sample()
        if audit := self.timeline.get("audit"):
            self.wait_until(audit["at"])
            if self.args.host < PUBLISHER_COUNT:
                self.clients.audit_references()
            self.wait_until(audit["at"] + audit["duration"])

    def stop(self):
        self.clients.is_running = False
        for node in self.nodes:
            if node.process and node.process.poll() not in (None, -signal.SIGKILL):
                self.recorder.write("crash", port=node.port, log=(self.args.logs / f"{node.port}.log").read_text()[-3000:])
        for process in filter(None, [node.process for node in self.nodes] + [self.clients.follower]):
            process.kill()
        self.args.output.write_bytes(lzma.compress((self.args.logs / "records.jsonl").read_bytes()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, text in dict(colonnade="the binary", dir="the directory from layout.py", timeline="a file in timelines/", data="new directory for the stores",
                           logs="new directory that survives a power loss", output="input file for report.py").items():
        parser.add_argument("--" + flag, type=lambda path: Path(path).resolve(), required=True, help=text)
    parser.add_argument("--host", type=int, required=True, help="this host's index")
    parser.add_argument("--start-at", type=int, required=True, help="Unix time at which all nodes start")
    args = parser.parse_args()
    args.logs.mkdir(parents=True, exist_ok=True)
    host = Host(args)
    try:
        host.run_timeline()
    finally:
        host.stop()


if __name__ == "__main__":
    main()
