"""Faults and layout changes at a local cluster, one after another. Each returns its log."""

import random
import threading
import time

import psycopg
from servers import Cluster
from workload import CUSTOMER_COUNT

FAULT_KINDS = ("kill", "pause", "wipe", "partition", "kill-site", "kill-all")
RECOVERY_TIMEOUT_S = 150
SCHEMA_CHANGES = (
    "ALTER TABLE postings SET (slice_column = posted_on, slice_bounds = '2026-03-01, 2026-05-01')",
    "ALTER TABLE postings SET (slice_column = posted_on, slice_bounds = '2026-02-01, 2026-03-01')",
    "CALL muro.close_slices('postings')",
    "ALTER TABLE postings SET (column_groups = 'document')",
    "ALTER TABLE postings SET (column_groups = '')",
    "ALTER TABLE accounts SET (column_groups = 'note')",
    "ALTER TABLE accounts SET (column_groups = 'balance, posting_count')",
    "ALTER TABLE accounts SET (column_groups = '')",
    "ALTER TABLE accounts SET (clustering_path = '')",
    "ALTER TABLE accounts SET (clustering_path = 'accounts_customer_id_fkey')",
    "CREATE INDEX IF NOT EXISTS by_transfer ON postings (transfer_id)",
    "DROP INDEX IF EXISTS by_transfer",
)


def wait_for_recovery(cluster: Cluster) -> None:
    """Wait until every node has caught up, so that two faults never overlap."""
    sql = "SELECT node_name FROM muro.nodes WHERE NOT reachable OR recovering_count > 0"
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        time.sleep(3)
        try:
            if not cluster.server.run_sql(sql):
                return
        except psycopg.OperationalError:
            continue
    raise TimeoutError(f"the cluster has not recovered within {RECOVERY_TIMEOUT_S} s")


def inject_faults(
    cluster: Cluster, kinds: list[str], seed: int, stop: threading.Event
) -> list[str]:
    """Inject and repair each of `kinds` in turn, until `stop` is set."""
    generator = random.Random(seed)
    log: list[str] = []
    pending_kinds: list[str] = []
    while kinds and not stop.wait(generator.uniform(3, 8)):
        pending_kinds = pending_kinds or generator.sample(kinds, len(kinds))
        kind = pending_kinds.pop()
        sites = list(cluster.nodes_by_site)
        site = generator.choice(sites)
        node = generator.choice(cluster.nodes_by_site[site])
        fault, repair = {
            "kill": (["kill", node], ["restart", node]),
            "pause": (["pause", node], ["resume", node]),
            "wipe": (["wipe", node], ["restart", node]),
            "partition": (["partition", site], ["heal"]),
            "kill-site": (["kill", site], ["restart", site]),
            "kill-all": (["kill", *sites], ["restart", *sites]),
        }[kind]
        cluster.inject_fault(*fault)
        time.sleep(generator.choice([1, 4, 9]))
        cluster.inject_fault(*repair)
        log.append(" ".join(fault))
        wait_for_recovery(cluster)
    return log


def choose_layout_change(cluster: Cluster, generator: random.Random) -> str:
    """Return a random split, move, merge or rewrite."""
    low, high = sorted(generator.sample(range(0, CUSTOMER_COUNT + 1, 100), 2))
    sites = generator.sample(
        list(cluster.nodes_by_site.values()), min(3, len(cluster.nodes_by_site))
    )
    nodes = [generator.choice(site) for site in sites]
    placement = f"'{nodes[0]}', '{','.join(nodes)}', ''"
    groups = cluster.server.run_sql("SELECT DISTINCT group_id FROM muro.fragments")
    first_group, second_group = generator.choice(groups)[0], generator.choice(groups)[0]
    return generator.choice(
        [
            f"CALL muro.split_rows('customers', '{low}', '{high}')",
            f"CALL muro.place_rows('customers', '{low}', '{high}', {placement})",
            f"CALL muro.merge_groups({first_group}, {second_group})",
            *generator.sample(SCHEMA_CHANGES, 3),
        ]
    )


def change_layouts(cluster: Cluster, seed: int, stop: threading.Event) -> list[str]:
    """Return the changes that succeeded. A fault or a state that forbids one is no violation."""
    generator = random.Random(seed)
    log: list[str] = []
    while not stop.wait(generator.uniform(1, 4)):
        try:
            sql = choose_layout_change(cluster, generator)
            cluster.server.run_sql(sql, len(log))
        except psycopg.Error:
            continue
        log.append(sql)
    return log
