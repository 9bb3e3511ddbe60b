"""Print where the hosts' time went in an interval, from the samples of sample_host.py."""

import argparse
import collections
import math
import re
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from samples import CPU_STATES, TICKS_PER_SECOND, HostSample, format_quantiles, read_samples

COUNTER_NAME = re.compile(r"_(sum|count|total)\b")
DOWNLOAD_THREAD_COUNT = 128
IDLE_POLLING_THREAD = "idle-poll"


@dataclass(frozen=True)
class HostUsage:
    """One host's means over the interval. CPU time is in cores, and counters are per second."""

    name: str
    is_node: bool
    samples: list[HostSample]
    state_cores: dict[str, float]
    thread_cores: dict[str, float]
    run_queue_lengths: dict[str, float]
    counter_rates: dict[str, float]
    gauges: dict[str, float]

    def get_state_percent(self, *states: str) -> float:
        """Return the share of the host's cores in these CPU states."""
        cores = sum(self.state_cores[state] for state in states)
        return 100 * cores / sum(self.state_cores.values())

    def get_process_cores(self) -> float:
        """Return the cores that the sampled processes used, without idle polling."""
        return sum(
            cores for name, cores in self.thread_cores.items() if IDLE_POLLING_THREAD not in name
        )

    def get_data_gib(self) -> float:
        """Return the size of the data directories at the end of the interval."""
        processes = self.samples[-1]["processes"].values()
        return sum(sum(process["directory_mib"].values()) for process in processes) / 1024

    def compute_rate(self, get_counter: Callable[[HostSample], int]) -> float:
        """Return a counter's increase per second."""
        first, last = self.samples[0], self.samples[-1]
        return (get_counter(last) - get_counter(first)) / (last["time"] - first["time"])


def sum_values(mappings: Iterable[Mapping[str, float]]) -> dict[str, float]:
    """Sum the mappings by key."""
    totals: dict[str, float] = collections.defaultdict(float)
    for mapping in mappings:
        for key, value in mapping.items():
            totals[key] += value
    return totals


def compute_rates(series: list[tuple[float, dict[str, float]]], unit: float) -> dict[str, float]:
    """Return the increase per second, in `unit`, between the first and last nonempty counters."""
    present = [point for point in series if point[1]]
    if len(present) <= 1:
        return {}
    (start_time, first), (end_time, last) = present[0], present[-1]
    divisor = (end_time - start_time) * unit
    return {key: (value - first.get(key, 0)) / divisor for key, value in last.items()}


def compute_usage(samples: list[HostSample]) -> HostUsage:
    """Compute a host's usage from at least two samples."""
    first, last = samples[0], samples[-1]
    series = [(sample["time"], list(sample["processes"].values())) for sample in samples]
    metrics = [(time, sum_values(each["metrics"] for each in all_)) for time, all_ in series]
    cpu_ms = [(time, sum_values(each["cpu_ms"] for each in all_)) for time, all_ in series]
    queue_ms = [(time, sum_values(each["run_queue_ms"] for each in all_)) for time, all_ in series]
    node_names = [name for name, each in last["processes"].items() if each["directory_mib"]]
    ticks = zip(CPU_STATES, first["cpu_ticks"], last["cpu_ticks"], strict=True)
    interval_ticks = (last["time"] - first["time"]) * TICKS_PER_SECOND
    return HostUsage(
        name="+".join(node_names) or f"{last['site']}-generator",
        is_node=bool(node_names),
        samples=samples,
        state_cores={state: (end - start) / interval_ticks for state, start, end in ticks},
        thread_cores=compute_rates(cpu_ms, 1000),
        run_queue_lengths=compute_rates(queue_ms, 1000),
        counter_rates={
            key: rate for key, rate in compute_rates(metrics, 1).items() if COUNTER_NAME.search(key)
        },
        gauges={
            key: value for key, value in metrics[-1][1].items() if not COUNTER_NAME.search(key)
        },
    )


def format_largest(values: Mapping[str, float], count: int) -> str:
    """Format the `count` largest values."""
    largest = sorted(values.items(), key=lambda item: -item[1])[:count]
    return ", ".join(f"{name} {value:.2f}" for name, value in largest if round(value, 2))


def format_metrics(values: Mapping[str, float]) -> str:
    """Format nonzero metrics, with bytes as MB."""
    return ", ".join(
        f"{name.replace('bytes', 'mb')} {value / (1e6 if 'bytes' in name else 1):.5g}"
        for name, value in sorted(values.items())
        if round(value, 2) and "timestamp" not in name
    )


