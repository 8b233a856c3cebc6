"""The processes of one scenario and their faults. It expects a network namespace of its own."""

import contextlib
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import time

from common import log_message, send_request, wait_until

MEMBER_STAKES, FULL_CUSTODY_STAKE = [0, 512, 1024] * 6 + [0, 0], 4096  # 8, 16, 32 and 128 columns.
NAMESPACES = ["app", "batches", "rollup", "sparse", "cycle"]
DIRECTORY_ARCHIVE_NAMESPACES = ["app", "batches", "sparse", "cycle"]
S3_PORTS = "master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port".split()
CLIENT_PORTS = "32768-65534"
FILES_KEPT_BY_A_WIPE = {"identity.key", "config.toml", "network.toml", "publisher.key", "updates.bin"}


class Process:
    """Every change of its state is a `process` event."""

    def __init__(self, network, name, argv, address=None):
        self.network, self.name, self.argv, self.address = network, name, list(map(str, argv)), address
        self.popen, self.is_paused = None, False
        network.processes.append(self)

    def record_action(self, action, **fields):
        self.network.record.add_event("process", name=self.name, action=action, **fields)

    def is_running(self):
        return self.popen is not None and not self.is_paused

    def start_process(self):
        self.record_action("start")
        with open(self.network.directory / "logs" / f"{self.name}.log", "ab") as log:
            self.popen = subprocess.Popen(self.argv, stdout=log, stderr=log, env=self.network.environment, cwd=self.network.directory)

    def wait_until_listening(self):
        if self.address:
            wait_until(f"{self.name} answers", lambda: send_request(self.address, "/healthz", timeout_seconds=5).status)
        self.record_action("up")

    def stop_process(self, signal_number=signal.SIGKILL):
        if self.popen is None:
            return
        if self.popen.poll() is not None:
            self.record_action("exit", exit_code=self.popen.returncode)
        self.record_action("stop")
        self.popen.send_signal(signal_number)
        self.popen.wait()
        self.popen, self.is_paused = None, False

    def set_paused(self, is_paused):
        self.record_action("pause" if is_paused else "up")
        self.is_paused = is_paused
        self.popen.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)


class Node(Process):
    def __init__(self, network, name):
        self.port, self.directory = 20000 + len(network.processes), network.directory / name
        super().__init__(network, name, [network.options.binary, "node", "--data-dir", self.directory], f"127.0.0.1:{self.port + 1000}")
        self.flags = ["--data-dir", self.directory, "--listen-address", f"127.0.0.1:{self.port}", "--api-address", self.address]
        self.backup_directory = self.directory.with_suffix(".backup")

    def get_json(self, path):
        reply = send_request(self.address, path, timeout_seconds=2)
        return reply.parse_json() if reply.status == 200 else {}

    def get_authorization(self):
        return {"Authorization": "Bearer " + (self.directory / "api-token").read_text().strip()}

    def wipe_disk(self):
        self.stop_process()
        self.record_action("reset_disk")
        for path in self.directory.iterdir():
            if path.name not in FILES_KEPT_BY_A_WIPE:
                shutil.rmtree(path) if path.is_dir() else path.unlink()

    def back_up_disk(self):
        """Copies the files of the running node in a random order within 3 s, so that the backup is of no single instant."""
        shutil.rmtree(self.backup_directory, ignore_errors=True)
        paths = [pathlib.Path(parent, name) for parent, _, names in os.walk(self.directory) for name in names if name not in FILES_KEPT_BY_A_WIPE]
        for path in random.sample(paths, len(paths)):
            target = self.backup_directory / path.relative_to(self.directory)
            target.parent.mkdir(parents=True, exist_ok=True)
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(path, target)
            time.sleep(3 / len(paths))

    def restore_disk(self):
        self.wipe_disk()
        shutil.copytree(self.backup_directory, self.directory, dirs_exist_ok=True)


def start_processes(processes):
    for process in processes:
        process.start_process()
    for process in processes:
        process.wait_until_listening()


def stop_processes(processes):
    for process in processes:
        process.stop_process()


def run_ip_commands(lines):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


