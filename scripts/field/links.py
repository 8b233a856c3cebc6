"""Give each node of a host its own drop-tail queue per direction, selected by its UDP port."""
import json
import socket
import subprocess

from layout import run_command

QUEUE_SECONDS = 0.1
SHAPERS = [("uplink0", "egress", "sport"), ("downlink0", "ingress", "dport")]
MATCH_UDP = "protocol ip prio 2 u32 match ip protocol 17 0xff"


def run_tc(lines):
    run_command("tc", "-batch", "-", input="".join(line + "\n" for line in lines))


def find_interface(peer_address):
    return json.loads(run_command("ip", "-json", "route", "get", socket.gethostbyname(peer_address)))[0]["dev"]


def shape_links(interface, nodes):
    # Without a shaped loopback, the nodes of one host would share a LAN.
    devices, lines = (interface, "lo"), []
    for device in devices:
        subprocess.run(["tc", "qdisc", "del", "dev", device, "clsact"], capture_output=True)
        lines.append(f"qdisc add dev {device} clsact")
    for shaper, direction, port_field in SHAPERS:
        subprocess.run(["ip", "link", "del", shaper], capture_output=True)
        run_command("ip", "link", "add", shaper, "txqueuelen", 1000, "up", "type", "ifb")
        lines += [f"filter add dev {device} {direction} {MATCH_UDP} action mirred egress redirect dev {shaper}" for device in devices]
        lines += [f"qdisc add dev {shaper} root handle 1: htb",
                  f"class add dev {shaper} parent 1: classid 1:1 htb rate 1mbit", f"qdisc add dev {shaper} parent 1:1 pfifo limit 0"]
        for node in nodes:  # HTB only classifies.
            lines += [f"class add dev {shaper} parent 1: classid 1:{node.port:x} htb rate 10gbit burst 1mb cburst 1mb quantum 1514",
                      f"filter add dev {shaper} parent 1: {MATCH_UDP} match ip {port_field} {node.port} 0xffff flowid 1:{node.port:x}"]
    run_tc(lines)
    set_rates(nodes, 1)


def set_rates(nodes, factor):
    rates = [(node.port, int(node.mbit * 1e6 * factor)) for node in nodes]
    run_tc(f"qdisc replace dev {shaper} parent 1:{port:x} handle {port:x}: tbf rate {rate}bit burst {max(3000, rate // 1600)} limit {int(rate / 8 * QUEUE_SECONDS)}"
           for port, rate in rates for shaper, _, _ in SHAPERS)


def drop_packets_from(addresses):
    """Direct all UDP packets from addresses to class 1:1, whose queue has no room."""
    run_tc(f"filter add dev downlink0 parent 1: protocol ip prio 1 u32 match ip src {socket.gethostbyname(address)}/32 flowid 1:1" for address in addresses)


def end_partition():
    run_tc(["filter del dev downlink0 parent 1: protocol ip prio 1"])


def read_totals():
    """Return the bytes, packets and drops of all uplinks, and of all downlinks."""
    queues = [json.loads(run_command("tc", "-s", "-json", "qdisc", "show", "dev", shaper, "root"))[0] for shaper, _, _ in SHAPERS]
    return [[queue["bytes"], queue["packets"], queue["drops"]] for queue in queues]


def read_queues():
    """Return the counters of all queues, for parse_queue_bytes."""
    return run_command("tc", "-s", "-json", "qdisc", "show")


def parse_queue_bytes(output):
    """Return the bytes that have passed each port's uplink and downlink."""
    counts = {(queue["dev"], int(queue["handle"][:-1], 16)): queue["bytes"] for queue in json.loads(output) if queue["kind"] == "tbf"}
    return {port: [counts[shaper, port] for shaper, _, _ in SHAPERS] for device, port in counts if device == SHAPERS[0][0]}
