#!/usr/bin/env python3
"""Prints where the time of a cluster went in one period, as Markdown tables, from the output of sample_host.py."""

import argparse
import collections
import dataclasses
import json
import math
import re
import statistics
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

# A histogram maps the upper bound of each bucket, in seconds, to its count. It is not cumulative.
Histogram = dict[float, float]

# For each role, the counter of its work and the labels of the histogram that has its latency.
ROLE_SERIES = {
    "gateway": ("tenure_gateway_bodies_total", "tenure_gateway_put_duration_seconds_%s"),
    "metadata": ("tenure_metadata_writes_total", 'tenure_rpc_handling_duration_seconds_%s.*method="metadata.execute_batch".*'),
    "storage": ("tenure_storage_appended_bytes_total", 'tenure_rpc_handling_duration_seconds_%s.*method="storage.append".*'),
    "backend": ("tenure_backend_puts_total", 'tenure_rpc_handling_duration_seconds_%s.*"(commit|liveness)",method="backend.put".*'),
}


@dataclasses.dataclass
class Host:
    """The increase of each of a host's values, between its first and its last sample of the period."""

    name: str
    role: str = "load"
    seconds: float = 0
    increases: dict[str, float] = dataclasses.field(default_factory=lambda: collections.defaultdict(float))
    calibrations: list[float] = dataclasses.field(default_factory=list)
    # The time of the last sample in which each value changed.
    change_times: dict[str, float] = dataclasses.field(default_factory=dict)

    def select_increases(self, pattern: str) -> list[tuple[re.Match[str], float]]:
        expression = re.compile(pattern)
        return [(match, increase) for name, increase in self.increases.items() if (match := expression.fullmatch(name))]

    def sum_increases(self, pattern: str) -> float:
        return sum(increase for _, increase in self.select_increases(pattern))

    def get_highest_rate(self, pattern: str) -> float:
        return max((increase for _, increase in self.select_increases(pattern)), default=0) / self.seconds

    def get_cpu_percent(self, pattern: str) -> float:
        return 100 * self.sum_increases(pattern) / self.sum_increases("cpu/.*")

    def get_work_rate(self, role: str) -> float:
        return self.sum_increases(f"node/.*/{ROLE_SERIES[role][0]}") / self.seconds

    def get_mean_latency_ms(self, role: str) -> float:
        series = f"node/.*/{ROLE_SERIES[role][1]}"
        return 1000 * self.sum_increases(series % "sum") / max(1, self.sum_increases(series % "count"))


def read_host(path: Path, start_time: float, end_time: float) -> Host:
    host, values = Host(path.name.partition(".")[0]), dict[str, float]()
    previous_time = -math.inf
    with path.open() as lines:
        for sample in (json.loads(line) for line in lines if line.endswith("\n")):
            if sample["time"] > end_time:
                break
            if previous_time >= start_time:
                host.seconds += sample["time"] - previous_time
                host.calibrations.append(values["calibration"])
                for name, value in sample["values"].items():
                    # A counter that has fallen belongs to a restarted process. The kernel's iowait may fall too.
                    increase = value - values.get(name, 0)
                    host.increases[name] += value if increase < 0 and name.startswith("node/") else increase
                    host.change_times[name] = sample["time"]
            values |= sample["values"]
            previous_time = sample["time"]
    roles = {match[1] for name in values if (match := re.search(r'tenure_node_info.*role="(\w+)"', name))}
    host.role = "+".join(sorted(roles)) or host.role
    return host


def merge_buckets(hosts: Iterable[Host], pattern: str) -> Histogram:
    """Sums the values that pattern matches, by the bound in its first group."""
    merged: Histogram = collections.defaultdict(float)
    for host in hosts:
        for match, increase in host.select_increases(pattern):
            merged[float(match[1])] += increase
    return dict(sorted(merged.items()))


def merge_metric(hosts: Iterable[Host], metric: str, labels: str = "") -> Histogram:
    cumulative = merge_buckets(hosts, f'node/.*/{metric}_bucket{{{labels}le="(.*)"}}')
    return {bound: count - lower_count for (bound, count), lower_count in zip(cumulative.items(), [0.0, *cumulative.values()])}