class Network:
    def __init__(self, options, scenario, directory, record):
        self.options, self.scenario, self.directory, self.record, self.processes = options, scenario, directory, record, []
        self.operator_file, self.client_file = directory / "operator" / "network.toml", directory / "client" / "network.toml"
        self.environment = os.environ | {"GOMAXPROCS": "2", "AWS_ACCESS_KEY_ID": "test-access-key", "AWS_SECRET_ACCESS_KEY": "test-secret-key",
                                         "AWS_SESSION_TOKEN": "", "AWS_EC2_METADATA_DISABLED": "true", "XDG_CACHE_HOME": str(directory / "cache")}
        self.publishers = [Node(self, f"publisher-{index}") for index in range(2)]
        self.full_nodes = [Node(self, f"full-{index}") for index in range(2)]
        self.members = [Node(self, f"member-{index}") for index in range(len(MEMBER_STAKES))]
        self.publisher_urls = [f"http://{node.address}" for node in self.publishers]
        first_s3_port = 23000 + os.getpid() % 500 * len(S3_PORTS)  # SeaweedFS names sockets in /tmp after its ports.
        self.s3_ports = dict(zip(S3_PORTS, range(first_s3_port, first_s3_port + len(S3_PORTS))))
        self.archives = {"s3": f"s3://archive/prefix?endpoint=http://127.0.0.1:{self.s3_ports['s3.port']}&region=us-east-1",
                         "directory": str(directory / "archive")}

    def list_nodes(self):
        return self.publishers + self.full_nodes + self.members

    def run_command(self, *arguments, timeout_seconds=300):
        """Returns the exit status, which is negative after the kill at the timeout, and both outputs."""
        process = subprocess.Popen([self.options.binary, *map(str, arguments)], stdin=subprocess.DEVNULL,
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=self.environment)
        try:
            output, errors = process.communicate(timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            process.kill()
            output, errors = process.communicate()
        return process.returncode, output, errors.decode(errors="replace").strip()

    def require_success(self, *arguments):
        exit_code, output, errors = self.run_command(*arguments)
        if exit_code != 0:
            raise RuntimeError(f"{' '.join(map(str, arguments))}: exit status {exit_code}: {errors}")
        return output.decode().strip()

    def run_as_operator(self, *arguments):
        return self.require_success(*arguments, "--network", self.operator_file)

    def initialize_node(self, node, network_file):
        flags = []
        if node in self.publishers:
            node.directory.mkdir(exist_ok=True)
            flags = ["--publisher-key-file", shutil.copy(self.operator_file.with_name("publisher.key"), node.directory)]
        return json.loads(self.require_success("init", "--json", "--network", network_file, *node.flags, *flags))

    def launch_network(self):
        # The local table gets a later priority, so that a partition's rules can route loopback packets to a sink.
        run_ip_commands(["link set lo up", "link add sink type bridge", "link set sink up arp off", "route add default dev sink table 100",
                         "rule add pref 100 lookup local", "rule del pref 0"])
        subprocess.run(["sysctl", "--quiet", "net.ipv4.conf.sink.route_localnet=1"], check=True)
        self.require_success("network", "create", "--dir", self.operator_file.parent, "--scheme=kzg", "--stripe-rows=2", f"--max-blobs={self.scenario.row_count}",
                             f"--round-interval={self.scenario.interval_seconds}s", f"--retention={self.scenario.retention_seconds}s")
        sheet = "node_id,stake\n"
        for node, stake in zip(self.list_nodes(), [0, 0, FULL_CUSTODY_STAKE, FULL_CUSTODY_STAKE] + MEMBER_STAKES):
            report = self.initialize_node(node, self.operator_file)
            node.node_id, node.public_key, sheet = report["node_id"], report["public_key"], sheet + f"{report['node_id']},{stake}\n"
        (self.directory / "members.csv").write_text(sheet)
        self.record.add_event("founders", group_counts={node.node_id: max(8, stake // 32) for node, stake in zip(self.members, MEMBER_STAKES)})
        self.run_as_operator("registry", "import", "--offline", self.directory / "members.csv")
        self.run_as_operator("registry", "consent", "--offline", "--yes", "--group-count=128", *(node.node_id for node in self.publishers))
        for node in self.full_nodes + self.members:
            self.run_as_operator("network", "add-bootstrap", "--public-key", node.public_key, "--address", f"127.0.0.1:{node.port}")
        self.client_file.parent.mkdir()
        shutil.copy(self.operator_file, self.client_file)
        for node in self.list_nodes():  # Each node gets its own copy of the network file, without the operator's other files.
            (node.directory / "config.toml").unlink()
            self.initialize_node(node, self.client_file)
        start_processes(self.list_nodes()[:1] + self.list_nodes()[2:])
        self.run_as_operator("registry", "send")
        first = self.publishers[0]
        wait_until("a launch is pending", lambda: "pending_launch" in first.get_json("/v1/publisher"))
        shutil.copy(first.directory / "api-token", self.directory / "operator-token")
        self.run_as_operator("network", "launch", "--yes", "--api", self.publisher_urls[0], "--token-file", self.directory / "operator-token")
        self.wait_for_leader()
        start_processes(self.publishers[1:])
        self.operator_token = (self.directory / "operator-token").read_text().strip()
        self.tokens = {namespace: self.require_success("token", "create", namespace, "--api", self.publisher_urls[0], "--token-file",
                                                       self.directory / "operator-token") for namespace in NAMESPACES if namespace != "cycle"}
        for namespace, token in self.tokens.items():
            (self.directory / f"{namespace}.token").write_text(token)
        self.record_publisher_key()

    def record_publisher_key(self):
        self.record.add_event("publisher_key", text=self.operator_file.with_name("publisher.key").read_text().strip()[64:])  # The public half.

    def start_s3_server(self):
        (self.directory / "s3").mkdir()
        identity = {"name": "test", "actions": ["Admin", "Read", "List", "Write"],
                    "credentials": [{"accessKey": self.environment["AWS_ACCESS_KEY_ID"], "secretKey": self.environment["AWS_SECRET_ACCESS_KEY"]}]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.s3_server = Process(self, "s3", [
            "weed", "server", "-dir=s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=256",
            "-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock",
            "-s3.port.iceberg=0", *(f"-{flag}={port}" for flag, port in self.s3_ports.items())], f"127.0.0.1:{self.s3_ports['s3.port']}")
        start_processes([self.s3_server])
        wait_until("the bucket exists", lambda: send_request(f"127.0.0.1:{self.s3_ports['filer.port']}", "/buckets/archive/", b"").status in (201, 409))

    def start_readers(self):
        def add_service(name, command, *flags):
            address = f"127.0.0.1:{22000 + len(self.processes)}"
            address_flag = "--alt-da-address" if command == "alt-da" else "--listen-address"
            return Process(self, name, [self.options.binary, command, "--network", self.client_file, address_flag, address, *flags], address)

        (self.directory / "archive").mkdir()
        api_flag = "--api=" + ",".join(self.publisher_urls)
        self.gateways = [add_service(f"gateway-{kind}", "gateway", api_flag, "--archive", location) for kind, location in self.archives.items()]
        self.alt_da = add_service("alt-da", "alt-da", api_flag, "--archive", self.archives["s3"])
        self.archivers = [add_service(f"archiver-{index}", "archive", "--to", self.archives[kind], f"--flush-interval={flush_interval}",
                                      "--namespace", ",".join(NAMESPACES if kind == "s3" else DIRECTORY_ARCHIVE_NAMESPACES))
                          for index, (kind, flush_interval) in enumerate([("s3", "2s"), ("s3", "3300ms"), ("directory", "1s")])]
        start_processes(self.gateways + [self.alt_da] + self.archivers)

    def wait_for_leader(self):
        def find_leader():
            states = [(node, node.get_json("/v1/publisher")) for node in self.publishers if node.is_running()]
            active = [node for node, state in states if state.get("state") == "active" and state.get("is_ready")]
            return len(active) == 1 and active[0]

        return wait_until("one publisher is active and ready", find_leader)

    @contextlib.contextmanager
    def partition_nodes(self, minority, directions=("inbound", "outbound"), isolates_clients=False):
        """Silently drops the packets between the minority and the other nodes. Clients reach both sides, or only the minority."""
        majority = [node for node in self.list_nodes() if node not in minority]
        pairs = [(inner.port, outer.port)[::1 if direction == "outbound" else -1] for direction in directions for inner in minority for outer in majority]
        pairs += [(CLIENT_PORTS, node.port) for node in majority if isolates_clients]
        rules, start = [f"pref 10 ipproto udp sport {source} dport {target} lookup 100" for source, target in pairs], time.time()
        run_ip_commands(f"rule add {rule}" for rule in rules)
        effective_at = time.time()
        try:
            yield
        finally:
            self.record.add_event("partition", start=start, effective_at=effective_at, directions=directions, minority=[node.name for node in minority])
            run_ip_commands(f"rule del {rule}" for rule in rules)

    def stop_everything(self):
        stop_processes(self.processes)
        for flag, port in self.s3_ports.items():
            if flag.endswith(".grpc") and os.path.exists(path := f"/tmp/seaweedfs-{flag.split('.')[0]}-grpc-{port}.sock"):
                os.unlink(path)
        log_message(f"{self.scenario.name}: all processes have ended")
