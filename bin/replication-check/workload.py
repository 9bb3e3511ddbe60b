"""Clients that write at the publisher and audit the subscriber. None of them retries a call."""

import random
import threading
import time
from contextlib import closing
from dataclasses import dataclass
from enum import Enum

import psycopg
from servers import Connection, Row, Server, run_sql

CUSTOMER_COUNT = 600
ACCOUNT_COUNT = 6000
OPENING_BALANCE = 1_000_000
# Over 4,096 deltas, so that the commit is staged.
SALARY_COUNT = 4200
# A transfer_id is client_index * TRANSFER_IDS_PER_CLIENT + the client's sequence number.
TRANSFER_IDS_PER_CLIENT = 1_000_000
POSTING_IDS_PER_TRANSFER = 10_000

# The first column of each table is its primary key.
TABLES = ("customers", "accounts", "postings", "memos")
SCHEMA = """
CREATE TABLE customers (id int PRIMARY KEY, region int NOT NULL);
CREATE TABLE accounts (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers,
  balance bigint NOT NULL CHECK (balance >= 0), posting_count bigint NOT NULL, note text);
CREATE TABLE postings (id bigint PRIMARY KEY, account_id int NOT NULL REFERENCES accounts,
  transfer_id bigint NOT NULL, amount bigint NOT NULL, posted_on date NOT NULL, document text);
CREATE TABLE memos (id bigint PRIMARY KEY, client_index int NOT NULL UNIQUE, body text)
"""
INITIAL_ROWS = f"""
INSERT INTO customers SELECT n, n % 4 FROM generate_series(0, {CUSTOMER_COUNT - 1}) n;
INSERT INTO accounts SELECT n, n / 10, {OPENING_BALANCE}, 0, repeat(md5(n::text), n % 5)
  FROM generate_series(0, {ACCOUNT_COUNT - 1}) n
"""
# One row per client, and a last one with the number of accounts that disagree with their postings.
AUDIT = f"""
SELECT transfer_id / {TRANSFER_IDS_PER_CLIENT}, max(transfer_id), count(*) FROM postings GROUP BY 1
UNION ALL
SELECT NULL, count(*), count(*) FILTER (
  WHERE balance <> {OPENING_BALANCE} + coalesce(total, 0) OR posting_count <> coalesce(n, 0))
FROM accounts
LEFT JOIN (SELECT account_id, sum(amount) total, count(*) n FROM postings GROUP BY 1) p
  ON account_id = id
"""


class Outcome(Enum):
    """What a client learned of its transaction."""

    ACKNOWLEDGED = "acknowledged"
    REFUSED = "refused"
    UNKNOWN = "unknown"


@dataclass(frozen=True)
class Call:
    """One transaction. Its times are from `time.monotonic`."""

    transfer_id: int
    posting_count: int
    start_time: float
    end_time: float
    outcome: Outcome
    sqlstate: str | None


def format_posting(transfer_id: int, index: int, account_id: int, amount: int) -> list[str]:
    """Return the statements that add `amount` to an account, and record that."""
    return [
        f"UPDATE accounts SET balance = balance + {amount}, posting_count = posting_count + 1 "
        f"WHERE id = {account_id}",
        f"INSERT INTO postings VALUES ({transfer_id * POSTING_IDS_PER_TRANSFER + index}, "
        f"{account_id}, {transfer_id}, {amount}, date '2026-01-01' + {transfer_id * 7 % 180}, "
        f"nullif(repeat(md5('{transfer_id}'), {amount % 4 * 30}), ''))",
    ]


