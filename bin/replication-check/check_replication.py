"""Check logical replication between a running local cluster and PostgreSQL, under faults.

The cluster must be empty. Its nodes are killed and their disks erased. The exit status is 0 if
every promise held, and 1 otherwise. It needs psycopg 3.
"""

import argparse
import os
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import checks
import faults
import workload
from consumer import Consumer
from servers import Cluster, Server, load_cluster, start_postgres

WRITER_COUNT = 9
CATCH_UP_TIMEOUT_S = 180
PRINTED_VIOLATION_COUNT = 5


def parse_arguments() -> argparse.Namespace:
    """Parse the command line, and exit with 2 if it is invalid."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("direction", choices=["out", "in"], help="out: Muro is the publisher")
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's directory")
    parser.add_argument("--postgres-port", type=int, required=True, help="a free port")
    parser.add_argument("--launcher", type=Path, default="bin/muro")
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--faults", nargs="*", choices=faults.FAULT_KINDS, default=list(faults.FAULT_KINDS)
    )
    arguments = parser.parse_args()
    if "MURO_POSTGRES_BIN" not in os.environ:
        parser.error("MURO_POSTGRES_BIN must name the directory of initdb and pg_ctl")
    return arguments


def read_tables(server: Server) -> checks.Tables:
    """Return all rows of the workload's tables."""
    return {table: server.run_sql(f"SELECT * FROM {table}") for table in workload.TABLES}


def wait_until(condition: Callable[[], bool]) -> bool:
    """Return false if `condition` is still false after CATCH_UP_TIMEOUT_S."""
    deadline = time.monotonic() + CATCH_UP_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(1)
    return True


def subscribe(publisher: Server, subscriber: Server, is_muro_subscriber: bool) -> None:
    """Return once the subscriber has copied all tables."""
    conninfo = publisher.format_conninfo()
    subscriber.run_sql(f"CREATE SUBSCRIPTION bank CONNECTION '{conninfo}' PUBLICATION bank")
    sql = (
        "SELECT 1 FROM muro.subscriptions WHERE state <> 'following'"
        if is_muro_subscriber
        else "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'"
    )
    if not wait_until(lambda: not subscriber.run_sql(sql)):
        raise TimeoutError(f"the first copy has not ended within {CATCH_UP_TIMEOUT_S} s")


def wait_for_last_change(publisher: Server, subscriber: Server, consumer: Consumer) -> None:
    """A copy that times out here differs from the publisher, which the checks report."""
    publisher.run_sql("INSERT INTO memos VALUES (-1, -1, 'last')")
    wait_until(
        lambda: (
            bool(subscriber.run_sql("SELECT 1 FROM memos WHERE id = -1"))
            and any(
                change.new_row == ("-1", "-1", "last")
                for transaction in checks.list_transactions(consumer.sessions)[-1:]
                for change in transaction.changes
            )
        )
    )


def run_check(
    arguments: argparse.Namespace, cluster: Cluster, publisher: Server, subscriber: Server
) -> list[str]:
    """Print the counts of the run, and returns its violations."""
    seed = arguments.seed
    for server in (publisher, subscriber):
        server.run_sql(workload.SCHEMA)
    publisher.run_sql(workload.INITIAL_ROWS)
    publisher.run_sql(f"CREATE PUBLICATION bank FOR TABLE {', '.join(workload.TABLES)}")
    consumer = Consumer(publisher, seed)
    stop_load, stop_readers = threading.Event(), threading.Event()
    with ThreadPoolExecutor(WRITER_COUNT + 4) as pool, ExitStack() as cleanup:
        cleanup.callback(stop_load.set)
        cleanup.callback(stop_readers.set)
        writers = [
            pool.submit(workload.run_writer, publisher, index, seed, stop_load)
            for index in range(WRITER_COUNT)
        ]
        time.sleep(3)
        consumer.copy_snapshot()
        reader = pool.submit(consumer.follow_slot, stop_readers)
        subscribe(publisher, subscriber, subscriber == cluster.server)
        auditor = pool.submit(workload.run_auditor, subscriber, stop_readers)
        fault_log = pool.submit(faults.inject_faults, cluster, arguments.faults, seed, stop_load)
        layout_log = pool.submit(faults.change_layouts, cluster, seed, stop_load)
        time.sleep(arguments.seconds)
        stop_load.set()
        print("Faults:", *fault_log.result(), sep="\n  ")
        print("Layout changes:", *layout_log.result(), sep="\n  ")
        calls = [call for writer in writers for call in writer.result()]
        wait_for_last_change(publisher, subscriber, consumer)
    reader.result()
    print("Calls:", dict(Counter(f"{call.outcome.value} {call.sqlstate}" for call in calls)))
    print("Consumer's errors:", dict(Counter(error[:120] for error in consumer.errors)))
    print(f"{len(auditor.result())} audits, {len(consumer.sessions)} sessions of the consumer")
    tables = read_tables(publisher)
    return [
        *checks.check_outcomes(calls, tables["postings"]),
        *checks.check_stream(calls, consumer.snapshot, consumer.sessions, tables),
        *checks.check_audits(auditor.result(), tables["postings"]),
        *checks.compare_tables("subscriber", tables, read_tables(subscriber)),
    ]


def main() -> int:
    """Run the check, print the first violations of each kind, and return the exit status."""
    arguments = parse_arguments()
    cluster = load_cluster(arguments.launcher, arguments.dir)
    bin_directory = Path(os.environ["MURO_POSTGRES_BIN"])
    log_file = arguments.dir / "postgres.log"
    with start_postgres(bin_directory, arguments.postgres_port, log_file) as postgres:
        servers = [cluster.server, postgres]
        publisher, subscriber = servers if arguments.direction == "out" else servers[::-1]
        violations = run_check(arguments, cluster, publisher, subscriber)
    counts: Counter[str] = Counter()
    for violation in violations:
        kind = violation.split(":")[0]
        counts[kind] += 1
        if counts[kind] <= PRINTED_VIOLATION_COUNT:
            print(violation[:400])
    print("Violations:", dict(counts))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
