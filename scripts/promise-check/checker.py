"""Checks a record against the promises. It uses only the record, and formats that docs/protocol.md specifies.

Each rule names a promise of journal/runs/promise-list.md. A rule with a condition that no event met makes the run incomplete.
"""

import bisect
import collections
import datetime
import functools
import hashlib
import json
import math

import common
from common import compute_digest, generate_data
from network import DIRECTORY_ARCHIVE_NAMESPACES

# After a fault, this much time is left for reconnection, before the rules for a healthy network apply again.
RECOVERY_SECONDS = 10
# During these faults, the data or the archive is out of every reader's reach for some time.
OUTAGE_FAULTS = {"kill_all_nodes", "interrupt_s3_server", "isolate_readers_with_minority", "rebuild_lost_columns"}
REQUIRED_PROMISES = ("ACC-1 ACC-2 ACC-4 ACC-5 ACK-2 ACK-3 ACK-4 ARCHIVE-1 ARCHIVE-2 ARCHIVE-3 BATCH-1 BATCH-2 CERT-1 CUST-1 CUST-2 GATEWAY-2 GATEWAY-3 "
                     "INDEX-1 KEY-1 KEY-2 KEY-3 LIST-1 LIST-2 LIST-3 READ-1 REBUILD-1 RECOVER-1 SERVE-1 SERVE-2 TOKEN-4").split()


def load_record(path):
    with open(path) as record:
        return [json.loads(line) for line in record if line.endswith("\n")]


parse_reference = functools.cache(common.parse_reference)


@functools.cache
def compute_custody(node_id, count):
    """PeerDAS's get_custody_groups."""
    value, columns = int(node_id, 16), set()
    while len(columns) < count:
        columns.add(int.from_bytes(hashlib.sha256((value % 2**256).to_bytes(32, "little")).digest()[:8], "little") % 128)
        value += 1
    return columns


@functools.cache
def compute_range_digest(submission_id, entry_index, offset, length):
    return compute_digest(generate_data(submission_id, entry_index, offset + length)[offset:])


def parse_header(text):
    encoded = bytes.fromhex(text[2:])
    row_count = int.from_bytes(encoded[81:83], "big")
    commitments = encoded[len(encoded) - 64 - 48 * row_count:-64]
    return {"round": int.from_bytes(encoded[33:41], "big"), "released_at": int.from_bytes(encoded[73:81], "big") / 1e9, "term": encoded[84:172],
            "hash": hashlib.sha256(encoded[:-64]).digest(), "signature": encoded[-64:],
            "commitments": [commitments[offset:offset + 48] for offset in range(0, len(commitments), 48)]}


def is_overlapping(event, start, end):
    return event["start"] <= end and start <= event["end"]


def is_prefix(entries, expected_entries):
    return len(entries) <= len(expected_entries) and all(
        entry[0] == expected[0] and entry[1] in (None, expected[1]) for entry, expected in zip(entries, expected_entries))


