#!/usr/bin/env python3
"""Records where one Linux host's time goes, until it is stopped. report_time.py reads the output.

Each line of the output is a JSON object with the Unix time and the values that changed since the previous line:
the kernel's counters of CPU, disks and network, the CPU time of each process and thread, the metrics of the
host's nodes, a histogram of bare TCP round trips to --peers, and the CPU time of a fixed computation.
"""

import argparse
import collections
import contextlib
import hashlib
import http.client
import json
import math
import os
import random
import socket
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path

Values = Iterator[tuple[str, float]]

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512
# The offset of tcpi_rtt, in microseconds, in the kernel's struct tcp_info.
TCP_INFO_RTT_OFFSET = 68
PROBE_TIMEOUT_SECONDS = 0.9
CALIBRATION_INPUT = bytes(256 << 10)


def read_kernel_counters() -> Values:
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        yield f"cpu/{state}", int(ticks) / TICKS_PER_SECOND
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        yield f"disk/{fields[2]}/read_bytes", int(fields[5]) * SECTOR_BYTES
        yield f"disk/{fields[2]}/written_bytes", int(fields[9]) * SECTOR_BYTES
        yield f"disk/{fields[2]}/busy", int(fields[12]) / 1000
    for fields in map(str.split, Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]):
        yield f"network/{fields[0]}/bytes", int(fields[1]) + int(fields[9])
        yield f"network/{fields[0]}/packets", int(fields[2]) + int(fields[10])
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    yield "tcp/retransmissions", int(counts[names.index("RetransSegs")])


def read_task_times(directory: Path) -> tuple[str, float, float]:
    """Returns the name, and the seconds in user and in kernel mode, of a process or a thread."""
    head, _, tail = (directory / "stat").read_text().rpartition(")")
    fields = tail.split()
    return head.partition("(")[2].partition("/")[0], int(fields[11]) / TICKS_PER_SECOND, int(fields[12]) / TICKS_PER_SECOND


def read_process_counters() -> Values:
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited.
            name, user_seconds, kernel_seconds = read_task_times(directory)
            yield f"process/{name}/{directory.name}/user", user_seconds
            yield f"process/{name}/{directory.name}/kernel", kernel_seconds
            for thread in (directory / "task").iterdir():
                yield f"thread/{name}/{thread.name}", round(sum(read_task_times(thread)[1:]), 2)


def read_metrics(node_name: str, address: str) -> Values:
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(http.client.HTTPConnection(address, timeout=1)) as connection:
        connection.request("GET", "/metrics")
        for line in connection.getresponse().read().decode().splitlines():
            if line.startswith(("tenure_", "process_resident_memory_bytes")):
                series, _, value = line.rpartition(" ")
                if math.isfinite(float(value)):
                    yield f"node/{node_name}/{series}", float(value)


def measure_calibration_seconds() -> float:
    start_time = time.thread_time()
    hashlib.sha256(CALIBRATION_INPUT).digest()
    sum(range(20_000))
    return time.thread_time() - start_time


def measure_round_trip(address: str) -> float:
    """Returns the kernel's own time for a TCP handshake, which no process at either end delays."""
    host, _, port = address.rpartition(":")
    with socket.create_connection((host, int(port)), PROBE_TIMEOUT_SECONDS) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_RTT_OFFSET + 4)
    return int(struct.unpack_from("I", information, TCP_INFO_RTT_OFFSET)[0]) / 1e6


def probe_peers(peers: list[str], rate: float, counts: collections.Counter[str]) -> None:
    while True:
        time.sleep(random.expovariate(rate))
        try:
            seconds = max(1e-5, measure_round_trip(random.choice(peers)))
            counts[f"round_trip/{2 ** (math.ceil(4 * math.log2(seconds)) / 4):.6f}"] += 1
        except OSError:
            counts["failed_round_trips"] += 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", nargs="*", default=[], metavar="NAME=ADDRESS", help="this host's nodes, with their monitoring addresses")
    parser.add_argument("--peers", nargs="+", required=True, metavar="ADDRESS", help="listening ports of other hosts")
    parser.add_argument("--interval", type=float, default=5, help="seconds between samples")
    parser.add_argument("--probe-rate", type=float, default=10, help="round trips per second")
    arguments = parser.parse_args()
    round_trip_counts: collections.Counter[str] = collections.Counter()
    threading.Thread(target=probe_peers, args=(arguments.peers, arguments.probe_rate, round_trip_counts), daemon=True).start()
    # Hosts that sample at the same instant would stall together.
    time.sleep(random.uniform(0, arguments.interval))
    previous: dict[str, float] = {}
    while True:
        sample_time = time.time()
        values = dict(read_kernel_counters()) | dict(read_process_counters()) | dict(round_trip_counts)
        for node in arguments.nodes:
            values.update(read_metrics(*node.split("=")))
        values["calibration"] = round(measure_calibration_seconds(), 6)
        changes = {name: value for name, value in values.items() if previous.get(name, 0) != value}
        print(json.dumps({"time": round(sample_time, 3), "values": changes}, separators=(",", ":")), flush=True)
        previous |= values
        time.sleep(max(0, sample_time + arguments.interval - time.time()))


if __name__ == "__main__":
    main()
