"""Submit, follow and read data as users do, and record every reply."""
import hashlib
import itertools
import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError

from nodes import INTERVAL
from recorder import REQUEST_ERRORS, start_thread

ROW_BYTES = 126976
RETRY_SECONDS = 60
# The digits of a reference that hold its offset in the first round. Behind a backlog, a submission spans two rounds.
OFFSET_DIGITS = slice(84, 92)


def choose_popular(items):
    """Draw from a Zipf-like distribution in which the last item is the most popular."""
    return items[-int((len(items) + 1) ** random.random())]


def get_digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


def describe_error(error):
    return json.load(error)["error"] if isinstance(error, HTTPError) else repr(error)


class Clients:
    def __init__(self, args, recorder):
        self.args, self.recorder = args, recorder
        self.listed, self.acknowledged, self.follower, self.is_running = [], [], None, True

    def get_command(self, *arguments):
        return [self.args.colonnade, *arguments, "--network", self.args.dir / "network.toml"]

    def submit_rounds(self, publisher, row_count, until):
        """Both publishers get the same bytes and keys, so the standby's retries test a failover."""
        def submit(index):
            data, deadline = random.Random(f"{self.args.start_at}/{index}").randbytes(row_count * ROW_BYTES - 1000), time.time() + RETRY_SECONDS
            while time.time() < deadline and self.is_running:
                try:
                    reply = json.loads(publisher.request("/v1/data", data, headers={"Idempotency-Key": str(index)}, timeout=600))
                except REQUEST_ERRORS:
                    time.sleep(2)
                    continue
                self.acknowledged.append(reply["reference"])
                last_round = reply["round"] + (int(reply["reference"][OFFSET_DIGITS], 16) + len(data)) // (row_count * ROW_BYTES)
                self.recorder.write("acknowledgement", index=index, digest=get_digest(data), last_round=last_round, **reply)
                return
            if self.is_running:
                self.recorder.write("abandoned", index=index)

        for index in itertools.takewhile(lambda _: time.time() < until, itertools.count()):
            start_thread(submit, index)
            time.sleep(INTERVAL)

    def follow_list(self):
        while self.is_running and not self.listed:
            command = self.get_command("list", "--namespace", "default", "--follow", "--json")
            self.follower = subprocess.Popen(command, stdout=subprocess.PIPE)
            for line in self.follower.stdout:
                self.listed.append(json.loads(line)["reference"])
                self.recorder.write("followed", reference=self.listed[-1])
            time.sleep(2)

    def fetch_reference(self, reference, is_final=False):
        started_at = time.time()
        result = subprocess.run(self.get_command("fetch", reference, "--output", "-"), capture_output=True)
        self.recorder.write("fetch", reference=reference, digest=get_digest(result.stdout), started_at=started_at, is_final=is_final,
                            error=result.stderr.decode() if result.returncode else "")

    def fetch_popular_references(self):
        while self.is_running:
            if self.listed:
                self.fetch_reference(choose_popular(self.listed))
            time.sleep(random.expovariate(1 / INTERVAL))

    def read_column(self, node, number):
        column, started_at = choose_popular(node.columns), time.time()
        try:
            answer = dict(digest=get_digest(node.request(f"/v1/rounds/{number}/columns/{column}", headers={"Accept": "application/octet-stream"})))
        except REQUEST_ERRORS as error:
            answer = dict(error=describe_error(error))
        self.recorder.write("read", port=node.port, round=number, column=column, started_at=round(started_at, 3), **answer)

    def read_popular_columns(self, nodes):
        while self.is_running:
            node = random.choice(nodes)
            if numbers := sorted(number for port, number in list(self.recorder.accepted) if port == node.port):
                self.read_column(node, choose_popular(numbers))
            time.sleep(random.expovariate(len(nodes) / INTERVAL))

    def list_references(self):
        result = subprocess.run(self.get_command("list", "--namespace", "default", "--json"), capture_output=True, text=True)
        self.recorder.write("list", references=[json.loads(line)["reference"] for line in result.stdout.splitlines()],
                            error=result.stderr if result.returncode else "")

    def audit_references(self):
        with ThreadPoolExecutor(17) as pool:
            listing = pool.submit(self.list_references)
            list(pool.map(lambda reference: self.fetch_reference(reference, is_final=True), self.acknowledged))
            listing.result()