def create_transfer(generator: random.Random, transfer_id: int) -> list[str]:
    """Return the statements of two postings, and of one other kind of change."""
    account_ids = range(generator.choice([20, ACCOUNT_COUNT, ACCOUNT_COUNT]))
    payer_id, payee_id = sorted(generator.sample(account_ids, 2))
    amount = generator.randint(1, 99)
    client_index = transfer_id // TRANSFER_IDS_PER_CLIENT
    memo_filter = f"WHERE client_index = {client_index}"
    memo_insert = f"INSERT INTO memos VALUES ({transfer_id}, {client_index}, 'new')"
    other_changes = [
        ["SAVEPOINT s", *format_posting(transfer_id, 2, payee_id, 1), "ROLLBACK TO s"],
        [f"UPDATE accounts SET customer_id = {transfer_id % CUSTOMER_COUNT} WHERE id = {payee_id}"],
        [f"UPDATE accounts SET note = '{transfer_id}' WHERE id = {payee_id}"],
        [f"DELETE FROM memos {memo_filter}", memo_insert],
        [f"UPDATE memos SET id = {transfer_id} {memo_filter}"],
        [f"DELETE FROM memos {memo_filter}"],
    ]
    return [
        *format_posting(transfer_id, 0, payer_id, -amount),
        *format_posting(transfer_id, 1, payee_id, amount),
        *(generator.choice(other_changes) if generator.random() < 0.3 else []),
    ]


def create_payroll(transfer_id: int) -> list[str]:
    """Return the statements of SALARY_COUNT postings, whose amounts are 1 and -1 in turn."""
    salaries = f"(SELECT n, n % 2 * 2 - 1 amount FROM generate_series(1, {SALARY_COUNT}) n) s"
    return [
        "UPDATE accounts SET balance = balance + amount, posting_count = posting_count + 1 "
        f"FROM {salaries} WHERE id = n + 100",
        f"INSERT INTO postings SELECT {transfer_id * POSTING_IDS_PER_TRANSFER} + n, n + 100, "
        f"{transfer_id}, amount, date '2026-01-01' + n % 180 FROM {salaries}",
    ]


def run_transaction(connection: Connection, batches: list[str]) -> tuple[Outcome, str | None]:
    """Send each of `batches` as one query. The last one commits."""
    for index, batch in enumerate(batches):
        try:
            run_sql(connection, batch)
        except psycopg.Error as error:
            connection.close()
            is_unknown = index == len(batches) - 1 and error.sqlstate in (None, "40003", "57P01")
            return Outcome.UNKNOWN if is_unknown else Outcome.REFUSED, error.sqlstate
    return Outcome.ACKNOWLEDGED, None


def run_writer(server: Server, client_index: int, seed: int, stop: threading.Event) -> list[Call]:
    """Write until `stop` is set. Client 0 runs payrolls, and the others transfers."""
    generator = random.Random(f"{seed} {client_index}")
    is_payroll = client_index == 0
    calls: list[Call] = []
    connection = None
    while not stop.wait(20 if is_payroll else generator.uniform(0, 0.1)):
        try:
            if connection is None or connection.closed:
                connection = server.open_connection(client_index)
        except psycopg.OperationalError:
            continue
        transfer_id = client_index * TRANSFER_IDS_PER_CLIENT + len(calls)
        body = (
            create_payroll(transfer_id) if is_payroll else create_transfer(generator, transfer_id)
        )
        statements = ["BEGIN", *body, "COMMIT"]
        batches = statements if generator.random() < 0.3 else ["; ".join(statements)]
        start_time = time.monotonic()
        outcome, sqlstate = run_transaction(connection, batches)
        posting_count = SALARY_COUNT if is_payroll else 2
        calls.append(
            Call(transfer_id, posting_count, start_time, time.monotonic(), outcome, sqlstate)
        )
    if connection is not None:
        connection.close()
    return calls


def run_auditor(server: Server, stop: threading.Event) -> list[list[Row]]:
    """Return the results of AUDIT, in the order of the calls, from the end of the first copy."""
    results: list[list[Row]] = []
    while not stop.wait(1):
        try:
            with closing(server.open_connection(len(results))) as connection:
                results.append(run_sql(connection, AUDIT))
        except psycopg.OperationalError:
            continue
    return results