def compute_percentile_ms(histogram: Histogram, percent: float) -> float:
    """Interpolates within a bucket, which is at most a third as wide as its upper bound."""
    remaining_count, lower_bound = sum(histogram.values()) * percent / 100, 0.0
    for bound, count in histogram.items():
        if 0 < count >= remaining_count:
            lower_bound = max(lower_bound, bound * 2 / 3) if bound < math.inf else lower_bound
            return 1000 * (lower_bound + (min(bound, 1.5 * lower_bound) - lower_bound) * remaining_count / count)
        remaining_count, lower_bound = remaining_count - count, bound
    return math.nan


def compute_stage_mean_ms(counts: Histogram, stage_sums: Histogram, first_percent: float, last_percent: float) -> float:
    """Returns the mean time in one stage of the requests between two percentiles of the total time."""
    first_rank, last_rank = (sum(counts.values()) * percent / 100 for percent in (first_percent, last_percent))
    seconds = rank = 0.0
    for bound, count in counts.items():
        if count > 0:
            seconds += stage_sums.get(bound, 0) / count * max(0, min(rank + count, last_rank) - max(rank, first_rank))
        rank += count
    return 1000 * seconds / (last_rank - first_rank) if last_rank else math.nan


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 9.95 else f"{value:.1f}"


def format_spread(values: Iterable[float]) -> str:
    ordered = sorted(values)
    return " / ".join(format_number(ordered[math.ceil(share * len(ordered)) - 1]) for share in (0.5, 0.9, 1))


def format_percentiles(histogram: Histogram) -> str:
    return " / ".join(format_number(compute_percentile_ms(histogram, percent)) for percent in (50, 99))


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for cells in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(cells) + " |")
    print()


def print_shares(roles: dict[str, list[Host]], network_process: str) -> None:
    shares = {
        "Tenure, user mode": "process/tenure/.*/user",
        "Tenure, kernel mode": "process/tenure/.*/kernel",
        "Network processes": f"process/({network_process})/.*",
        "Other processes": f"process/(?!(tenure|{network_process})/).*",
        "Taken by the hypervisor": "cpu/steal",
        "Idle, waiting for a disk": "cpu/iowait",
        "Idle otherwise": "cpu/idle",
    }
    typical = [sorted(hosts, key=lambda host: -host.get_cpu_percent("cpu/idle"))[: math.ceil(0.9 * len(hosts))] for hosts in roles.values()]
    rows = (
        [name, *(format_number(statistics.mean(host.get_cpu_percent(pattern) for host in hosts)) for hosts in typical)] for name, pattern in shares.items()
    )
    print_table(["% of the cores, without the busiest tenth of hosts", *(f"{len(hosts)} {role}" for role, hosts in roles.items())], rows)


def list_host_figures(network_process: str) -> dict[str, Callable[[Host], float]]:
    return {
        "Busy cores, %": lambda host: 100 - host.get_cpu_percent("cpu/(idle|iowait)"),
        "Taken by the hypervisor, %": lambda host: host.get_cpu_percent("cpu/steal"),
        "Tenure, % of one core": lambda host: 100 * host.sum_increases("process/tenure/.*") / host.seconds,
        "Network processes, % of one core": lambda host: 100 * host.sum_increases(f"process/({network_process})/.*") / host.seconds,
        "Busiest thread, %": lambda host: 100 * host.get_highest_rate("thread/.*"),
        "Busiest disk, %": lambda host: 100 * host.get_highest_rate("disk/.*/busy"),
        "Its writes, MB/s": lambda host: host.get_highest_rate("disk/.*/written_bytes") / 1e6,
        "Network, in and out, MB/s": lambda host: host.get_highest_rate("network/(?!lo/).*/bytes") / 1e6,
        "Packets/s": lambda host: host.get_highest_rate("network/(?!lo/).*/packets"),
        "Median round trip, ms": lambda host: compute_percentile_ms(merge_buckets([host], "round_trip/(.*)"), 50),
        "Fixed computation, µs": lambda host: 1e6 * statistics.median(host.calibrations),
    }


