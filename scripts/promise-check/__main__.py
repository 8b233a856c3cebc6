"""Records what clients send and receive while real processes fail under load, and checks the record against the promises.

    python3 scripts/promise-check --dir NEW_DIRECTORY [--binary PATH] [--seed N] [SCENARIO...]

It needs Linux, root, Go with cgo, `ip` and `weed` (SeaweedFS). Each scenario has its own network namespace, and takes about
seven minutes, 3 GB and 5 cores of its own. Afterwards the checker must also reject each of the falsified copies of the record.
The exit status is 1 after any violation. journal/runs/promise-list.md says which promises are asserted.
"""

import argparse
import concurrent.futures
import dataclasses
import os
import pathlib
import random
import signal
import subprocess
import sys
import time
import traceback

import checker
import falsifications
from clients import Clients
from common import Helper, Record, log_message
from faults import Faults
from network import Network

DEFAULT_RETENTION_SECONDS, CALM_SECONDS = 18 * 86400, 15
COMMON_FAULTS = ["kill_leader_after_release", "pause_leader_after_release", "restore_both_publishers", "wipe_publishers_and_full_nodes",
                 "partition_leader_with_minority", "kill_and_pause_members", "restore_and_wipe_members", "kill_all_nodes", "kill_gateways_and_archivers"]


@dataclasses.dataclass
class Scenario:
    name: str
    interval_seconds: float
    row_count: int
    retention_seconds: int
    further_faults: list

    @property
    def has_expiry(self):
        return self.retention_seconds < DEFAULT_RETENTION_SECONDS


SCENARIOS = {scenario.name: scenario for scenario in [
    Scenario("operations", 2, 6, DEFAULT_RETENTION_SECONDS, ["admit_volunteers", "raise_custody", "rotate_keys_during_partition"]),
    Scenario("expiry", 1, 4, 80, ["interrupt_s3_server", "rotate_keys", "change_limits", "isolate_readers_with_minority"]),
    Scenario("short-rounds", 0.25, 2, DEFAULT_RETENTION_SECONDS, ["corrupt_stores", "partition_in_one_direction", "fail_over_within_a_large_batch"]),
]}


def parse_arguments():
    parser = argparse.ArgumentParser(prog="promise-check", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"{', '.join(SCENARIOS)} (default: all)")
    parser.add_argument("--dir", required=True, type=lambda text: pathlib.Path(text).resolve(), help="the directory for stores, logs and records")
    parser.add_argument("--binary", type=os.path.abspath, help="default: a build of this source tree")
    parser.add_argument("--seed", type=int, default=1, help="draws the order of the faults and their targets")
    parser.add_argument("--faults", type=lambda text: text.split(","), help="these faults in this order, instead of the scenario's")
    parser.add_argument("--parallel", type=int, default=1, help="the count of concurrent scenarios")
    parser.add_argument("--check-only", action="store_true", help="check the records that are in --dir")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    return parser.parse_args()


def record_scenario(options, scenario, directory):
    (directory / "logs").mkdir(parents=True)
    record = Record(directory / "record.jsonl")
    record.add_event("scenario", seed=options.seed, **dataclasses.asdict(scenario))
    network, clients = Network(options, scenario, directory, record), None
    try:
        network.launch_network()
        network.start_s3_server()
        network.start_readers()
        clients = Clients(network, options.seed)
        faults, names = Faults(network, clients, options.seed), COMMON_FAULTS + scenario.further_faults
        clients.start_load()
        time.sleep(CALM_SECONDS)
        for name in options.faults or random.Random(f"{scenario.name}{options.seed}").sample(names, len(names)):
            faults.run_fault(name)
            time.sleep(2)
        faults.require_acceptances()
        time.sleep(CALM_SECONDS)
        for run_step in [faults.destroy_nodes, faults.read_from_survivors, faults.rebuild_lost_columns, faults.read_from_archives]:
            log_message(f"{scenario.name}: {run_step.__name__}")
            run_step()
        record.add_event("completion", load_average=os.getloadavg()[1])
    except Exception:
        record.add_event("recorder_error", message=traceback.format_exc())
        for node in network.list_nodes():
            record.add_event("diagnosis", server=node.name, status=node.get_json("/v1/node"))
    finally:
        if clients:
            clients.stopped.set()
            clients.stop_followers()
            clients.helper.stop_process()
        network.stop_everything()


def run_scenario(options, scenario):
    """Runs inside the scenario's network namespace, and returns whether it has passed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    directory = options.dir / scenario.name
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if not options.check_only:
        record_scenario(options, scenario, directory)
    helper = Helper(options, directory / "client" / "network.toml")
    events = checker.load_record(directory / "record.jsonl")
    result = checker.Checker(events, helper).check_record()
    detected, undetected = falsifications.try_all(events, helper, result)
    helper.stop_process()
    report = f"== {scenario.name}, seed {events[0]['seed']}\n{result.format_report()}\nFalsifications: {len(detected)} detected, undetected: {undetected}\n"
    (directory / "report.txt").write_text(report)
    print(report, flush=True)
    return not result.violations and not undetected


def main():
    options, source_directory = parse_arguments(), pathlib.Path(__file__).resolve().parent
    options.helper, is_binary_given, options.binary = options.dir / "helper", bool(options.binary), options.binary or options.dir / "colonnade"
    module_directory = subprocess.check_output(["go", "list", "-m", "-f", "{{.Dir}}", "github.com/ethereum/c-kzg-4844/v2"], cwd=source_directory, text=True)
    options.trusted_setup = pathlib.Path(module_directory.strip()) / "src" / "trusted_setup.txt"
    if options.inside:
        return 0 if run_scenario(options, SCENARIOS[options.inside]) else 1
    options.dir.mkdir(parents=True, exist_ok=options.check_only)
    subprocess.run(["go", "build", "-o", options.helper, "./_helper"], cwd=source_directory, check=True)
    if not is_binary_given and not options.check_only:
        subprocess.run(["go", "build", "-o", options.binary, "../../cmd/colonnade"], cwd=source_directory, env=os.environ | {"CGO_ENABLED": "0"}, check=True)
    with concurrent.futures.ThreadPoolExecutor(options.parallel) as executor:
        exit_codes = list(executor.map(lambda name: subprocess.call(["unshare", "--net", sys.executable, *sys.argv, "--inside", name]), options.scenarios or SCENARIOS))
    log_message(f"{exit_codes.count(0)} of {len(exit_codes)} scenarios have passed")
    return int(any(exit_codes))


sys.exit(main())
