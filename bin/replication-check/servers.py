"""Connections to a local Muro cluster and to a temporary PostgreSQL server."""

import json
import os
import pwd
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

import psycopg

Row = tuple[str | None, ...]
Connection = psycopg.Connection[tuple[object, ...]]


@dataclass(frozen=True)
class Server:
    """The SQL ports of one database, on loopback."""

    ports: list[int]
    database: str
    user: str
    password: str

    def format_conninfo(self, first_index: int = 0) -> str:
        """Return a libpq string that tries every port, starting at `first_index`."""
        offset = first_index % len(self.ports)
        ports = self.ports[offset:] + self.ports[:offset]
        return (
            f"host={','.join('127.0.0.1' for _ in ports)} port={','.join(map(str, ports))} "
            f"dbname={self.database} user={self.user} password={self.password} connect_timeout=2"
        )

    def open_connection(self, first_index: int = 0, options: str = "") -> Connection:
        """Connect in autocommit mode, with the further libpq `options`."""
        conninfo = f"{self.format_conninfo(first_index)} {options}"
        return psycopg.connect(conninfo, autocommit=True, prepare_threshold=None)

    def run_sql(self, sql: str, first_index: int = 0) -> list[Row]:
        """Run `sql` on a connection of its own."""
        with closing(self.open_connection(first_index)) as connection:
            return run_sql(connection, sql)


def run_sql(connection: Connection, sql: str) -> list[Row]:
    """Return the rows of the last statement in `sql`, with each value as text."""
    with connection.cursor() as cursor:
        cursor.execute(sql.encode())
        while cursor.nextset():
            pass
        rows = cursor.fetchall() if cursor.description else []
    return [tuple(None if value is None else str(value) for value in row) for row in rows]


@dataclass(frozen=True)
class Cluster:
    """A running cluster that `muro cluster start` has created in `directory`."""

    launcher: Path
    directory: Path
    nodes_by_site: dict[str, list[str]]
    server: Server

    def inject_fault(self, *arguments: str) -> None:
        """Run `muro cluster fault` with `arguments`."""
        command = [str(self.launcher), "cluster", "fault", "--dir", str(self.directory)]
        subprocess.run([*command, *arguments], check=True, stdout=subprocess.DEVNULL)


def load_cluster(launcher: Path, directory: Path) -> Cluster:
    """Read the `cluster.json` in `directory`."""
    document = json.loads((directory / "cluster.json").read_text())
    sites = document["sites"]
    ports = [node["sql_port"] for site in sites for node in site["nodes"]]
    return Cluster(
        launcher,
        directory,
        {site["name"]: [node["name"] for node in site["nodes"]] for site in sites},
        Server(ports, document["database"], document["user"], document["password"]),
    )


@contextmanager
def start_postgres(bin_directory: Path, port: int, log_file: Path) -> Iterator[Server]:
    """Run an empty PostgreSQL server, as the user `nobody` if this process is root."""
    user = pwd.getpwnam("nobody").pw_uid if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as directory, log_file.open("w") as log:
        if user is not None:
            os.chown(directory, user, -1)

        def run_program(name: str, *arguments: str) -> None:
            command = [str(bin_directory / name), "-D", f"{directory}/data", *arguments]
            subprocess.run(command, check=True, user=user, cwd=directory, stdout=log, stderr=log)

        run_program("initdb", "-U", "postgres", "-A", "trust", "--no-sync", "--locale=C.UTF-8")
        settings = (
            f"-p {port} -k {directory} -h 127.0.0.1 -c wal_level=logical -c fsync=off "
            "-c wal_retrieve_retry_interval=1s -c wal_receiver_timeout=15s"
        )
        run_program("pg_ctl", "-w", "-o", settings, "start")
        try:
            yield Server([port], "postgres", "postgres", "unused")
        finally:
            run_program("pg_ctl", "-m", "immediate", "stop")
