"""A `pgoutput` consumer that copies an exported snapshot, and then changes its node often."""

import random
import select
import struct
import threading
import time
from contextlib import closing
from dataclasses import dataclass, field

import psycopg
from psycopg.pq import ExecStatus
from psycopg.pq.abc import PGconn
from servers import Connection, Row, Server, run_sql
from workload import TABLES

SLOT_NAME = "consumer"
XLOG_HEADER_BYTES = 25


@dataclass(frozen=True)
class Change:
    """An insertion has no `old_key`, and a deletion no `new_row`."""

    table: str
    old_key: str | None
    new_row: Row | None


@dataclass(frozen=True)
class Transaction:
    """The messages from a Begin to its Commit."""

    end_lsn: int
    changes: list[Change]


@dataclass(frozen=True)
class Session:
    """What one connection received.

    Transactions that end at or below `max_position` may be omitted: that is the highest position
    which the consumer had confirmed or requested.
    """

    max_position: int
    transactions: list[Transaction] = field(default_factory=list)


def decode_row(payload: bytes, offset: int) -> tuple[Row, int]:
    """Return the TupleData at `offset`, and its end."""
    (column_count,) = struct.unpack_from("!h", payload, offset)
    offset += 2
    values: list[str | None] = []
    for _ in range(column_count):
        kind = payload[offset : offset + 1]
        offset += 1
        if kind == b"t":
            (length,) = struct.unpack_from("!i", payload, offset)
            values.append(payload[offset + 4 : offset + 4 + length].decode())
            offset += 4 + length
        elif kind == b"n":
            values.append(None)
        else:
            raise ValueError(f"unexpected column kind {kind!r} in message {payload!r}")
    return tuple(values), offset


def decode_change(payload: bytes, table: str) -> Change:
    """Decode an Insert, Update or Delete message."""
    first_row, end = decode_row(payload, 6)
    if payload.startswith(b"I"):
        return Change(table, None, first_row)
    if payload.startswith(b"D"):
        return Change(table, first_row[0], None)
    has_old_row = payload[5:6] != b"N"
    return Change(
        table, first_row[0], decode_row(payload, end + 1)[0] if has_old_row else first_row
    )


def start_stream(stream: PGconn, position: int) -> None:
    """Request the transactions of SLOT_NAME after `position`, or after its confirmed one."""
    result = stream.exec_(
        f"START_REPLICATION SLOT {SLOT_NAME} LOGICAL {position >> 32:X}/{position & 0xFFFFFFFF:X} "
        "(proto_version '1', publication_names 'bank')".encode()
    )
    if result.status != ExecStatus.COPY_BOTH:
        raise psycopg.OperationalError(result.error_message.decode())


def read_message(stream: PGconn) -> bytes:
    """Return the next `pgoutput` message, or nothing after a keepalive or a short wait."""
    length, data = stream.get_copy_data(1)
    if length < 0:
        result = stream.get_result()
        raise psycopg.OperationalError(result.error_message.decode() if result else "no result")
    if length == 0:
        select.select([stream.socket], [], [], 0.2)
        stream.consume_input()
    message = bytes(data)
    return message[XLOG_HEADER_BYTES:] if message.startswith(b"w") else b""


class Consumer:
    """Records every transaction of the slot SLOT_NAME, also those that are sent again."""

    def __init__(self, server: Server, seed: int) -> None:
        self.snapshot: dict[str, list[Row]] = {}
        self.sessions: list[Session] = []
        self.errors: list[str] = []
        self._server = server
        self._generator = random.Random(seed)
        self._max_position = 0
        self._received_position = 0

    def _open_connection(self) -> Connection:
        first_index = self._generator.randrange(len(self._server.ports))
        return self._server.open_connection(first_index, "replication=database")

    def copy_snapshot(self) -> None:
        """Create the slot, and read each table at its exported snapshot, from another node."""
        with closing(self._open_connection()) as replication:
            command = f"CREATE_REPLICATION_SLOT {SLOT_NAME} LOGICAL pgoutput EXPORT_SNAPSHOT"
            snapshot_name = run_sql(replication, command)[0][2]
            for index, table in enumerate(TABLES):
                self.snapshot[table] = self._server.run_sql(
                    "BEGIN ISOLATION LEVEL REPEATABLE READ; "
                    f"SET TRANSACTION SNAPSHOT '{snapshot_name}'; SELECT * FROM {table}",
                    index,
                )

    def follow_slot(self, stop: threading.Event) -> None:
        """Read the slot in sessions of a few seconds, until `stop` is set."""
        while not stop.wait(0.2):
            try:
                with closing(self._open_connection()) as connection:
                    self._read_session(connection.pgconn, stop)
            except psycopg.Error as error:
                self.errors.append(str(error).strip())

    def _read_session(self, stream: PGconn, stop: threading.Event) -> None:
        start_position = self._generator.choice([0, self._received_position])
        session = Session(max(self._max_position, start_position))
        self._max_position = session.max_position
        self.sessions.append(session)
        start_stream(stream, start_position)
        deadline = time.monotonic() + self._generator.uniform(2, 20)
        tables: dict[bytes, str] = {}
        changes: list[Change] = []
        while time.monotonic() < deadline and not stop.is_set():
            payload = read_message(stream)
            if payload.startswith(b"R"):
                tables[payload[1:5]] = payload[5:].split(b"\0")[1].decode()
            elif payload.startswith(b"C"):
                (end_lsn,) = struct.unpack_from("!Q", payload, 10)
                session.transactions.append(Transaction(end_lsn, changes))
                changes = []
                self._record_commit(stream, end_lsn)
            elif payload and not payload.startswith(b"B"):
                changes.append(decode_change(payload, tables[payload[1:5]]))

    def _record_commit(self, stream: PGconn, end_lsn: int) -> None:
        self._received_position = max(self._received_position, end_lsn)
        if self._generator.random() < 0.02:
            self._max_position = max(self._max_position, end_lsn)
            stream.put_copy_data(struct.pack("!cQQQqB", b"r", end_lsn, end_lsn, end_lsn, 0, 0))
            stream.flush()
