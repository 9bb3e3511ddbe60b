"""Append a Linux host's counters to samples.jsonl, and keep the newest ones in recent.jsonl."""

import argparse
import collections
import contextlib
import http.client
import itertools
import json
import os
import re
import socket
import time
from collections.abc import Iterator
from pathlib import Path

from samples import CPU_STATES, HostSample, ProcessSample, download_text

METRIC_LINE = re.compile(r"^muro_(\w+)(\{[^}]*\})? (\S+)$", re.MULTILINE)
THREAD_NAME_NUMBERS = re.compile(r"^(hq|r\d\d)-\d+-?|[-#: ]*\d+")
RECENT_SAMPLE_COUNT = 4
MIN_REPORTED_THREAD_MS = 200
ROUND_TRIP_INTERVAL_SECONDS = 0.1
ROUND_TRIP_TIMEOUT_SECONDS = 0.9
SECTORS_PER_MIB = 2048
PAGES_PER_MIB = 2**20 // os.sysconf("SC_PAGE_SIZE")


def read_text(path: Path) -> str:
    """Return the file's text, or an empty string if its process or thread has ended."""
    try:
        return path.read_text()
    except OSError:
        return ""


def measure_directory_mib(directory: Path) -> int:
    """Return the allocated size of the files below `directory`."""
    sector_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                sector_count += Path(parent, name).stat().st_blocks
    return sector_count // SECTORS_PER_MIB


def read_metrics(config_path: Path) -> dict[str, float]:
    """Return the nonzero metrics of the node with that configuration, if it answers."""
    port = re.search(r'"http_port"\s*:\s*(\d+)', read_text(config_path))
    if port is None:
        return {}
    try:
        text = download_text(f"http://127.0.0.1:{port[1]}/metrics")
    except (OSError, http.client.HTTPException):
        return {}
    return {
        name + re.sub(r'\w+=|"', "", labels): round(float(value), 2)
        for name, labels, value in METRIC_LINE.findall(text)
        if float(value) and not name.endswith(("_bucket", "_max"))
    }


class ProcessSampler:
    """Sums the CPU time of the process in `directory`/pid, across threads that end and restarts."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.previous_nanos: dict[Path, tuple[int, int]] = {}
        self.cpu_nanos: collections.Counter[str] = collections.Counter()
        self.run_queue_nanos: collections.Counter[str] = collections.Counter()

    def take_sample(self) -> ProcessSample:
        """Return the counters. Those of the threads stay constant while no process runs."""
        process = Path("/proc", read_text(self.directory / "pid").strip() or "absent")
        for task in process.glob("task/*"):
            if fields := read_text(task / "schedstat").split():
                name = THREAD_NAME_NUMBERS.sub("", read_text(task / "comm").strip())
                cpu_nanos, run_queue_nanos = self.previous_nanos.get(task, (0, 0))
                self.previous_nanos[task] = int(fields[0]), int(fields[1])
                self.cpu_nanos[name] += int(fields[0]) - cpu_nanos
                self.run_queue_nanos[name] += int(fields[1]) - run_queue_nanos
        page_counts = read_text(process / "statm").split()
        return {
            "cpu_ms": convert_to_millis(self.cpu_nanos),
            "run_queue_ms": convert_to_millis(self.run_queue_nanos),
            "rss_mib": int(page_counts[1]) // PAGES_PER_MIB if page_counts else 0,
            "directory_mib": {
                path.name: measure_directory_mib(path) for path in self.directory.glob("data/*/")
            },
            "metrics": read_metrics(self.directory / "config.json"),
        }


def convert_to_millis(nanos: collections.Counter[str]) -> dict[str, int]:
    """Convert to milliseconds, and omit values below MIN_REPORTED_THREAD_MS."""
    millis = {name: value // 10**6 for name, value in nanos.items()}
    return {name: value for name, value in millis.items() if value >= MIN_REPORTED_THREAD_MS}


def measure_round_trips(addresses: Iterator[tuple[str, int]], end_time: float) -> list[float]:
    """Time TCP handshakes, which the peer's kernel answers, and return at `end_time`."""
    round_trip_ms = []
    while time.time() < end_time and (address := next(addresses, None)):
        start_time = time.perf_counter()
        with (
            contextlib.suppress(OSError),
            socket.create_connection(address, ROUND_TRIP_TIMEOUT_SECONDS),
        ):
            round_trip_ms.append(round((time.perf_counter() - start_time) * 1000, 2))
        time.sleep(ROUND_TRIP_INTERVAL_SECONDS)
    time.sleep(max(0, end_time - time.time()))
    return round_trip_ms