def print_hosts(roles: dict[str, list[Host]], network_process: str) -> None:
    figures = list_host_figures(network_process)
    rows = [[name, *(format_spread(map(get_figure, hosts)) for hosts in roles.values())] for name, get_figure in figures.items()]
    rows.append(["All round trips, p50 / p99, ms", *(format_percentiles(merge_buckets(hosts, "round_trip/(.*)")) for hosts in roles.values())])
    print_table(["50% / 90% / last host", *roles], rows)

    rows = []
    for role in ROLE_SERIES:
        members = [host for hosts in roles.values() for host in hosts if role in host.role.split("+")]
        ordered = sorted(members, key=lambda host: host.get_mean_latency_ms(role))
        for rank, host in enumerate(ordered, 1):
            if rank >= len(ordered) - 1 or rank in (math.ceil(share * len(ordered)) for share in (0.5, 0.9)):
                values = (host.get_mean_latency_ms(role), host.get_work_rate(role), *(get_figure(host) for get_figure in figures.values()))
                rows.append([f"{role} {rank} of {len(ordered)}", host.name, *map(format_number, values)])
    print_table(["Rank by latency", "Host", "Mean latency, ms", "Work/s", *figures], rows)


def print_stages(roles: dict[str, list[Host]]) -> None:
    hosts = [host for members in roles.values() for host in members]
    counts = merge_metric(hosts, "tenure_gateway_put_duration_seconds")
    rows = []
    for stage in ("admission", "storage", "owner"):
        sums = merge_buckets(hosts, f'node/.*/tenure_gateway_put_stage_seconds_total{{bound="(.*)",stage="{stage}"}}')
        rows.append([stage, *(format_number(compute_stage_mean_ms(counts, sums, *percents)) for percents in ((40, 60), (99, 100)))])
    print_table(["Stage of a small put, mean ms", "Typical (p40 to p60)", "Slowest 1%"], rows)

    rows = []
    for role, callers in roles.items():
        calls = {match[1] for host in callers for match, _ in host.select_increases("node/.*/tenure_rpc_call_duration_seconds_count{(.*)}")}
        for labels in sorted(calls):
            sent = merge_metric(callers, "tenure_rpc_call_duration_seconds", labels + ",")
            handled = merge_metric(hosts, "tenure_rpc_handling_duration_seconds", labels + ",")
            lane, method = labels.split('"')[1::2]
            rate = sum(sent.values()) / statistics.median(host.seconds for host in callers)
            rows.append([f"{role}: {method}, {lane}", format_number(rate), format_percentiles(sent), format_percentiles(handled)])
    print_table(["Call", "Per second", "At the caller, p50 / p99, ms", "In its handlers, for all callers"], rows)


def print_completion(roles: dict[str, list[Host]], counter: str, start_time: float) -> None:
    rows = []
    for role, hosts in roles.items():
        pattern = f"node/.*/{counter}"
        if active := [host for host in hosts if host.sum_increases(pattern) > 0]:
            end_times = (max(host.change_times[match[0]] for match, _ in host.select_increases(pattern)) - start_time for host in active)
            rows.append([f"{len(active)} {role}", format_spread(host.sum_increases(pattern) for host in active), format_spread(end_times)])
    print_table([f"{counter}, 50% / 90% / last host", "Increase", "Finished after, s"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="HOST.jsonl", help="the samples of each host")
    parser.add_argument("--start-time", type=float, default=0, help="Unix time")
    parser.add_argument("--end-time", type=float, default=math.inf, help="Unix time")
    parser.add_argument("--network-process", default="", help="regular expression for the processes that carry traffic, such as a VPN's")
    parser.add_argument("--counter", help="a metric that counts the period's work, to report when each host had finished")
    arguments = parser.parse_args()
    roles: dict[str, list[Host]] = collections.defaultdict(list)
    for path in arguments.paths:
        if (host := read_host(path, arguments.start_time, arguments.end_time)).seconds > 0:
            roles[host.role].append(host)
    if not roles:
        parser.error(f"no host has two samples between --start-time {arguments.start_time} and --end-time {arguments.end_time}")
    roles = dict(sorted(roles.items()))
    print_shares(roles, arguments.network_process)
    print_hosts(roles, arguments.network_process)
    print_stages(roles)
    if arguments.counter:
        print_completion(roles, arguments.counter, arguments.start_time)


if __name__ == "__main__":
    main()
