#!/usr/bin/env python3
"""Print this host's CPU speed for layout.py. Usage: speed.py START, with the same Unix time on all hosts.

Virtual machines can share cores, so all are measured at once, and in bursts as long as a round.
"""
import os
import sys
import time
from multiprocessing import Pool

BURST_COUNT, BURST_SECONDS, PERIOD_SECONDS = 4, 0.8, 1.5


def count_iterations(start):
    count = 0
    for burst_start in (start + index * PERIOD_SECONDS for index in range(BURST_COUNT)):
        time.sleep(max(0, burst_start - time.time()))
        end = time.time() + BURST_SECONDS
        while time.time() < end:
            pow(3, 2**255 - 19, 2**521 - 1)
            time.sleep(1e-5)  # A node waits for packets about this often.
            count += 1
    return count


if __name__ == "__main__":
    with Pool(2 * os.cpu_count()) as pool:
        print(sum(pool.map(count_iterations, [float(sys.argv[1])] * 2 * os.cpu_count(), 1)))
