"""Shows that the checker can fail: it changes one event of a real record at a time, and expects a further violation."""

import base64
import collections

from checker import Checker
from common import encode_base64


def flip_bit(text):
    data = base64.b64decode(text)
    return encode_base64(data[:100] + bytes([data[100] ^ 1]) + data[101:])


def list_falsifications(checked):
    """Returns the promise, the kind of event, a condition, and the changed fields. The last event that meets the condition is changed."""
    app_entries, has_expiry = checked.final_lists["app"], checked.scenario["retention_seconds"] < 3600
    keyed_entry = next(entry for entry in app_entries if checked.sources[checked.parsed_references[entry[0]][2]][0]["key"] and entry[0] in checked.acknowledged_at)
    accepted_at, advertised = {}, {event["server"]: event["advertised_columns"] or [] for event in checked.events["status"] if event["end"] < checked.destroyed_at}
    for event in checked.events["verdict"]:
        if event["verdict"].get("status") == "accepted":
            accepted_at.setdefault((event["server"], event["verdict"]["accepted_at"]), event["end"])

    def is_ok(event):
        return event["code"] == "ok"

    def is_healthy(event):
        return is_ok(event) and event["end"] < checked.destroyed_at and not checked.is_in_fault(event)

    def is_final(namespace):
        return lambda event: event["purpose"] == "final" and event["namespace"] == namespace

    def is_retry(event):
        return is_ok(event) and checked.acknowledged_at[event["references"][0]] < event["start"]

    def is_accepted_again(event):
        return is_healthy(event) and accepted_at.get((event["server"], event["verdict"].get("accepted_at")), event["end"]) < event["start"] and (
            event["verdict"].get("sampled_columns") and checked.headers[event["verdict"]["header_hash"]]["commitments"])

    def is_long_list(*vias):
        return lambda event: event["via"] in vias and event["purpose"] == "load" and len(event["entries"]) > 2 and (event["from_round"] or 0) > 1

    def omit_entry(index):
        return lambda event: {"entries": [entry for entry in event["entries"] if entry is not event["entries"][index]]}

    def set_fields(**fields):
        return lambda _: fields

    return [
        ("ACC-1", "verdict", is_accepted_again, lambda event: {"verdict": event["verdict"] | {"status": "pending"}}),
        ("ACC-2", "verdict", is_accepted_again, lambda event: {"verdict": event["verdict"] | {"sampled_columns": event["verdict"]["custody_columns"][:8]}}),
        ("ACC-4", "verdict", checked.is_round_of_minority, lambda event: {"verdict": event["verdict"] | {"status": "accepted"}}),
        ("SERVE-1", "column_bytes", lambda event: event["data"], lambda event: {"data": flip_bit(event["data"])}),
        ("SERVE-1", "header", bool, lambda event: {"encoded": event["encoded"][:-8] + "00000000"}),
        ("SERVE-2", "column", lambda event: is_healthy(event) and event["index"] in advertised[event["server"]], set_fields(status=404, code="not_custodied")),
        ("SERVE-3", "column", is_healthy, set_fields(status=0, code="timeout")),
        ("CUST-2", "status", is_healthy, lambda event: {"advertised_columns": event["advertised_columns"][1:]}),
        ("REBUILD-1", "deadline", lambda event: event["promise"] == "REBUILD-1", lambda event: {"start": event["end"] - 25}),
        ("EXPIRY-1", "column", lambda event: is_healthy(event) and not checked.may_have_expired(event["round"], event["end"]), set_fields(status=410, code="expired")),
        ("ACK-2", "list", is_final("app"), omit_entry(app_entries.index(keyed_entry))),
        ("ACK-4", "attempt", lambda event: event["code"] == "standby" and not event["is_conflict"], set_fields(status=422, code="idempotency_key_reused")),
        ("KEY-1", "attempt", is_retry, lambda event: {"references": [index - 1 for index in event["references"]]}),
        ("KEY-2", "attempt", lambda event: event["is_conflict"] and event["status"] == 422, set_fields(status=200, code="ok")),
        ("KEY-3", "list", is_final("app"), lambda event: {"entries": event["entries"] + [keyed_entry]}),
        ("BATCH-1", "attempt", lambda event: len(event["references"]) > 1, lambda event: {"references": event["references"][::-1]}),
        ("BATCH-2", "list", is_final("batches"), omit_entry(1)),
        ("LIST-2", "list", is_final("app"), lambda event: {"entries": event["entries"][1:] + event["entries"][:1]}),
        ("LIST-3", "list", lambda event: is_healthy(event) and event["is_complete"] and len(event["entries"]) > 1 and (
            checked.acknowledged_at.get(event["entries"][1][0], event["end"]) < event["start"]), lambda event: {"entries": event["entries"][:1]}),
        ("INDEX-1", "list", is_long_list("cli", "go"), omit_entry(0)),
        ("GATEWAY-2", "list", is_long_list("gateway"), omit_entry(1)),
        ("GATEWAY-3", "followed", lambda event: event["via"] == "events", lambda event: {"entry": [event["entry"][0] - 1, None, None]}),
        ("READ-1", "read", is_ok, set_fields(digest="0" * 64)),
        ("RECOVER-1", "read", is_healthy, set_fields(status=503, code="unavailable")),
        ("RECOVER-4", "read", is_ok, set_fields(status=404, code="unknown")),
        ("CERT-1", "certificate", is_ok, set_fields(verified={"error": "invalid certificate"})),
        ("TOKEN-3", "attempt", lambda event: is_ok(event) and checked.submissions[event["id"]]["namespace"] == "app", set_fields(status=401, code="unauthorized")),
        ("TOKEN-4", "revocation", lambda event: event["is_confirmed"], set_fields(start=0, end=1)),
        ("ARCHIVE-1", "list", lambda event: event["purpose"] == "archive" and event["entries"], omit_entry(-1)),
        ("ARCHIVE-3", "list", lambda event: event["purpose"] == "damaged" and len(event["entries"]) > 2, omit_entry(1)),
        *[("ARCHIVE-4", "read", lambda event: is_ok(event) and event["archive"] == "s3", set_fields(status=410, code="expired"))] * has_expiry,
        *[("INVITE-1", "admission", bool, set_fields(admitted_codes=["own", "shared", "shared"]))] * bool(checked.events["admission"]),
        *[("CONSENT-1", "offer", lambda event: event["code"] == "consent_missing", set_fields(code="ok"))] * bool(checked.events["offer"]),
    ]


def try_all(events, helper, checked):
    """Returns the promises of the detected and of the undetected falsifications. One without a suitable event is undetected."""
    if not checked.events["completion"]:
        return [], ["all, because the record is incomplete"]
    detected, undetected, counts = [], [], collections.Counter(violation[0] for violation in checked.violations)
    for promise, kind, is_suitable, get_changes in list_falsifications(checked):
        target = next(filter(is_suitable, reversed(checked.events[kind])), None)
        falsified = [event | get_changes(event) if event is target else event for event in events]
        count = sum(violation[0] == promise for violation in Checker(falsified, helper).check_record().violations)
        (detected if count > counts[promise] else undetected).append(promise)
    return detected, undetected