class Checker:
    # The results of cryptographic checks, which the falsified copies of a record share.
    verification_results = {}

    def __init__(self, events, helper):
        self.helper, self.scenario, self.violations, self.check_counts, self.notes = helper, events[0], [], collections.Counter(), collections.Counter()
        self.events = collections.defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.references = [event["text"] for event in self.events["reference"]]
        self.parsed_references = list(map(parse_reference, self.references))
        self.submissions = {event["id"]: event for event in self.events["submission"]}
        self.sources = {compute_range_digest(submission["id"], index, 0, length): (submission, index)
                        for submission in self.submissions.values() for index, length in enumerate(submission["lengths"])}
        self.attempts = collections.defaultdict(list)
        for attempt in self.events["attempt"]:
            self.attempts[attempt["id"]].append(attempt)
        self.acknowledged_at = {}
        for attempt in self.events["attempt"]:
            for reference in attempt["references"]:
                self.acknowledged_at.setdefault(reference, attempt["end"])
        self.headers = {event["header_hash"]: parse_header(event["encoded"]) for event in self.events["header"]}
        self.releases = sorted((header["round"], header["released_at"]) for header in self.headers.values())
        self.final_lists = {event["namespace"]: event["entries"] for event in self.events["list"] if event["purpose"] == "final"}
        # No fault removes an ordinary member or lowers its count, so the founders' columns are a lower bound.
        self.covered_columns = set().union(*(compute_custody(*item) for event in self.events["founders"] for item in event["group_counts"].items()))
        self.actions = collections.defaultdict(list)
        for event in self.events["process"]:
            self.actions[event["name"]].append(event)
        self.destroyed_at = min((event["start"] for event in self.events["destruction"]), default=math.inf)
        self.ended_at = min((event["start"] for event in self.events["fault"] if event["name"] == "rebuild_lost_columns"), default=math.inf)

    def require(self, promise, is_kept, description, event=None):
        self.check_counts[promise] += 1
        if not is_kept:
            shown = {key: f"{len(value)} items" if isinstance(value, list) and len(value) > 8 else value for key, value in (event or {}).items()}
            when = datetime.datetime.fromtimestamp(event["end"]).strftime("%H:%M:%S.%f")[:-3] if event else ""
            self.violations.append((promise, description, f"{when} {json.dumps(shown)[:900]}"))
        return is_kept

    def check_record(self):
        for check_events in [self.check_run, self.check_headers, self.check_columns, self.check_statuses, self.check_verdicts, self.check_replies,
                             self.check_final_lists, self.check_lists, self.check_followers, self.check_reads, self.check_operations]:
            check_events()
        required = REQUIRED_PROMISES + ["EXPIRY-1", "EXPIRY-2", "ARCHIVE-4"] * (self.scenario["retention_seconds"] < 3600)
        unexercised = [promise for promise in required if not self.check_counts[promise]]
        self.require("RUN", not unexercised, f"no event exercised {unexercised}")
        return self

    def format_report(self):
        lines = ["Checks: " + ", ".join(f"{promise} {count}" for promise, count in sorted(self.check_counts.items()) if count),
                 "Observations: " + ", ".join(f"{name}: {count}" for name, count in sorted(self.notes.items()))]
        grouped = collections.defaultdict(list)
        for promise, description, details in self.violations:
            grouped[promise, description].append(details)
        for (promise, description), details in grouped.items():
            lines += [f"VIOLATION of {promise}, {len(details)} times: {description}"] + [f"    {detail}" for detail in details[:3]]
        return "\n".join(lines + [f"Violations: {len(self.violations)}"])

    # The state of the network at an event.

    def was_up(self, event):
        """Reports whether the event's server ran throughout it."""
        actions = [action for action in self.actions[event.get("server")] if action["end"] <= event["end"] and action["action"] != "corrupt_disk"]
        return not event.get("server") or (bool(actions) and actions[-1]["action"] == "up" and actions[-1]["end"] <= event["start"])

    def count_disk_resets(self, event):
        return sum(action["action"] in ("reset_disk", "corrupt_disk") and action["end"] <= event["end"] for action in self.actions[event["server"]])

    def is_in_fault(self, event, names=None):
        return any(is_overlapping(event, fault["start"], fault["end"] + RECOVERY_SECONDS) for fault in self.events["fault"] if not names or fault["name"] in names)

    def is_server_isolated(self, event):
        """Reports whether the event's server is a node that was in a minority, paused or starting."""
        return (any(event.get("server") in partition["minority"] and is_overlapping(event, partition["start"], partition["end"] + RECOVERY_SECONDS)
                    for partition in self.events["partition"])
                or (event["via"] == "member" and not self.was_up(event | {"start": event["start"] - RECOVERY_SECONDS})))

    def is_round_of_minority(self, event):
        """Reports whether a verdict's node has received nothing from the majority since before the round's release."""
        header = self.headers.get(event["verdict"].get("header_hash"))
        return header and any(event["server"] in partition["minority"] and "inbound" in partition["directions"]
                              and partition["effective_at"] < header["released_at"] and event["end"] < partition["end"] for partition in self.events["partition"])

    def may_have_expired(self, number, at):
        """Uses the release of the nearest earlier round if the record lacks the header."""
        index = bisect.bisect_left(self.releases, (number, 0))
        index -= index == len(self.releases) or (index > 0 and self.releases[index][0] != number)
        return bool(self.releases) and at >= self.releases[index][1] + self.scenario["retention_seconds"]

    # The rules.

    def check_run(self):
        self.require("RUN", self.events["completion"], "the scenario did not reach its end")
        for event in self.events["recorder_error"]:
            self.require("RUN", False, event["message"])
        for event in self.events["process"]:
            self.require("CRASH", event["action"] != "exit", "a process exited by itself", event)
        for event in self.events["deadline"]:
            seconds = event["end"] - event["start"]
            self.notes[f"seconds for {event['promise']}"] = max(self.notes[f"seconds for {event['promise']}"], round(seconds, 1))
            self.require(event["promise"], event["is_reached"] and seconds <= event["deadline_seconds"], f"missed: {event['description']}", event)
        self.notes |= {"acknowledged entries": len(self.acknowledged_at), "submission requests": len(self.events["attempt"]),
                       "rounds": len({header["round"] for header in self.headers.values()}), "terms": len({header["term"] for header in self.headers.values()})}

    def verify_once(self, key, operation, **parameters):
        if key not in self.verification_results:
            self.verification_results[key] = self.helper.call_operation(operation, **parameters)[1]["code"] == "ok"
        return self.verification_results[key]

    def check_headers(self):
        keys, hashes = [bytes.fromhex(event["text"]) for event in self.events["publisher_key"]], {}
        for event in self.events["header"]:
            header = self.headers[event["header_hash"]]
            is_signed = any(self.verify_once((key, event["encoded"]), "verify-signature", publicKey=key, signature=header["signature"],
                                             message=b"colonnade/header/v1" + header["hash"]) for key in keys)
            self.require("SERVE-1", is_signed and "0x" + header["hash"].hex() == event["header_hash"] and header["round"] == event["round"], "a wrong header", event)
            self.require("ACK-3", hashes.setdefault((header["round"], header["term"]), header["hash"]) == header["hash"], "two headers of one number and term", event)

    def check_columns(self):
        bodies, served = {event["digest"]: event["data"] for event in self.events["column_bytes"]}, collections.defaultdict(list)
        for event in self.events["column"]:
            if event["code"] == "ok" and event["header_hash"] in self.headers:
                served[event["header_hash"]].append(event)
            elif event["code"] == "ok":
                self.notes["columns without a header"] += 1
        for header_hash, events in served.items():
            header, columns = self.headers[header_hash], {event["index"]: bodies[event["digest"]] for event in events}
            is_valid = self.verify_once((header_hash, *columns.items()), "verify-columns", commitments=header["commitments"], columns=columns)
            for event in events:
                self.require("SERVE-1", is_valid and header["round"] == event["round"] and bodies[event["digest"]] == columns[event["index"]],
                             "a column of this header does not match it", event)

    def check_statuses(self):
        """Follows each node's advertisement, and checks the replies for its columns against it."""
        advertised = collections.defaultdict(lambda: (set(), 0, 0))  # The columns, when they were seen, and the count of disk resets by then.
        for event in sorted(self.events["status"] + self.events["column"] + self.events["verdict"], key=lambda event: event["end"]):
            columns, seen_at, reset_count = advertised[event["server"]]
            self.require("SERVE-3", event["status"] or not self.was_up(event), "a running node did not answer within 10 s", event)
            if event["code"] == "expired" or (event.get("oldest_round") or 0) > 1:
                self.require("EXPIRY-1", self.may_have_expired(event.get("round") or event["oldest_round"] - 1, event["end"]), "a round expired early", event)
            elif event["kind"] == "column" and event["status"]:
                is_advertised = event["index"] in columns and event["start"] > seen_at
                self.require("SERVE-2", event["code"] in ("ok", "backfilling") or (event["code"] == "not_custodied" and not is_advertised), "a wrong refusal", event)
            if event["kind"] != "status" or event["advertised_columns"] is None:
                continue
            shown = set(event["advertised_columns"])
            self.require("CUST-1", len(shown) >= 8 and shown == compute_custody(event["node_id"], len(shown)), "the columns are not those of the node ID", event)
            is_recovering = event["is_custody_provisional"] and self.count_disk_resets(event) > reset_count
            self.require("CUST-2", shown >= columns or is_recovering or event["start"] < seen_at, "the advertised set shrank", event)
            if shown >= columns and not event["is_custody_provisional"]:
                advertised[event["server"]] = (shown, event["end"] if shown > columns else seen_at, self.count_disk_resets(event))
        if self.scenario["retention_seconds"] < 3600:
            last_statuses = {event["server"]: event for event in self.events["status"] if event["code"] == "ok" and event["end"] < self.destroyed_at}
            for event in last_statuses.values():  # The bound allows for outages, in which no time counts, and for gaps, which close a window late.
                self.require("EXPIRY-2", not self.may_have_expired(event["oldest_round"], event["end"] - 2 * self.scenario["retention_seconds"])
                             and event["oldest_round"] > 1, "a node retains three windows", event)

    def check_verdicts(self):
        node_ids, accepted = {event["server"]: event["node_id"] for event in self.events["status"] if event["node_id"]}, {}
        for event in self.events["verdict"]:
            verdict, key = event["verdict"], (event["server"], event["round"], self.count_disk_resets(event))
            first, is_accepted = accepted.get(key), verdict.get("status") == "accepted"
            if first and verdict and first["end"] < event["start"] and verdict.get("header_hash") in (None, first["verdict"]["header_hash"]):
                self.require("ACC-1", all(verdict.get(field) == first["verdict"].get(field) for field in ("status", "accepted_at", "sampled_columns")),
                             "an accepted verdict changed", event)
            header = self.headers.get(verdict.get("header_hash"))
            if self.is_round_of_minority(event):
                self.require("ACC-4", not is_accepted, "a minority accepted a round that was released during the partition", event)
            if is_accepted and self.was_up(event):
                accepted.setdefault(key, event)
                custody, samples = set(verdict.get("custody_columns", [])), set(verdict.get("sampled_columns", []))
                if header and header["commitments"] and event["server"] in node_ids:
                    self.require("ACC-2", len(custody) >= 8 and custody == compute_custody(node_ids[event["server"]], len(custody))
                                 and len(samples - custody) == len(samples) == min(8, 128 - len(custody)), "wrong custody or samples", event)

    def check_replies(self):
        revocations = {event["token"]: event for event in self.events["revocation"]}
        for submission in self.submissions.values():
            revocation, first = revocations.get(submission["token"]), None
            for attempt in self.attempts[submission["id"]]:
                self.notes[f"submissions answered {attempt['code']}"] += 1
                if revocation and revocation["is_confirmed"] and attempt["start"] > revocation["end"]:
                    self.require("TOKEN-4", attempt["code"] != "ok", "a revoked token got an acknowledgement", attempt)
                if attempt["code"] == "unauthorized":
                    self.require("TOKEN-3", revocation and attempt["end"] > revocation["start"], "a valid token got 401", attempt)
                elif attempt["is_conflict"]:
                    self.require("KEY-2", attempt["status"] in (0, 422, 503), "a used key took other bytes", attempt)
                elif attempt["code"] == "ok":
                    first = first or attempt
                    self.check_acknowledgement(submission, attempt, first)
                else:
                    self.require("ACK-4", attempt["status"] in (0, 503) and attempt["code"] != "idempotency_key_reused", "an error that is not retryable", attempt)
                    if attempt["via"] not in ("http", "http-without-key") and not attempt["is_abandoned"] and attempt["end"] < self.destroyed_at:
                        self.require("GATEWAY-1", self.is_in_fault(attempt), "a submission failed in a healthy network", attempt)
                if not attempt["is_abandoned"] and attempt["end"] < self.destroyed_at:
                    self.require("ACK-4", attempt["end"] - attempt["start"] < 99, "no reply within 99 s", attempt)

    def check_acknowledgement(self, submission, attempt, first):
        expected = [(length, compute_range_digest(submission["id"], index, 0, length)) for index, length in enumerate(submission["lengths"])]
        self.require("BATCH-1" if len(expected) > 1 else "ACK-1", [self.parsed_references[index][1:] for index in attempt["references"]] == expected,
                     "the references do not name the submitted entries in order", attempt)
        if len(self.covered_columns) >= 120:
            self.require("KEY-4", not attempt["is_reduced"], "an acknowledgement has reduced durability although the members cover the columns", attempt)
        if attempt is not first:
            self.require("KEY-1", attempt["references"] == first["references"], "a retry got another reference", attempt)

    def count_allowed_copies(self, submission):
        return len(self.attempts[submission["id"]]) if submission["via"] == "http-without-key" else 1

    def check_final_lists(self):
        revocations, self.positions = {event["token"]: event for event in self.events["revocation"] if event["is_confirmed"]}, {}
        for namespace, entries in self.final_lists.items():
            copies, latest_start = collections.defaultdict(list), 0
            for position, (reference, _, _) in enumerate(entries):
                self.positions[reference] = position
                submission, index = self.sources.get(self.parsed_references[reference][2], ({}, 0))
                if not self.require("LIST-1", submission.get("namespace") == namespace, f"an entry of {namespace} was never submitted to it"):
                    continue
                copies[submission["id"]].append(index)
                self.require("LIST-2", self.acknowledged_at.get(reference, math.inf) > latest_start, "an entry follows one that was sent after its acknowledgement", submission)
                latest_start = max(latest_start, submission["end"])
                if revocation := revocations.get(submission["token"]):
                    self.require("TOKEN-4", submission["end"] < revocation["end"], "a revoked token's entry is listed", submission)
            for submission_id, indexes in copies.items():
                submission = self.submissions[submission_id]
                if len(submission["lengths"]) > 1:
                    self.require("BATCH-2", indexes == list(range(len(indexes))), "a batch is not listed once and in order", submission)
                else:
                    self.require("KEY-3", len(indexes) <= self.count_allowed_copies(submission), "an entry is listed too often", submission)
        for attempt in self.events["attempt"] if self.final_lists else []:
            if attempt["references"]:
                self.require("ACK-2", all(reference in self.positions for reference in attempt["references"]), "an acknowledged entry is not in the final list", attempt)

    def check_entry_data(self, entries, event):
        self.require("READ-1", all(digest in (None, self.parsed_references[reference][2][:16]) for reference, _, digest in entries), "a list has wrong data", event)

    def check_failure(self, event, number, namespace):
        """Checks the error of a list, read or certificate request that starts at round `number`."""
        self.notes[f"{event['kind']} answered {event['code']}"] += 1
        is_archived = event["archive"] == "s3" or (event["archive"] == "directory" and namespace in DIRECTORY_ARCHIVE_NAMESPACES)
        if event["code"] == "ok":
            if is_archived and number and self.may_have_expired(number, event["start"] - self.scenario["retention_seconds"] / 4):
                self.check_counts["ARCHIVE-4"] += 1
        elif event["code"] == "expired":
            self.require("EXPIRY-1", self.may_have_expired(number or 1, event["end"]), "data expired early", event)
            self.require("ARCHIVE-4", not is_archived or not number, "archived data was reported as expired", event)
        elif event["code"] in ("unavailable", "backfilling", "timeout", "disconnected", "not_ready", "stopping"):
            is_excused = not self.was_up(event) or self.is_server_isolated(event) or self.is_in_fault(event, OUTAGE_FAULTS) or event["end"] > self.ended_at
            self.require("RECOVER-1", is_excused and event["purpose"] == "load", "a read failed although the data was in reach", event)
        else:
            self.require("RECOVER-4", False, "a final error without proof", event)

    def check_lists(self):
        for event in self.events["list"]:
            final, entries = self.final_lists.get(event["namespace"]), event["entries"]
            self.check_entry_data(entries, event)
            if final is None:
                continue
            first_position = bisect.bisect_left(final, event["from_round"] or 0, key=lambda entry: entry[1])
            if not event["from_round"]:  # The list may omit what has expired.
                expired_count = bisect.bisect_left(final, True, key=lambda entry: not self.may_have_expired(self.parsed_references[entry[0]][0], event["end"]))
                first_position = min(expired_count, self.positions.get(entries[0][0], 0)) if entries else expired_count
            promise = ("ARCHIVE-3" if event["purpose"] == "damaged" else "GATEWAY-2" if event["via"] in ("gateway", "member")
                       else "INDEX-1" if (event["from_round"] or 0) > 1 else "LIST-1")
            rest = final[first_position:]
            self.require(promise, is_prefix(entries, rest), "a list is no run of the final list", event)
            if event["purpose"] in ("archive", "damaged"):
                self.require("ARCHIVE-2", not event["is_complete"], "a list succeeded although no node could show its end", event)
                self.require("ARCHIVE-1", len(entries) == len(final) or event["purpose"] == "damaged", "the archive lacks entries", event)
                continue
            self.check_failure(event, event["from_round"], event["namespace"])
            self.require("RECOVER-1", event["is_complete"] or event["purpose"] == "load", "the survivors supplied no whole list", event)
            if event["is_complete"]:
                is_current = all(self.acknowledged_at.get(reference, math.inf) > event["start"] for reference, _, _ in rest[len(entries):])
                self.notes["lists that ended early during a fault"] += not is_current
                self.require("LIST-3", is_current or self.is_in_fault(event), "a list of a healthy network lacks an acknowledged entry", event)

    def check_followers(self):
        followed = collections.defaultdict(list)
        for event in self.events["followed"]:
            followed[event["namespace"], event["via"]].append(event["entry"])
        for event in self.events["follower_error"]:
            self.require("GATEWAY-3" if event["via"] == "events" else "LIST-1", event["end"] > self.ended_at, "a follower failed", event)
        self.require("RUN", len(followed) == 9, "a follower got no entry")
        for (namespace, via), entries in followed.items():
            self.check_entry_data(entries, None)
            if namespace in self.final_lists:
                self.require("GATEWAY-3" if via == "events" else "LIST-1", is_prefix(entries, self.final_lists[namespace]) and len(entries) == len(self.final_lists[namespace]),
                             f"the follower of {namespace} by {via} differs from the final list")

    def check_reads(self):
        for event in self.events["read"] + self.events["certificate"]:
            number, _, digest = self.parsed_references[event["reference"]]
            if digest not in self.sources:
                continue  # check_acknowledgement reports it.
            submission, index = self.sources[digest]
            self.check_failure(event, number, submission["namespace"])
            if event["via"] == "alt-da":
                self.require("ALTDA-2", (event["status"] == 404) == (event["code"] == "expired"), "404 is not reserved for expired data", event)
            if event["code"] == "ok" and event["kind"] == "read":
                self.require("READ-1", event["digest"] == compute_range_digest(submission["id"], index, event["offset"], event["length"]), "wrong bytes", event)
            elif event["code"] == "ok":
                self.require("CERT-1", event["verified"] == {"reference": self.references[event["reference"]], "namespace": submission["namespace"]},
                             "the certificate does not prove its reference", event)
        for event in self.events["bulk_read"]:
            self.require("ARCHIVE-1", event["digests"] == [self.parsed_references[index][2][:16] for index in event["references"]],
                         "the archive did not supply every acknowledged entry", event)

    def check_operations(self):
        for event in self.events["token_change"]:
            self.require("TOKEN-6", event["code"] in ("ok", "token_exists", "unknown_token"), "the operator's token was refused", event)
        for event in self.events["offer"]:
            if event["group_count"] > event["consented_count"]:
                self.require("CONSENT-1", event["code"] == "consent_missing", "an offer without consent was not refused", event)
        for event in self.events["status"]:
            if event["advertised_columns"] and not event["is_custody_provisional"]:
                self.require("CONSENT-1", len(event["advertised_columns"]) <= event["max_group_count"], "a node advertises more than its consent", event)
        for event in self.events["admission"]:
            self.require("INVITE-1", sorted(event["admitted_codes"]) == ["own", "shared"], "each valid code did not admit exactly one node", event)
