#!/usr/bin/env python3
"""Create a network with random identities, and assign its nodes to hosts.

Hosts 0 and 1 run the publishers, the next ones a full-custody node each, and the rest --density members each.
"""
import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PUBLISHER_COUNT = 2
FIRST_PORT = 8000
HUB_MBIT_PER_MEMBER = 6.8
BOOTSTRAP_MEMBER_COUNT = 24


def run_command(*arguments, **options):
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, **options)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def assign_hosts(args):
    hub_mbit = min(1000, HUB_MBIT_PER_MEMBER * args.members / args.full)
    servers = [("publisher", 1000)] * PUBLISHER_COUNT + [("full", hub_mbit)] * args.full
    nodes = [dict(role=role, host=host, port=FIRST_PORT, mbit=mbit / args.scale) for host, (role, mbit) in enumerate(servers)]
    for index in range(args.members):
        host, slot = divmod(index, args.density)
        nodes.append(dict(role="member", host=len(servers) + host, port=FIRST_PORT + slot, mbit=25 / args.scale))
    return nodes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--colonnade", required=True, help="the binary")
    parser.add_argument("--dir", type=Path, required=True, help="output directory, which every host needs; it holds all keys")
    for flag in ("members", "full", "density", "scale"):
        parser.add_argument("--" + flag, type=int, required=True)
    parser.add_argument("addresses", nargs="+", help="name or IPv4 address of each host")
    args = parser.parse_args()
    network, nodes = ("--network", args.dir / "network.toml"), assign_hosts(args)
    run_command(args.colonnade, "network", "create", "--dir", args.dir, "--max-blobs", 48 // args.scale, "--stripe-rows", 8 // args.scale)

    def create_identity(node):
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            reply = json.loads(run_command(args.colonnade, "init", "--json", *network, "--data-dir", directory))
            node.update({key: reply[key] for key in ("node_id", "public_key", "columns")}, key=Path(directory, "identity.key").read_bytes().hex())

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(create_identity, nodes))
    rows = ["Node ID,Stake"] + [node["node_id"] + ",32" for node in nodes]
    run_command(args.colonnade, "registry", "import", "-", *network, "--offline", "--yes", input="\n".join(rows))
    hubs, members = nodes[PUBLISHER_COUNT:][:args.full], nodes[-args.members:]
    for node in hubs[::5] + members[::max(1, args.members // BOOTSTRAP_MEMBER_COUNT)]:
        address = f"{args.addresses[node['host']]}:{node['port']}"
        run_command(args.colonnade, "network", "add-bootstrap", *network, "--public-key", node["public_key"], "--address", address)
    layout = dict(row_count=48 // args.scale, addresses=args.addresses[:nodes[-1]["host"] + 1], nodes=nodes)
    (args.dir / "layout.json").write_text(json.dumps(layout))


if __name__ == "__main__":
    main()
