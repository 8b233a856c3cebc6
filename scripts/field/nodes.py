"""Start, signal and query one node of the shipped binary."""
import contextlib
import json
import os
import subprocess
import urllib.request
from datetime import datetime
from http import HTTPStatus
from urllib.error import HTTPError

from layout import run_command

INTERVAL = 12
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def parse_times(reply):
    return {key: round(datetime.fromisoformat(value).timestamp(), 3) if key.endswith("_at") else value for key, value in reply.items()}


class Node:
    def __init__(self, entry, args, address):
        self.role, self.port, self.mbit, self.node_id, self.columns, self.key = (entry[key] for key in ("role", "port", "mbit", "node_id", "columns", "key"))
        self.args, self.address, self.api_address = args, address, f"127.0.0.1:{self.port + 1000}"
        self.directory, self.process = args.data / str(self.port), None

    def initialize(self):
        if (self.directory / "config.toml").exists():
            return
        self.directory.mkdir(parents=True, exist_ok=True)
        (self.directory / "identity.key").touch(0o600)
        (self.directory / "identity.key").write_bytes(bytes.fromhex(self.key))
        flags = {"publisher": ["--publisher-key-file", self.args.dir / "publisher.key"], "full": ["--group-count", 128]}.get(self.role, [])
        run_command(self.args.colonnade, "init", "--network", self.args.dir / "network.toml", "--data-dir", self.directory,
                    "--listen-address", f"{self.address}:{self.port}", "--api-address", self.api_address, *flags)
        if self.role == "publisher":
            (self.directory / "api-token").touch(0o600)
            (self.directory / "api-token").write_text((self.args.dir / "api-token").read_text())

    def start(self):
        environment = dict(os.environ, GOMAXPROCS="1") if self.role == "member" else None
        with open(self.args.logs / f"{self.port}.log", "a") as log:
            self.process = subprocess.Popen([self.args.colonnade, "node", "--data-dir", self.directory], env=environment, stdout=log, stderr=log)

    def send_signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            self.process.send_signal(number)

    def request(self, path, body=None, method=None, headers=(), timeout=3):
        token = (self.directory / "api-token").read_text().strip()
        request = urllib.request.Request(f"http://{self.api_address}{path}", body, dict(headers, Authorization="Bearer " + token), method=method)
        with OPENER.open(request, timeout=timeout) as reply:
            return reply.read()

    def offer_custody(self, group_count):
        try:
            self.request("/v1/custody", json.dumps({"group_count": group_count}).encode(), "PUT", timeout=INTERVAL)
        except HTTPError as error:
            if error.code != HTTPStatus.SERVICE_UNAVAILABLE:  # That offer stays queued, and the samples show when it ends.
                raise

    def get_json(self, path):
        return parse_times(json.loads(self.request(path)))
