"""What the recorder and the checker share: the record's file, the generated data and HTTP."""

import base64
import dataclasses
import hashlib
import http.client
import json
import subprocess
import threading
import time

CELL_AND_PROOF_BYTES, ROW_PAYLOAD_BYTES = 2048 + 48, 4096 * 31


def log_message(message):
    print(time.strftime("%H:%M:%S"), message, flush=True)


def generate_data(submission_id, entry_index, length):
    """Returns an entry's bytes, so that the record needs only their ID and length."""
    return hashlib.shake_128(f"{submission_id}/{entry_index}".encode()).digest(length)


def compute_digest(data):
    return hashlib.sha256(data).hexdigest()


def encode_base64(data):
    return base64.b64encode(data).decode()


def parse_reference(text):
    """Returns the first round, the length and the digest, as docs/protocol.md defines them."""
    encoded = bytes.fromhex(text[2:])
    return int.from_bytes(encoded[1:9], "big"), int.from_bytes(encoded[45:53], "big"), encoded[53:85].hex()


def wait_until(description, is_met, timeout_seconds=120):
    deadline = time.time() + timeout_seconds
    while not (result := is_met()):
        if time.time() > deadline:
            raise TimeoutError(f"not met within {timeout_seconds} s: {description}")
        time.sleep(0.1)
    return result


class Record:
    """A file with one JSON event on each line. Events name a reference by its index among the `reference` events."""

    def __init__(self, path):
        self.file, self.lock, self.reference_indexes = open(path, "w", buffering=1), threading.RLock(), {}

    def add_event(self, kind, **fields):
        line = json.dumps({"kind": kind, "end": time.time(), **fields}, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")

    def intern_reference(self, text):
        with self.lock:
            if text not in self.reference_indexes:
                self.reference_indexes[text] = len(self.reference_indexes)
                self.add_event("reference", text=text)
            return self.reference_indexes[text]


@dataclasses.dataclass
class Reply:
    """`code` is `ok`, the server's error code, or with `status` 0, `timeout` or `disconnected`."""

    status: int
    code: str
    message: str = ""
    body: bytes = b""
    headers: object = None

    def parse_json(self):
        return json.loads(self.body)

    def get_outcome(self):
        return {"status": self.status, "code": self.code, "message": self.message[:400]}


def send_request(address, path, body=None, headers=None, timeout_seconds=100, method=None):
    connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
    try:
        connection.request(method or ("GET" if body is None else "POST"), path, body, headers or {})
        response = connection.getresponse()
        reply = Reply(response.status, "ok", body=response.read(), headers=response.headers)
    except (OSError, http.client.HTTPException) as error:
        return Reply(0, "timeout" if isinstance(error, TimeoutError) else "disconnected", repr(error)[:100])
    finally:
        connection.close()
    if reply.status >= 400:
        try:
            reply.code, reply.message = reply.parse_json()["error"], reply.parse_json()["message"]
        except (ValueError, KeyError):
            reply.code = reply.headers.get("Colonnade-Error", "malformed_error")
            reply.message = reply.headers.get("Colonnade-Error-Message", reply.body.decode(errors="replace"))
    return reply


class Helper:
    """The process of _helper/main.go, which has one long-lived Go client."""

    def __init__(self, options, network_file, archive="", environment=None):
        self.process = subprocess.Popen([options.helper, options.trusted_setup, network_file, archive],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment)
        self.address = self.process.stdout.readline().decode().strip()

    def stream_lines(self, operation, **parameters):
        connection = http.client.HTTPConnection(self.address)
        try:
            connection.request("POST", f"/{operation}", json.dumps(parameters, default=encode_base64))
            yield from map(json.loads, connection.getresponse())
        finally:
            connection.close()

    def call_operation(self, operation, **parameters):
        """Returns the lines with values, and the outcome."""
        *lines, outcome = self.stream_lines(operation, **parameters)
        return lines, {"status": 200 if outcome["code"] == "ok" else 0, "message": "", **outcome}

    def stop_process(self):
        self.process.stdin.close()
        self.process.wait()