def read_disk_mib() -> tuple[int, int]:
    """Return the MiB that the host's physical disks have read and written."""
    disks = [
        read_text(path.parent / "stat").split() for path in Path("/sys/block").glob("*/device")
    ]
    return (
        sum(int(fields[2]) for fields in disks) // SECTORS_PER_MIB,
        sum(int(fields[6]) for fields in disks) // SECTORS_PER_MIB,
    )


def parse_arguments() -> argparse.Namespace:
    """Parse the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host_directory", type=Path, help="each pid file in it names a process")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--site", required=True)
    parser.add_argument("--interval-seconds", type=float, default=5)
    parser.add_argument("--sample-count", type=int, default=1440)
    parser.add_argument("--round-trip-hosts", nargs="*", default=[], metavar="HOST")
    parser.add_argument("--round-trip-port", type=int, help="a port on which those hosts listen")
    arguments = parser.parse_args()
    if arguments.round_trip_hosts and arguments.round_trip_port is None:
        parser.error("--round-trip-hosts needs --round-trip-port")
    return arguments


def main() -> None:
    """Take a sample at each multiple of the interval, so that the hosts' samples align."""
    arguments = parse_arguments()
    host_directory: Path = arguments.host_directory
    output_directory: Path = arguments.output_directory
    addresses = itertools.cycle(
        (socket.gethostbyname(host), arguments.round_trip_port)
        for host in arguments.round_trip_hosts
    )
    samplers: dict[Path, ProcessSampler] = {}
    recent_lines: collections.deque[str] = collections.deque(maxlen=RECENT_SAMPLE_COUNT)
    for _ in range(arguments.sample_count):
        end_time = (time.time() // arguments.interval_seconds + 1) * arguments.interval_seconds
        round_trip_ms = measure_round_trips(addresses, end_time)
        for path in (*host_directory.glob("*/pid"), *host_directory.glob("*/*/pid")):
            samplers.setdefault(path.parent, ProcessSampler(path.parent))
        disk = os.statvfs(host_directory)
        read_mib, written_mib = read_disk_mib()
        cpu_fields = read_text(Path("/proc/stat")).split()[1 : len(CPU_STATES) + 1]
        memory_kib = read_text(Path("/proc/meminfo")).partition("MemAvailable:")[2].split()[0]
        sample: HostSample = {
            "time": round(time.time(), 1),
            "host": host_directory.name,
            "site": arguments.site,
            "core_count": os.cpu_count() or 1,
            "cpu_ticks": [int(field) for field in cpu_fields],
            "free_disk_mib": disk.f_bavail * disk.f_frsize >> 20,
            "available_memory_mib": int(memory_kib) >> 10,
            "read_mib": read_mib,
            "written_mib": written_mib,
            "round_trip_ms": round_trip_ms,
            "processes": {path.name: sampler.take_sample() for path, sampler in samplers.items()},
        }
        recent_lines.append(json.dumps(sample, separators=(",", ":")) + "\n")
        # A full disk must not end the sampling.
        with contextlib.suppress(OSError):
            with (output_directory / "samples.jsonl").open("a") as file:
                file.write(recent_lines[-1])
            (output_directory / "recent.new").write_text("".join(recent_lines))
            (output_directory / "recent.new").replace(output_directory / "recent.jsonl")


if __name__ == "__main__":
    main()
