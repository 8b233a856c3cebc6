"""The faults of a scenario, and its final destruction of the network."""

import collections
import concurrent.futures
import random
import shutil
import signal
import time

from common import log_message, parse_reference, send_request, wait_until
from network import DIRECTORY_ARCHIVE_NAMESPACES, NAMESPACES, Node, start_processes, stop_processes

ACCEPTANCE_DEADLINE_SECONDS, REBUILD_DEADLINE_SECONDS, FOLLOWER_DEADLINE_SECONDS = 36, 24, 36


def map_concurrently(function, arguments):
    with concurrent.futures.ThreadPoolExecutor(5) as executor:
        return list(executor.map(function, arguments))


class Faults:
    def __init__(self, network, clients, seed):
        self.network, self.clients, self.record, self.random = network, clients, network.record, random.Random(seed)
        self.interval_seconds = network.scenario.interval_seconds

    def run_fault(self, name):
        log_message(f"{self.network.scenario.name}: {name}")
        start = time.time()
        try:
            getattr(self, name)()
            self.wait_for_acknowledgement()
        finally:
            self.record.add_event("fault", name=name, start=start)

    def record_deadline(self, promise, description, deadline_seconds, is_met):
        start, is_reached = time.time(), True
        try:
            wait_until(description, is_met, 2 * deadline_seconds)
        except TimeoutError:
            is_reached = False
        self.record.add_event("deadline", promise=promise, description=description, start=start, deadline_seconds=deadline_seconds, is_reached=is_reached)

    def wait_for_acknowledgement(self):
        """Returns at the instant of the next acknowledgement with full durability."""
        count = len(self.clients.acknowledged)
        with self.clients.acknowledgement:
            if not self.clients.acknowledgement.wait_for(lambda: any(not entry["is_reduced"] for entry in self.clients.acknowledged[count:]), 120):
                raise TimeoutError("nothing was acknowledged with full durability within 120 s")

    def wait_for_release(self):
        """Returns the active publisher, within a few milliseconds of a release."""
        leader = self.network.wait_for_leader()
        latest_round, deadline = leader.get_json("/v1/node").get("latest_round"), time.time() + 2 * self.interval_seconds
        while leader.get_json("/v1/node").get("latest_round") == latest_round and time.time() < deadline:
            time.sleep(0.003)
        time.sleep(self.random.uniform(0, 0.08))
        return leader

    def wait_for_takeover(self, leader):
        standby = next(node for node in self.network.publishers if node is not leader)
        wait_until("the standby is active", lambda: standby.get_json("/v1/publisher").get("state") == "active")
        self.wait_for_acknowledgement()

    def wait_for_custody(self, nodes):
        """Waits until nodes with new disks count as up again, so that the next fault stays within the promises' conditions."""
        remaining = list(nodes)

        def is_complete():
            statuses = [self.clients.probe_status(node) for node in remaining]
            remaining[:] = [node for node, status in zip(remaining, statuses) if status.get("missing_column_count") != 0 or status["is_custody_provisional"]]
            return not remaining

        # This is the liveness limit of the lab's checker, for a full-custody node's store at 25 Mbit/s.
        deadline_seconds = ACCEPTANCE_DEADLINE_SECONDS + 2 * self.clients.largest_store_bytes * 8 / 25e6
        self.record_deadline("SERVE-5", f"{len(nodes)} nodes have backfilled", deadline_seconds, is_complete)

    def kill_leader_after_release(self):
        leader = self.wait_for_release()
        leader.stop_process()
        self.wait_for_takeover(leader)
        start_processes([leader])

    def pause_leader_after_release(self):
        leader = self.wait_for_release()
        leader.set_paused(True)
        self.wait_for_takeover(leader)
        time.sleep(2)
        successor = self.wait_for_release()
        successor.stop_process()
        leader.set_paused(False)
        self.wait_for_acknowledgement()
        start_processes([successor])

    def restore_both_publishers(self):
        map_concurrently(Node.back_up_disk, self.network.publishers)
        time.sleep(5)
        self.wait_for_release()
        stop_processes(self.network.publishers)
        for node in self.network.publishers:
            node.restore_disk()
        start_processes(self.network.publishers)
        self.wait_for_custody(self.network.publishers)

    def wipe_publishers_and_full_nodes(self):
        nodes = self.network.publishers + self.network.full_nodes
        self.wait_for_acknowledgement()
        stop_processes(nodes)
        for node in nodes:
            node.wipe_disk()
        time.sleep(2)
        start_processes(nodes)
        self.wait_for_custody(nodes)

    def partition_leader_with_minority(self, **options):
        members = self.random.sample(self.network.members, self.random.choice([3, 6]))
        leader = self.wait_for_release()
        with self.network.partition_nodes([leader, self.random.choice(self.network.full_nodes), *members], **options):
            self.wait_for_takeover(leader)
            time.sleep(6)

    def partition_in_one_direction(self):
        self.partition_leader_with_minority(directions=[self.random.choice(["inbound", "outbound"])])

    def isolate_readers_with_minority(self):
        self.partition_leader_with_minority(isolates_clients=True)

    def fail_over_within_a_large_batch(self):
        """Wipes the leader twice while a batch of about eight rounds is partly published."""
        count = len(self.clients.acknowledged)
        lengths = [self.network.scenario.row_count * 100] * 9000
        self.clients.start_thread(self.clients.send_until_answered, self.clients.create_submission("batches", "gateway", lengths=lengths))
        for _ in range(2):
            time.sleep(1 + 2 * self.interval_seconds)
            leader = self.wait_for_release()
            leader.wipe_disk()
            start_processes([leader])
            self.wait_for_acknowledgement()
        wait_until("the batch is acknowledged", lambda: any(entry["lengths"] == lengths for entry in self.clients.acknowledged[count:]))
        self.wait_for_custody(self.network.publishers)

    def change_limits(self):
        scenario = self.network.scenario
        for interval_seconds, row_count in [(scenario.interval_seconds / 2, scenario.row_count // 2), (scenario.interval_seconds, scenario.row_count)]:
            self.network.run_as_operator("network", "update", "--yes", f"--round-interval={interval_seconds}s", f"--max-blobs={row_count}")
            self.wait_for_acknowledgement()
            time.sleep(5)

    def kill_and_pause_members(self):
        nodes = self.random.sample(self.network.members, 6) + self.network.full_nodes
        self.wait_for_release()
        stop_processes(nodes[::2])
        for node in nodes[1::2]:
            node.set_paused(True)
        time.sleep(8)
        for node in nodes[1::2]:
            node.set_paused(False)
        start_processes(nodes[::2])

    def restore_and_wipe_members(self):
        nodes = self.random.sample(self.network.members, 4) + self.network.full_nodes[:1]
        map_concurrently(Node.back_up_disk, nodes[::2])
        time.sleep(5)
        for index, node in enumerate(nodes):
            node.wipe_disk() if index % 2 else node.restore_disk()
        self.wait_for_release().stop_process(signal.SIGTERM)
        start_processes([node for node in self.network.list_nodes() if not node.popen])
        self.wait_for_custody(nodes)

    def corrupt_stores(self):
        for node in self.random.sample(self.network.members, 2) + self.network.full_nodes[1:]:
            for path in sorted((node.directory / "store" / "segments").glob("*.log"), key=lambda path: path.stat().st_mtime)[-3:]:
                with open(path, "r+b") as log:
                    for _ in range(40):
                        log.seek(self.random.randrange(max(1, path.stat().st_size - 8)))
                        log.write(self.random.randbytes(8))
            node.record_action("corrupt_disk")
        time.sleep(4)

    def kill_all_nodes(self):
        self.wait_for_release()
        stop_processes(self.network.list_nodes())
        start_processes(self.random.sample(self.network.list_nodes(), len(self.network.list_nodes())))

    def kill_gateways_and_archivers(self):
        for _ in range(12):
            processes = self.random.sample(self.network.gateways + [self.network.alt_da], 1) + self.random.sample(self.network.archivers, 2)
            stop_processes(processes)
            start_processes(processes)
            time.sleep(self.random.uniform(0, 1.5))

    def interrupt_s3_server(self):
        self.network.s3_server.set_paused(True)
        time.sleep(6)
        self.network.archivers[0].set_paused(True)
        self.network.s3_server.set_paused(False)
        time.sleep(6)
        self.network.archivers[0].set_paused(False)

    def rotate_keys(self):
        self.network.run_as_operator("network", "update", "--rotate-publisher-key")
        self.network.record_publisher_key()
        for node in self.network.publishers:
            for name in ["updates.bin", "publisher.key"]:
                shutil.copy(self.network.operator_file.with_name(name), node.directory / "copy")
                (node.directory / "copy").rename(node.directory / name)
        self.wait_for_acknowledgement()
        self.network.run_as_operator("network", "update", "--rotate-registry-key")

    def rotate_keys_during_partition(self):
        with self.network.partition_nodes([self.wait_for_release(), self.network.full_nodes[0], *self.random.sample(self.network.members, 4)]):
            self.rotate_keys()
            self.wait_for_acknowledgement()

    def raise_custody(self):
        """Offers more columns without and with consent, and restores an older disk after the rise."""
        node = self.network.members[self.random.choice([0, 3, 6])]

        def offer_columns(consented_count):
            start, reply = time.time(), send_request(node.address, "/v1/custody", '{"group_count": 40}', node.get_authorization(), method="PUT")
            self.record.add_event("offer", server=node.name, start=start, group_count=40, consented_count=consented_count, **reply.get_outcome())
            return reply.code == "ok"

        node.back_up_disk()
        offer_columns(8)
        self.network.run_as_operator("registry", "consent", "--yes", node.node_id, "--group-count=40")
        self.record_deadline("CONSENT-1", "the consented offer is advertised", 36, lambda: offer_columns(40))
        self.clients.probe_status(node)
        node.restore_disk()
        start_processes([node])
        self.wait_for_custody([node])

    def admit_volunteers(self):
        """Starts two nodes with one code, one with its own and one with a revoked code. Some bootstrap nodes restart before the admission."""
        codes = {name: self.network.run_as_operator("registry", "invite", name) for name in ["shared", "own", "revoked"]}
        volunteers = [(name, Node(self.network, f"volunteer-{index}")) for index, name in enumerate(["shared", "shared", "own", "revoked"])]
        for name, node in volunteers:
            self.network.require_success("join", codes[name], *node.flags)
            start_processes([node])
            node.node_id = node.get_json("/v1/node")["node_id"]
        self.network.run_as_operator("registry", "uninvite", "revoked")
        restarted = self.random.sample(self.network.members, 3)
        stop_processes(restarted)
        start_processes(restarted)
        self.wait_for_custody(restarted)
        for _ in range(2):
            time.sleep(6)
            self.network.run_as_operator("registry", "admit", "--wait=60s")
            for name in ["registry.bin", "roster.json"]:  # The second admission has only the network's record of the used codes.
                self.network.operator_file.with_name(name).unlink(missing_ok=True)
        registry = self.network.run_as_operator("registry", "list", "--json")
        admitted = [(name, node) for name, node in volunteers if node.node_id in registry]
        self.record.add_event("admission", admitted_codes=[name for name, _ in admitted])
        stop_processes([node for name, node in volunteers if (name, node) not in admitted])
        self.network.members += [node for _, node in admitted]
        self.wait_for_custody([node for _, node in admitted])

    # The end of a scenario.

    def require_acceptances(self):
        """Asks every node for the newest acknowledged rounds and for a random 30 of the others."""
        rounds = sorted({parse_reference(entry["references"][0])[0] for entry in self.clients.acknowledged})
        rounds = set(rounds[-3:] + self.random.sample(rounds, min(30, len(rounds))))
        remaining = [(node, number) for node in self.network.list_nodes() for number in rounds]

        def is_accepted():
            remaining[:] = [pair for pair in remaining if not self.clients.probe_verdict(*pair)]
            return not remaining

        self.record_deadline("ACC-5", "every node accepts the acknowledged rounds", ACCEPTANCE_DEADLINE_SECONDS, is_accepted)

    def destroy_nodes(self):
        """Wipes all publishers and full-custody nodes at an acknowledgement, and members while half of each column's custodians remain."""
        self.columns = {node: set(self.clients.probe_status(node)["advertised_columns"]) for node in self.network.members}
        counts = collections.Counter(index for columns in self.columns.values() for index in columns)
        removable_counts, victims = {index: count // 2 for index, count in counts.items()}, self.network.publishers + self.network.full_nodes
        for node in self.random.sample(self.network.members, len(self.network.members)):
            if all(removable_counts[index] for index in self.columns[node]):
                victims.append(node)
                removable_counts |= {index: removable_counts[index] - 1 for index in self.columns[node]}
        self.wait_for_acknowledgement()
        start = time.time()
        stop_processes(victims)
        self.clients.stopped.set()
        for node in victims:
            node.wipe_disk()
        self.record.add_event("destruction", start=start, names=[node.name for node in victims])

    def read_from_survivors(self):
        clients, archive = self.clients, "s3" if self.network.scenario.has_expiry else None
        counts = dict(zip(NAMESPACES, map_concurrently(lambda namespace: clients.list_by_cli(namespace, None, True, archive, purpose="final"), NAMESPACES)))
        map_concurrently(lambda namespace: clients.list_by_cli(namespace, None, True, purpose="retained"), NAMESPACES if archive else [])
        map_concurrently(lambda submission: clients.verify_certificate("cli-archive" if archive else "cli", submission["references"][-1], purpose="final"),
                         clients.acknowledged[-10:] + self.random.sample(clients.acknowledged, 20))
        self.record_deadline("LIST-3", "the followers have every entry", FOLLOWER_DEADLINE_SECONDS,
                             lambda: all(count >= counts[namespace] for (namespace, _), count in list(clients.followed_counts.items())))
        clients.stop_followers()
        stop_processes(self.network.archivers)
        map_concurrently(lambda archiver: self.network.require_success(*archiver.argv[1:], "--once"), self.network.archivers[1:])

    def rebuild_lost_columns(self):
        """Wipes members while 64 columns remain, and starts them with one empty full-custody node."""
        survivors, start = [node for node in self.network.members if node.popen], time.time()
        for node in self.random.sample(survivors, len(survivors)):
            if len(set().union(*(self.columns[other] for other in survivors if other is not node))) >= 64 and len(survivors) > 12:
                survivors.remove(node)
                node.wipe_disk()
        lost_columns = set(range(128)).difference(*(self.columns[node] for node in survivors))
        wiped = [node for node in self.network.members if not node.popen]
        start_processes(wiped + self.network.full_nodes[:1])
        number = max(parse_reference(entry["references"][0])[0] for entry in self.clients.acknowledged)
        remaining = [(node, number, index) for node in wiped + self.network.full_nodes[:1] for index in lost_columns & self.columns.get(node, lost_columns)]

        def is_served():
            remaining[:] = [probe for probe in remaining if not self.clients.probe_column(*probe)]
            return not remaining

        self.record_deadline("REBUILD-1", f"custodians serve the {len(lost_columns)} columns that no node advertised", REBUILD_DEADLINE_SECONDS, is_served)
        self.record.add_event("fault", name="rebuild_lost_columns", start=start)

    def read_from_archives(self):
        """Reads both archives without any node, and then the directory with one damaged or missing segment at a time."""
        stop_processes(self.network.list_nodes())
        map_concurrently(lambda pair: self.clients.list_by_cli(pair[0], None, True, pair[1], ["--timeout=1s"], purpose="archive"),
                         [(namespace, "s3") for namespace in NAMESPACES] + [(namespace, "directory") for namespace in DIRECTORY_ARCHIVE_NAMESPACES])
        self.clients.read_all_entries("archive")
        for index, path in enumerate(self.random.sample(sorted((self.network.directory / "archive").rglob("*.segment")), 4)):
            original = path.read_bytes()
            offset = self.random.randrange(min(len(original), [4096, len(original)][index % 2]))
            path.write_bytes(original[:offset] + bytes([original[offset] ^ 1]) + original[offset + 1:]) if index else path.unlink()
            self.clients.list_by_cli("batches", None, True, "directory", ["--timeout=1s"], purpose="damaged")
            path.write_bytes(original)
