"""Sample each node's CPU time and link traffic, and the host's load, while a round is in progress."""
import bisect
import contextlib
import time
from collections import deque
from pathlib import Path

import links
from nodes import INTERVAL

LEAD_SECONDS, PERIOD_SECONDS, SAMPLE_COUNT = 0.06, 0.06, 26
# The host's load is that of the first 0.78 s after a release.
HOST_SAMPLE_INDEX = 14
RETAINED_WINDOW_COUNT = 3


def read_scheduler_seconds(pid):
    """Return how long the threads of a process have run, and how long they have waited for a core."""
    running = queued = 0
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError, IndexError):  # The thread has ended.
            fields = path.read_bytes().split()
            running, queued = running + int(fields[0]), queued + int(fields[1])
    return running / 1e9, queued / 1e9


def read_host_counters():
    """Return the idle, stolen and total CPU ticks, and the milliseconds that writes and flushes took on the busiest disk."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return ticks[3] + ticks[4], ticks[7], sum(ticks), {disk[2]: int(disk[10]) + int(disk[19]) for disk in disks}


def interpolate(series, at):
    """Return the values of (time, values) pairs at a time, or those of the nearest end."""
    index = min(max(bisect.bisect(series, at, key=lambda sample: sample[0]), 1), len(series) - 1)
    (start, first), (end, last) = series[index - 1:index + 1]
    share = min(max((at - start) / (end - start), 0), 1)
    return [old + share * (new - old) for old, new in zip(first, last)]


class UsageSampler:
    def __init__(self, recorder):
        self.recorder, self.windows = recorder, deque(maxlen=RETAINED_WINDOW_COUNT)

    def sample_rounds(self):
        while True:
            time.sleep((self.recorder.released_at - LEAD_SECONDS - time.time()) % INTERVAL)
            with contextlib.suppress(OSError):  # A node was killed meanwhile.
                self.windows.append(self.sample_window())

    def sample_window(self):
        start, queues, counters = time.time(), [], []
        # Reading the threads' times is the expensive part, so it happens at every fourth sample only.
        scheduler = {node.port: [] for node in self.recorder.nodes}
        for index in range(SAMPLE_COUNT):
            time.sleep(max(0, start + index * PERIOD_SECONDS - time.time()))
            before, output = time.time(), links.read_queues()
            queues.append(((before + time.time()) / 2, output))
            counters.append(read_host_counters())
            if index % 4 == 1:
                for node in self.recorder.nodes:
                    scheduler[node.port].append((time.time(), read_scheduler_seconds(node.process.pid)))
        self.record_host_load(counters[1], counters[HOST_SAMPLE_INDEX])
        queues = [(at, links.parse_queue_bytes(output)) for at, output in queues]
        return dict(start=start, scheduler=scheduler, queues=queues)

    def record_host_load(self, first, last):
        idle, stolen, total = (new - old for old, new in zip(first[:3], last[:3]))
        disk_milliseconds = max(last[3][name] - first[3].get(name, 0) for name in last[3])
        self.recorder.write("cpu", busy=round(1 - idle / max(1, total), 2), stolen=round(stolen / max(1, total), 2),
                            disk=round(disk_milliseconds / 1e3 / len(self.recorder.nodes), 4))

    def get_usage(self, node, verdict):
        """Return the seconds of a node's wait in which it ran, was queued for a core, and had a busy uplink and downlink."""
        window = next((window for window in list(self.windows) if abs(window["start"] - verdict.get("released_at", 0)) < 3 * LEAD_SECONDS), None)
        if not window or "accepted_at" not in verdict:
            return {}
        link = [(at, [count * 8 / (node.mbit * 1e6) for count in counts[node.port]]) for at, counts in window["queues"]]

        def get_growth(series, end):
            return [round(new - old, 3) for old, new in zip(series[0][1], interpolate(series, end))]

        running, queued = get_growth(window["scheduler"][node.port], verdict["accepted_at"])
        uplink, downlink = get_growth(link, verdict["accepted_at"])
        return dict(running=running, queued=queued, uplink=uplink, downlink=downlink)
