"""Poll every node, and print when it first answered a query of the catalog, and /ready."""

import argparse
import contextlib
import http.client
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypedDict

from samples import HTTP_TIMEOUT_SECONDS, download_text, format_quantiles

POLL_THREAD_COUNT = 64
POLL_INTERVAL_SECONDS = 2


class Node(TypedDict):
    """A node's entry in cluster.json."""

    name: str
    host: str
    sql_port: int
    http_port: int


def is_ready(node: Node) -> bool:
    """Return whether /ready answers with 200."""
    with contextlib.suppress(OSError, http.client.HTTPException):
        download_text(f"http://{node['host']}:{node['http_port']}/ready")
        return True
    return False


def answers_query(node: Node) -> bool:
    """Return whether a block reads the catalog, which needs a round trip to the system group."""
    query = "BEGIN; SELECT count(*) FROM pg_namespace; COMMIT"
    command = ["psql", "-X", "-h", node["host"], "-p", str(node["sql_port"]), "-c", query]
    with contextlib.suppress(subprocess.SubprocessError):
        subprocess.run(command, capture_output=True, check=True, timeout=HTTP_TIMEOUT_SECONDS)
        return True
    return False


def main() -> None:
    """Exit with 1 if a node has not passed both checks within the timeout."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("timeout_seconds", type=float)
    arguments = parser.parse_args()
    cluster = json.loads(arguments.cluster_file.read_text())
    os.environ.update(
        PGUSER=cluster["user"], PGPASSWORD=cluster["password"], PGDATABASE=cluster["database"]
    )
    nodes: list[Node] = [node for site in cluster["sites"] for node in site["nodes"]]
    checks: dict[str, Callable[[Node], bool]] = {"SQL": answers_query, "/ready": is_ready}
    passed_seconds: dict[str, dict[str, float]] = {name: {} for name in checks}
    start_time = time.time()

    def poll_node(node: Node) -> bool:
        for name, check in checks.items():
            if node["name"] not in passed_seconds[name]:
                if time.time() - start_time > arguments.timeout_seconds or not check(node):
                    return False
                passed_seconds[name][node["name"]] = round(time.time() - start_time)
        return True

    with ThreadPoolExecutor(POLL_THREAD_COUNT) as pool:
        while nodes and time.time() - start_time < arguments.timeout_seconds:
            results = list(pool.map(poll_node, nodes))
            nodes = [node for node, passed in zip(nodes, results, strict=True) if not passed]
            time.sleep(POLL_INTERVAL_SECONDS if nodes else 0)
    for name, seconds in passed_seconds.items():
        print(f"{name}, seconds after {start_time:.0f}: {format_quantiles(seconds)}")
    if nodes:
        sys.exit(f"{len(nodes)} are not ready: {' '.join(node['name'] for node in nodes[:30])}")


if __name__ == "__main__":
    main()