def format_host(usage: HostUsage) -> str:
    """Format one host on a line."""
    last = usage.samples[-1]
    return (
        f"{usage.name} ({last['host']}, {last['core_count']}c) {usage.get_process_cores():.2f}:"
        f" idle {usage.get_state_percent('idle'):.0f}%"
        f" iowait {usage.get_state_percent('iowait'):.0f}%"
        f" steal {usage.get_state_percent('steal'):.0f}%"
        f" leads {usage.gauges.get('leaders', 0):.0f}/{usage.gauges.get('replicas', 0):.0f}"
        f" {usage.get_data_gib():.1f} GiB | {format_largest(usage.thread_cores, 6)}"
    )


def print_distributions(nodes: list[HostUsage]) -> None:
    """Print how each figure is distributed over the nodes' hosts."""
    figures: dict[str, Callable[[HostUsage], float]] = {
        "node's cores": HostUsage.get_process_cores,
        "host busy %": lambda usage: 100 - usage.get_state_percent("idle", "iowait", "steal"),
        "steal %": lambda usage: usage.get_state_percent("steal"),
        "iowait %": lambda usage: usage.get_state_percent("iowait"),
        "read MiB/s": lambda usage: usage.compute_rate(lambda sample: sample["read_mib"]),
        "written MiB/s": lambda usage: usage.compute_rate(lambda sample: sample["written_mib"]),
        "data GiB": HostUsage.get_data_gib,
        "least free disk GiB": lambda usage: (
            min(sample["free_disk_mib"] for sample in usage.samples) / 1024
        ),
        "least available MiB": lambda usage: min(
            sample["available_memory_mib"] for sample in usage.samples
        ),
        "replicas": lambda usage: usage.gauges.get("replicas", 0),
        "leaders": lambda usage: usage.gauges.get("leaders", 0),
        "reachable peers": lambda usage: usage.gauges.get("reachable_peers", 0),
    }
    for title, get_figure in figures.items():
        print(f"{title}: {format_quantiles({usage.name: get_figure(usage) for usage in nodes})}")


def print_summary(usages: list[HostUsage], host_count: int) -> None:
    """Print the nodes' sums and distributions, the round trips, and the busiest hosts."""
    nodes = [usage for usage in usages if usage.is_node]
    processes = [each for usage in nodes for each in usage.samples[-1]["processes"].values()]
    print("cores by state:", format_largest(sum_values(usage.state_cores for usage in nodes), 8))
    print(f"nodes' cores: {sum(usage.get_process_cores() for usage in nodes):.2f}")
    print("by thread:", format_largest(sum_values(usage.thread_cores for usage in nodes), 18))
    print("run queue:", format_largest(sum_values(usage.run_queue_lengths for usage in nodes), 6))
    print("data MiB:", format_largest(sum_values(each["directory_mib"] for each in processes), 6))
    print("per second:", format_metrics(sum_values(usage.counter_rates for usage in nodes)))
    print("gauges:", format_metrics(sum_values(usage.gauges for usage in nodes)))
    print_distributions(nodes)
    round_trips = sorted(
        value for usage in usages for sample in usage.samples for value in sample["round_trip_ms"]
    )
    if round_trips:
        median, p99 = (round_trips[len(round_trips) * percent // 100] for percent in (50, 99))
        print(f"bare round trip ms: n {len(round_trips)}, p50 {median}, p99 {p99}")
    for hosts in (nodes, [usage for usage in usages if not usage.is_node]):
        for usage in sorted(hosts, key=lambda usage: usage.get_state_percent("idle"))[:host_count]:
            print(" ", format_host(usage))


def main() -> None:
    """Summarize the sources that have two samples in the interval, and name the others."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="+", help="each host's samples: a file, xz file or URL")
    parser.add_argument("--start", type=float, default=0, help="in seconds since 1970")
    parser.add_argument("--end", type=float, default=math.inf)
    parser.add_argument("--sites", default=".*", help="a regular expression for whole site names")
    parser.add_argument("--host-count", type=int, default=6, help="the busiest hosts to list")
    arguments = parser.parse_args()

    def read_interval(source: str) -> list[HostSample]:
        try:
            samples = read_samples(source)
        except OSError:
            return []
        return [sample for sample in samples if arguments.start <= sample["time"] <= arguments.end]

    with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as pool:
        series = dict(
            zip(arguments.sources, pool.map(read_interval, arguments.sources), strict=True)
        )
    if missing := [source for source, samples in series.items() if len(samples) <= 1]:
        print(f"{len(missing)} sources lack samples, such as {' '.join(missing[:5])}")
    usages = [
        compute_usage(samples)
        for samples in series.values()
        if len(samples) > 1 and re.fullmatch(arguments.sites, samples[-1]["site"])
    ]
    print_summary(usages, arguments.host_count)


if __name__ == "__main__":
    main()
