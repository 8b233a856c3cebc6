"""The clients of a scenario. They record every request and reply, and judge none."""

import base64
import http.client
import itertools
import json
import random
import re
import subprocess
import threading
import time
import traceback

from common import ROW_PAYLOAD_BYTES, Helper, compute_digest, encode_base64, generate_data, parse_reference, send_request
from network import NAMESPACES

ALT_DA_PREFIX = "0x0143"


def describe_exit(exit_code, errors):
    """Returns the outcome of a command in the form of an HTTP reply's."""
    if exit_code <= 0:
        return {"status": 0, "code": "timeout", "message": ""} if exit_code else {"status": 200, "code": "ok", "message": errors[-400:]}
    match = re.search(r"\b(unknown|expired|unavailable|discarded|unauthorized|idempotency_key_reused)\b", errors.splitlines()[-1] if errors else "")
    return {"status": 0, "code": match.group(1) if match else "failed", "message": errors[-400:]}


class Clients:
    def __init__(self, network, seed):
        self.network, self.record, self.scenario, self.random = network, network.record, network.scenario, random.Random(seed)
        self.helper = Helper(network.options, network.client_file, network.archives["s3"], network.environment)
        self.stopped, self.followers_stopped = threading.Event(), threading.Event()
        self.submission_ids, self.acknowledged, self.acknowledgement = itertools.count(), [], threading.Condition()
        self.latest_round, self.header_hashes, self.column_digests, self.probed_rounds, self.followed_counts = 1, set(), set(), {}, {}
        self.follower_processes, self.largest_store_bytes = [], 0
        (network.directory / "inputs").mkdir()

    def start_thread(self, run_operation, *arguments, pause_seconds=None):
        """Runs an operation once, or with `pause_seconds`, until the clients stop."""

        def run_thread():
            try:
                run_operation(*arguments)
                while pause_seconds is not None and not self.stopped.wait(self.random.uniform(0, 2 * pause_seconds)):
                    run_operation(*arguments)
            except Exception:
                if not self.helper.process.stdin.closed:  # The end of a scenario interrupts the Go client's last calls.
                    self.record.add_event("recorder_error", message=traceback.format_exc())

        threading.Thread(target=run_thread, daemon=True).start()

    def start_load(self):
        for via in ["http", "http", "http-without-key", "gateway", "gateway", "cli", "go"]:
            self.start_thread(self.submit_new_data, "app", via, pause_seconds=0.4)
        for via in ["http", "gateway", "cli", "go"]:
            self.start_thread(self.submit_new_data, "batches", via, pause_seconds=2)
        for via in ["alt-da", "gateway-alt-da"]:
            self.start_thread(self.submit_new_data, "rollup", via, pause_seconds=0.5)
        self.start_thread(self.submit_new_data, "sparse", "http", pause_seconds=20)
        self.start_thread(self.repeat_submission, pause_seconds=0.2)
        self.start_thread(self.cycle_token, pause_seconds=1)
        for via in ["cli", "cli-archive", "go", "gateway", "member"]:
            self.start_thread(self.list_random_entries, via, pause_seconds=1)
        for via in ["cli", "cli-archive", "go", "gateway", "member", "alt-da"]:
            self.start_thread(self.read_random_entry, via, pause_seconds=0.5)
        self.start_thread(self.verify_random_certificate, pause_seconds=0.7)
        self.start_thread(self.record_new_headers, pause_seconds=0.2)
        for _ in range(4):
            self.start_thread(self.probe_random_node, pause_seconds=0.1)
        for namespace, via in itertools.product(["app", "batches", "sparse"], ["events", "cli", "go"]):
            self.start_thread(getattr(self, f"follow_by_{via}"), namespace)

    def stop_followers(self):
        self.followers_stopped.set()
        for process in self.follower_processes:
            process.kill()
            process.wait()

    # Submissions.

    def create_submission(self, namespace, via, token=None, lengths=None):
        round_bytes = self.scenario.row_count * ROW_PAYLOAD_BYTES
        if namespace != "batches":
            is_large = self.random.random() < 0.06
            lengths = [self.random.randint(round_bytes // 2, 2 * round_bytes) if is_large else self.random.choice([32, 1000, 2000, 20_000, 40_000])]
        elif not lengths:
            lengths = [self.random.randint(16, 400) for _ in range(self.random.choice([2, 10, 40, 300]))]
            lengths.insert(self.random.randrange(len(lengths)), self.random.choice([100, 100, 40_000, round_bytes]))
        submission_id = f"{self.scenario.name}-{next(self.submission_ids)}"
        submission = {"id": submission_id, "namespace": namespace, "lengths": lengths, "token": token or self.network.tokens[namespace],
                      "key": None if via in ("http-without-key", "cli", "alt-da", "gateway-alt-da") else submission_id, "via": via}
        self.record.add_event("submission", **submission)
        return submission | {"created_at": time.time()}

    def send_by_http(self, submission, entries, server, timeout_seconds):
        headers = {"Authorization": "Bearer " + submission["token"]} | ({"Idempotency-Key": submission["key"]} if submission["key"] else {})
        if submission["namespace"] == "rollup":
            headers = {"Content-Type": "application/octet-stream", "Authorization": "Basic " + encode_base64(f":{submission['token']}".encode())}
            reply = send_request(server.address, "/put", entries[0], headers, timeout_seconds)
            return reply.get_outcome(), [("0x" + reply.body.hex()).replace(ALT_DA_PREFIX, "0x", 1)], False
        if len(entries) == 1:
            reply = send_request(server.address, "/v1/data", entries[0], headers, timeout_seconds)
        else:
            reply = send_request(server.address, "/v1/batches", "".join(f'{{"data": "{encode_base64(data)}"}}\n' for data in entries), headers, timeout_seconds)
        body = reply.parse_json() if reply.status == 200 else {"entries": []}
        return reply.get_outcome(), [entry["reference"] for entry in body.get("entries", [body])], body.get("is_durability_reduced")

    def send_by_cli(self, submission, entries, timeout_seconds):
        paths = [self.network.directory / "inputs" / f"{submission['id']}-{index}" for index in range(len(entries))]
        for path, data in zip(paths, entries):
            path.write_bytes(data)
        exit_code, output, errors = self.network.run_command("publish", *paths, "--api", ",".join(self.network.publisher_urls), "--token-file",
                                                             self.network.directory / f"{submission['namespace']}.token", timeout_seconds=timeout_seconds)
        for path in paths:
            path.unlink()
        references = output.decode().split()
        is_printed = len(references) == len(entries) and output.endswith(b"\n")  # A kill can follow the last reference.
        return describe_exit(0 if is_printed else exit_code, errors), references, "durability" in errors

    def send_attempt(self, submission, via, is_conflict=False):
        """A client that can retry abandons a quarter of its requests within 1.5 intervals."""
        entries = [generate_data(submission["id"], index, length) for index, length in enumerate(submission["lengths"])]
        if is_conflict:
            entries[-1] += b"other"
        is_abandoned = via != "http-without-key" and self.random.random() < 0.25
        timeout_seconds = self.random.uniform(0.01, 1.5 * self.scenario.interval_seconds) if is_abandoned else 100
        server, start = None, time.time()
        if via == "cli":
            outcome, references, is_reduced = self.send_by_cli(submission, entries, timeout_seconds)
        elif via == "go":
            lines, outcome = self.helper.call_operation("submit", urls=self.network.publisher_urls, token=submission["token"], key=submission["key"],
                                                        entries=entries, timeoutMilliseconds=int(1000 * timeout_seconds))
            references, is_reduced = lines[0]["references"], lines[0]["is_reduced"]
        else:
            server = self.random.choice(self.network.gateways if via.startswith("gateway") else [self.network.alt_da] if via == "alt-da" else self.network.publishers)
            outcome, references, is_reduced = self.send_by_http(submission, entries, server, timeout_seconds)
        references = references if outcome["code"] == "ok" else []
        self.record.add_event("attempt", id=submission["id"], via=via, server=server and server.name, start=start, is_abandoned=is_abandoned,
                              is_conflict=is_conflict, is_reduced=is_reduced, references=list(map(self.record.intern_reference, references)), **outcome)
        return outcome, references, is_reduced

    def send_until_answered(self, submission):
        while not self.stopped.is_set():
            outcome, references, is_reduced = self.send_attempt(submission, submission["via"])
            if references:
                with self.acknowledgement:
                    self.acknowledged.append(submission | {"references": references, "is_reduced": is_reduced})
                    self.acknowledgement.notify_all()
            if outcome["status"] not in (0, 503):
                return
            time.sleep(0.15)

    def submit_new_data(self, namespace, via):
        """Sends every eighth request with a key through a second client at about the same time."""
        submission = self.create_submission(namespace, via)
        if submission["key"] and self.random.random() < 1 / 8:
            self.start_thread(self.send_attempt, submission, self.random.choice(["http", "gateway"]))
        self.send_until_answered(submission)

    def choose_acknowledged(self):
        candidates = self.acknowledged[-self.random.choice([3, 30, len(self.acknowledged)]):]
        return self.random.choice(candidates) if candidates else None

    def repeat_submission(self):
        """Repeats an acknowledged request through any client, sometimes with other bytes under its key."""
        submission = self.choose_acknowledged()
        if not submission or time.time() - submission["created_at"] > self.scenario.retention_seconds / 2:
            return  # A key expires with its data, which only a window of under an hour shows.
        if submission["namespace"] == "rollup":
            self.send_attempt(submission, self.random.choice(["alt-da", "gateway-alt-da"]))
        elif submission["key"]:
            self.send_attempt(submission, self.random.choice(["http", "http", "gateway", "go"]), is_conflict=self.random.random() < 0.25)

    def change_token(self, method, path, body=None):
        """Repeats the request until a publisher gives a final reply."""
        while not self.stopped.wait(0.15):
            reply = send_request(self.random.choice(self.network.publishers).address, path, body,
                                 {"Authorization": "Bearer " + self.network.operator_token}, method=method)
            if reply.status not in (0, 503):
                self.record.add_event("token_change", method=method, **reply.get_outcome())
                return reply
        return None

    def cycle_token(self):
        """Creates a token, uses it, revokes it and tries it again. `repeat_submission` tries it later too."""
        created = self.change_token("POST", "/v1/tokens", '{"name": "cycle"}')
        token = created and created.code == "ok" and created.parse_json()["token"]
        if token:
            self.send_until_answered(self.create_submission("cycle", self.random.choice(["http", "gateway"]), token))
        start = time.time()
        revoked = self.change_token("DELETE", "/v1/tokens/cycle")
        if token:
            self.record.add_event("revocation", token=token, start=start, is_confirmed=bool(revoked) and revoked.code == "ok")
            self.send_until_answered(self.create_submission("cycle", self.random.choice(["http", "gateway"]), token))

    # Lists.

    def convert_entry(self, entry):
        """Returns the reference's index, the last round unless the route omits it, and the start of the received data's digest."""
        digest = compute_digest(base64.b64decode(entry["data"])) if "data" in entry else entry.get("digest")
        return [self.record.intern_reference(entry["reference"]), entry.get("last_round"), digest and digest[:16]]

    def list_by_cli(self, namespace, from_round, has_data, archive=None, flags=(), purpose="load"):
        start = time.time()
        exit_code, output, errors = self.network.run_command(
            "list", "--network", self.network.client_file, "--namespace", namespace, "--include-data" if has_data else "--json", *flags,
            *([f"--from-round={from_round}"] if from_round else []), *(["--archive", self.network.archives[archive]] if archive else []))
        entries = [self.convert_entry(json.loads(line)) for line in output.splitlines()]
        self.record.add_event("list", via="cli", purpose=purpose, namespace=namespace, archive=archive, start=start, from_round=from_round or (archive and 1),
                              entries=entries, is_complete=exit_code == 0, **describe_exit(exit_code, errors))
        return len(entries)

    def list_by_pages(self, namespace, from_round, has_data, servers):
        """Asks another server for each page, and stops after six pages."""
        start, entries, position, names = time.time(), [], f"from_round={from_round}" if from_round else "", []
        limit = self.random.choice([3, 20] if has_data and namespace != "batches" else [7, 100, 1000])
        for _ in range(6):
            server = self.random.choice(servers)
            names.append(server.name)
            reply = send_request(server.address, f"/v1/namespaces/{namespace}/entries?limit={limit}&{'include=data&' * has_data}{position}")
            if reply.status != 200 or not (page := reply.parse_json())["entries"]:
                break
            entries += map(self.convert_entry, page["entries"])
            position = "cursor=" + self.random.choice([page["next_cursor"], page["entries"][-1]["cursor"]])
        self.record.add_event("list", via=names[-1].split("-")[0].replace("full", "member"), purpose="load", server=names[-1], namespace=namespace, start=start, entries=entries,
                              archive=names[-1].removeprefix("gateway-") if server in self.network.gateways else None, from_round=from_round,
                              is_complete=reply.status == 200 and not page["entries"], **reply.get_outcome())

    def list_random_entries(self, via):
        namespace, has_data = self.random.choice(NAMESPACES), self.random.random() < 0.5
        recent_round = max(1, self.latest_round - self.random.randrange(8))
        from_round = self.random.choice([None, recent_round, self.random.randint(1, self.latest_round), self.random.randint(1, self.latest_round)])
        if via.startswith("cli"):
            archive = self.random.choice(["s3", "s3" if namespace == "rollup" else "directory"]) if via == "cli-archive" else None
            self.list_by_cli(namespace, from_round, has_data and (from_round == recent_round or namespace == "sparse"), archive)
        elif via == "go":
            start, lines = time.time(), list(itertools.islice(self.helper.stream_lines("list", namespace=namespace, fromRound=from_round or 0), 60))
            outcome = lines.pop() if "code" in lines[-1] else None
            self.record.add_event("list", via=via, purpose="load", namespace=namespace, archive="s3", start=start, from_round=from_round or 1,
                                  entries=list(map(self.convert_entry, lines)), is_complete=outcome == {"code": "ok"}, **(outcome or {"code": "ok"}))
        else:
            self.list_by_pages(namespace, from_round, has_data, self.network.gateways if via == "gateway" else self.network.full_nodes + self.network.members)

    def record_followed(self, namespace, via, entry):
        if "reference" not in entry:
            self.record.add_event("follower_error", namespace=namespace, via=via, message=str(entry))
            return
        self.record.add_event("followed", namespace=namespace, via=via, entry=self.convert_entry(entry))
        self.followed_counts[namespace, via] = self.followed_counts.get((namespace, via), 0) + 1

    def follow_by_go(self, namespace):
        for line in self.helper.stream_lines("follow", namespace=namespace, fromRound=1):
            self.record_followed(namespace, "go", line)

    def follow_by_cli(self, namespace):
        process = subprocess.Popen([self.network.options.binary, "list", "--follow", "--json", "--from-round=1", "--namespace", namespace, "--network",
                                    self.network.client_file], stdout=subprocess.PIPE, env=self.network.environment,
                                   stderr=open(self.network.directory / "logs" / f"follower-{namespace}.log", "wb"))
        self.follower_processes.append(process)
        for line in process.stdout:
            self.record_followed(namespace, "cli", json.loads(line))
        if not self.followers_stopped.is_set():
            self.record_followed(namespace, "cli", {"exit_code": process.wait()})

    def follow_by_events(self, namespace):
        """Moves to another gateway or member after a random count of lines, or 20 s of silence."""
        last_id = None
        while not self.followers_stopped.wait(0.05):
            server = self.random.choice(self.random.choice([self.network.gateways, self.network.members]))
            connection, fields = http.client.HTTPConnection(server.address, timeout=20), {}
            try:
                connection.request("GET", f"/v1/namespaces/{namespace}/events?include=data&from_round=1", headers={"Last-Event-ID": last_id} if last_id else {})
                response = connection.getresponse()
                if response.status not in (200, 503):
                    self.record_followed(namespace, "events", {"server": server.name, "body": response.read()})
                for line in itertools.islice(response if response.status == 200 else [], self.random.choice([30, 300, 3000])):
                    name, _, value = line.decode().rstrip("\n").partition(": ")
                    fields[name] = value
                    if line == b"\n":
                        if "data" in fields and fields.get("event") != "cursor":
                            self.record_followed(namespace, "events", json.loads(fields["data"]))
                        last_id, fields = fields.get("id", last_id), {}
            except (OSError, http.client.HTTPException):
                pass  # The next connection resumes.
            finally:
                connection.close()

    # Reads of entries.

    def read_entry(self, via, reference, has_range, purpose="load"):
        total_length, server, archive, start = parse_reference(reference)[1], None, None, time.time()
        offset = self.random.randrange(total_length) if has_range else 0
        length = self.random.randint(1, total_length - offset) if has_range else total_length
        if via.startswith("cli"):
            archive = self.random.choice(list(self.network.archives)) if via == "cli-archive" else None
            exit_code, output, errors = self.network.run_command(
                "fetch", reference, "--network", self.network.client_file, "--output=-", *([f"--offset={offset}", f"--length={length}"] if has_range else []),
                *(["--archive", self.network.archives[archive]] if archive else []))
            outcome, digest = describe_exit(exit_code, errors), compute_digest(output)
        elif via == "go":
            lines, outcome = self.helper.call_operation("fetch-range", references=[reference], offset=offset, length=length)
            archive, digest = "s3", lines[0]["digest"]
        else:
            server = self.random.choice({"gateway": self.network.gateways, "alt-da": [self.network.alt_da], "member": self.network.list_nodes()}[via])
            archive = {"gateway": server.name.removeprefix("gateway-"), "alt-da": "s3"}.get(via)
            reply = send_request(server.address, f"/get/{ALT_DA_PREFIX}{reference[2:]}" if via == "alt-da" else f"/v1/data/{reference}",
                                 headers={"Range": f"bytes={offset}-{offset + length - 1}"} if has_range else {})
            outcome, digest = reply.get_outcome(), compute_digest(reply.body)
        self.record.add_event("read", via=via, purpose=purpose, server=server and server.name, archive=archive, start=start,
                              reference=self.record.intern_reference(reference), offset=offset, length=length, digest=digest, **outcome)

    def read_random_entry(self, via):
        if submission := self.choose_acknowledged():
            self.read_entry(via, self.random.choice(submission["references"]), via != "alt-da" and self.random.random() < 0.4)

    def read_all_entries(self, purpose):
        """Reads every acknowledged reference with a new Go client that has the S3 archive."""
        helper, start = Helper(self.network.options, self.network.client_file, self.network.archives["s3"], self.network.environment), time.time()
        references = [reference for submission in self.acknowledged for reference in submission["references"]]
        lines, outcome = helper.call_operation("fetch-all", references=references)
        helper.stop_process()
        self.record.add_event("bulk_read", purpose=purpose, start=start, references=list(map(self.record.intern_reference, references)),
                              digests=[line["digest"][:16] for line in lines], **outcome)

    def verify_certificate(self, via, reference, purpose="load"):
        path, server, archive, start = self.network.directory / "inputs" / f"certificate-{threading.get_ident()}", None, None, time.time()
        if via.startswith("cli"):
            archive = "s3" if via == "cli-archive" else None
            exit_code, document, errors = self.network.run_command("certificate", reference, "--network", self.network.client_file, "--output=-",
                                                                   *(["--archive", self.network.archives[archive]] if archive else []))
            outcome = describe_exit(exit_code, errors)
        else:
            server = self.random.choice(self.network.gateways if via == "gateway" else self.network.members)
            archive = server.name.removeprefix("gateway-") if via == "gateway" else None
            reply = send_request(server.address, f"/v1/data/{reference}/certificates")
            outcome, document = reply.get_outcome(), reply.body
        verified = None
        if outcome["code"] == "ok":
            path.write_bytes(document)
            exit_code, output, errors = self.network.run_command("verify", path, "--offline", "--json", "--network", self.network.client_file)
            verified = {key: json.loads(output)[key] for key in ("reference", "namespace")} if exit_code == 0 else {"error": errors}
        self.record.add_event("certificate", via=via, purpose=purpose, server=server and server.name, archive=archive, start=start,
                              reference=self.record.intern_reference(reference), verified=verified, **outcome)

    def verify_random_certificate(self):
        if submission := self.choose_acknowledged():
            self.verify_certificate(self.random.choice(["cli", "cli-archive", "gateway", "member"]), self.random.choice(submission["references"]))

    # Probes of single nodes.

    def record_header(self, node, number, header_hash=None):
        header = header_hash not in self.header_hashes and node.get_json(f"/v1/rounds/{number}/header" + (f"?header_hash={header_hash}" if header_hash else ""))
        if header and header["header_hash"] not in self.header_hashes:
            self.record.add_event("header", server=node.name, round=number, header_hash=header["header_hash"], encoded=header["encoded"])
            self.header_hashes.add(header["header_hash"])

    def record_new_headers(self):
        if running := [node for node in self.network.publishers + self.network.full_nodes if node.is_running()]:
            node = self.random.choice(running)
            latest_round = node.get_json("/v1/node").get("latest_round", 0)
            for number in range(min(self.latest_round, latest_round), latest_round + 1):
                self.record_header(node, number)
            self.latest_round = max(self.latest_round, latest_round)

    def probe_status(self, node):
        start, reply = time.time(), send_request(node.address, "/v1/node", timeout_seconds=10)
        status = reply.parse_json() if reply.status == 200 else {}
        fields = ["node_id", "advertised_columns", "is_custody_provisional", "oldest_round", "missing_column_count", "max_group_count", "backfill"]
        self.largest_store_bytes = max(self.largest_store_bytes, status.get("disk_used_bytes", 0))
        self.record.add_event("status", server=node.name, start=start, **{field: status.get(field) for field in fields}, **reply.get_outcome())
        return status

    def probe_verdict(self, node, number):
        start, reply = time.time(), send_request(node.address, f"/v1/rounds/{number}", timeout_seconds=10)
        verdict = reply.parse_json() if reply.status == 200 else {}
        self.record.add_event("verdict", server=node.name, start=start, round=number, verdict=verdict, **reply.get_outcome())
        if "header_hash" in verdict:
            self.record_header(node, number, verdict["header_hash"])
        return verdict.get("status") == "accepted" or reply.code == "expired"

    def probe_column(self, node, number, index):
        start = time.time()
        reply = send_request(node.address, f"/v1/rounds/{number}/columns/{index}", headers={"Accept": "application/octet-stream"}, timeout_seconds=10)
        header_hash = digest = None
        if reply.status == 200:
            header_hash, digest = reply.headers["Colonnade-Header-Hash"], compute_digest(reply.body)
            self.record_header(node, number, header_hash)
            if digest not in self.column_digests:
                self.column_digests.add(digest)
                self.record.add_event("column_bytes", digest=digest, data=encode_base64(reply.body))
        self.record.add_event("column", server=node.name, start=start, round=number, index=index, header_hash=header_hash, digest=digest, **reply.get_outcome())
        return reply.status == 200

    def probe_random_node(self):
        node = self.random.choice(self.network.list_nodes())
        if not node.is_running() or not (status := self.probe_status(node)):
            return
        earlier_rounds, latest_round = self.probed_rounds.setdefault(node.name, [1]), max(self.latest_round, status["latest_round"])
        for number in {max(1, latest_round - self.random.randrange(3)), self.random.choice(earlier_rounds[-30:]),
                       self.random.randint(max(1, min(status["oldest_round"], latest_round) - 3), latest_round)}:
            self.probe_verdict(node, number)
            self.probe_column(node, number, self.random.choice(self.random.choice([status["advertised_columns"]] * 4 + [None]) or range(128)))
            earlier_rounds.append(number)
