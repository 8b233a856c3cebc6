#!/usr/bin/env python3
"""Create a network with random identities (create), and assign its nodes to hosts (assign).

Hosts 0 and 1 run the publishers, and the next ones a full-custody node each. The others share the members in proportion to their speeds.
"""
import argparse
import base64
import heapq
import json
import secrets
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PUBLISHER_COUNT = 2
FIRST_PORT = 8000
HUB_MBIT_PER_MEMBER = 6.8
BOOTSTRAP_MEMBER_COUNT = 24
TOKEN_LENGTH = 26


def run_command(*arguments, **options):
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, **options)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def create_network(args):
    network, hub_mbit = ("--network", args.dir / "network.toml"), min(1000, HUB_MBIT_PER_MEMBER * args.members / args.full)
    links = [("publisher", 1000)] * PUBLISHER_COUNT + [("full", hub_mbit)] * args.full + [("member", 25)] * args.members
    run_command(args.colonnade, "network", "create", "--dir", args.dir, "--max-blobs", 48 // args.scale, "--stripe-rows", 8 // args.scale)

    def create_node(link):
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            reply = json.loads(run_command(args.colonnade, "init", "--json", *network, "--data-dir", directory))
            return dict({key: reply[key] for key in ("node_id", "public_key", "columns")},
                        role=link[0], mbit=link[1] / args.scale, key=Path(directory, "identity.key").read_bytes().hex())

    with ThreadPoolExecutor(8) as pool:
        nodes = list(pool.map(create_node, links))
    # A standby admits only the operator's token, which is the one in the first active publisher's file.
    (args.dir / "api-token").write_text(base64.b32encode(secrets.token_bytes(20)).decode()[:TOKEN_LENGTH])
    rows = ["Node ID,Stake"] + [node["node_id"] + ",32" for node in nodes]
    run_command(args.colonnade, "registry", "import", "-", *network, "--offline", "--yes", input="\n".join(rows))
    # Any member may get a custody_change event.
    run_command(args.colonnade, "registry", "consent", *network, "--offline", "--group-count", 128, *[node["node_id"] for node in nodes])
    return dict(row_count=48 // args.scale, nodes=nodes)


def assign_hosts(args):
    layout = json.loads((args.dir / "layout.json").read_text())
    addresses, speeds = zip(*((address, float(speed or 1)) for address, _, speed in (host.partition("=") for host in args.hosts)))
    # A host's network path does not grow with its CPU speed.
    speeds = [min(speed, 1.1 * statistics.median(speeds)) for speed in speeds]
    members = [node for node in layout["nodes"] if node["role"] == "member"]
    servers = layout["nodes"][:-len(members)]
    for host, node in enumerate(servers):
        node.update(host=host, port=FIRST_PORT)
    loads = sorted((1 / speeds[host], host, 0) for host in range(len(servers), len(addresses)))
    for node in members:
        _, host, count = loads[0]
        node.update(host=host, port=FIRST_PORT + count)
        heapq.heapreplace(loads, ((count + 2) / speeds[host], host, count + 1))
    for node in servers[PUBLISHER_COUNT::5] + members[::max(1, len(members) // BOOTSTRAP_MEMBER_COUNT)]:
        run_command(args.colonnade, "network", "add-bootstrap", "--network", args.dir / "network.toml",
                    "--public-key", node["public_key"], "--address", f"{addresses[node['host']]}:{node['port']}")
    return dict(layout, addresses=addresses)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--colonnade", required=True, help="the binary")
    parser.add_argument("--dir", type=Path, required=True, help="output directory, which every host needs; it holds all keys")
    commands = parser.add_subparsers(required=True)
    create, assign = commands.add_parser("create"), commands.add_parser("assign")
    create.set_defaults(run=create_network)
    for flag in ("members", "full", "scale"):
        create.add_argument("--" + flag, type=int, required=True)
    assign.set_defaults(run=assign_hosts)
    assign.add_argument("hosts", nargs="+", metavar="ADDRESS[=SPEED]", help="each host's name or IPv4 address, and the output of speed.py there")
    args = parser.parse_args()
    layout = args.run(args)
    (args.dir / "layout.json").write_text(json.dumps(layout))


if __name__ == "__main__":
    main()
