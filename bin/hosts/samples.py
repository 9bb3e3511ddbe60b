"""The format of a host's samples: one JSON object per line, with counters since the start."""

import json
import lzma
import urllib.request
from pathlib import Path
from typing import TypedDict

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = 100
HTTP_TIMEOUT_SECONDS = 5


class ProcessSample(TypedDict):
    """A process's counters. The milliseconds are keyed by thread name, without its numbers."""

    cpu_ms: dict[str, int]
    run_queue_ms: dict[str, int]
    rss_mib: int
    directory_mib: dict[str, int]
    metrics: dict[str, float]


class HostSample(TypedDict):
    """A host's counters. Only `round_trip_ms` covers just the time since the previous sample."""

    time: float
    host: str
    site: str
    core_count: int
    cpu_ticks: list[int]
    free_disk_mib: int
    available_memory_mib: int
    read_mib: int
    written_mib: int
    round_trip_ms: list[float]
    processes: dict[str, ProcessSample]


def download_text(url: str) -> str:
    """Return the body at `url`, without using a proxy."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=HTTP_TIMEOUT_SECONDS) as response:
        body: bytes = response.read()
    return body.decode()


def read_samples(source: str) -> list[HostSample]:
    """Read a URL, a file or an xz file. An unfinished last line is ignored."""
    if source.startswith("http://"):
        text = download_text(source)
    elif source.endswith(".xz"):
        text = lzma.decompress(Path(source).read_bytes()).decode()
    else:
        text = Path(source).read_text()
    return [json.loads(line) for line in text.split("\n")[:-1]]


def format_quantiles(values: dict[str, float], last_count: int = 4) -> str:
    """Format the minimum, median and 90th percentile, and name the `last_count` largest values."""
    if not values:
        return "no values"
    ordered = sorted(values.items(), key=lambda item: item[1])
    largest = ", ".join(f"{name} {value:.4g}" for name, value in ordered[-last_count:])
    return (
        f"n {len(ordered)}, min {ordered[0][1]:.4g}, half {ordered[len(ordered) // 2][1]:.4g},"
        f" 90% {ordered[len(ordered) * 9 // 10][1]:.4g}, last {largest}"
    )
