"""Record a host's verdicts, resources and clock offset as JSON lines."""
import contextlib
import json
import socket
import struct
import threading
import time
from collections import Counter
from http.client import HTTPException

import links
from nodes import INTERVAL
from usage import UsageSampler

CLOCK_PORT = 7599
# Nodes are queried this long after a release, when they are idle.
SAMPLE_PHASE = 7
REQUEST_ERRORS = (OSError, HTTPException)
TRACE_FIELDS = ("header_at", "first_chunk_at", "last_custody_chunk_at", "last_sample_chunk_at", "repaired_count", "duplicate_count", "last_column", "last_sender", "last_planned_sender")


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def serve_clock():
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("", CLOCK_PORT))
    while True:
        request, address = server.recvfrom(8)
        server.sendto(request + struct.pack("d", time.time()), address)


class Recorder:
    def __init__(self, path, nodes):
        self.output, self.lock, self.nodes = open(path, "a", 1), threading.Lock(), nodes
        self.released_at, self.accepted, self.usage = 0, set(), UsageSampler(self)

    def write(self, kind, **fields):
        with self.lock:
            self.output.write(json.dumps(dict(fields, kind=kind, time=round(time.time(), 3))) + "\n")

    def record_clock_offset(self, reference_address):
        client, samples = socket.socket(type=socket.SOCK_DGRAM), []
        client.settimeout(0.5)
        for _ in range(3):
            with contextlib.suppress(OSError):
                client.sendto(struct.pack("d", time.time()), (reference_address, CLOCK_PORT))
                sent_at, remote_time = struct.unpack("dd", client.recv(16))
                samples.append((time.time() - sent_at, (sent_at + time.time()) / 2 - remote_time))
        if samples:
            self.write("clock", round_trip=min(samples)[0], offset=min(samples)[1])

    def record_nodes(self, clock_address):
        while True:
            time.sleep((self.released_at + SAMPLE_PHASE - time.time()) % INTERVAL)
            self.record_sample()
            self.record_clock_offset(clock_address)

    def record_sample(self):
        rows, received, totals = [], Counter(), links.read_totals()
        for node in self.nodes:
            with contextlib.suppress(*REQUEST_ERRORS):
                status = node.get_json("/v1/node")
                lines = node.request("/metrics").decode().splitlines()
                metrics = {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}
                received.update({name.split('"')[1]: int(value) for name, value in metrics.items() if name.startswith("colonnade_received_bytes_total")})
                rows.append(dict(
                    port=node.port, peers=status["peer_count"], records=status["directory_record_count"], cpu=metrics["process_cpu_seconds_total"],
                    megabytes=int(metrics["process_resident_memory_bytes"] / 1e6), problems=[problem["code"] for problem in status["problems"]],
                    rates=[round(status[f"measured_{direction}_mbit"] / node.mbit, 2) for direction in ("uplink", "downlink")],
                    column_count=len(status["advertised_columns"] or ())))
                node.columns = status["advertised_columns"] or node.columns
                self.record_verdicts(node, status["latest_round"])
        self.write("sample", nodes=rows, received=+received, links=totals)

    def record_verdicts(self, node, latest_round):
        for number in range(1, latest_round + 1):
            if (node.port, number) in self.accepted:
                continue
            verdict = node.get_json(f"/v1/rounds/{number}")
            fields = {key: verdict[key] for key in ("round", "status", "released_at", "sampled_at", "accepted_at") if key in verdict}
            with contextlib.suppress(*REQUEST_ERRORS):
                fields.update({key: value[:10] if key.endswith("sender") else value
                               for key, value in node.get_json(f"/v1/rounds/{number}/trace").items() if key in TRACE_FIELDS})
            self.write("verdict", port=node.port, hash=verdict.get("header_hash", "")[:10], **fields, **self.usage.get_usage(node, verdict))
            self.released_at = max(self.released_at, verdict.get("released_at", 0))
            if verdict["status"] == "accepted":
                self.accepted.add((node.port, number))
