"""Compares the clients' record with what a consumer or a subscriber received.

Each function yields one message per violation.
"""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterable, Iterator

from consumer import Change, Session, Transaction
from servers import Row
from workload import (
    ACCOUNT_COUNT,
    OPENING_BALANCE,
    TRANSFER_IDS_PER_CLIENT,
    Call,
    Outcome,
)

Tables = dict[str, list[Row]]


def parse_integer(row: Row, column_index: int) -> int:
    """Return the value of a column that is not NULL."""
    return int(str(row[column_index]))


def count_postings(postings: Iterable[Row]) -> Counter[int]:
    """Return the number of postings by transfer_id."""
    return Counter(parse_integer(posting, 2) for posting in postings)


def check_outcomes(calls: list[Call], postings: list[Row]) -> Iterator[str]:
    """An acknowledged call must be present, a refused one absent, and none partial."""
    counts = count_postings(postings)
    for call in calls:
        allowed_counts = {
            Outcome.ACKNOWLEDGED: [call.posting_count],
            Outcome.REFUSED: [0],
            Outcome.UNKNOWN: [0, call.posting_count],
        }[call.outcome]
        if counts[call.transfer_id] not in allowed_counts:
            yield f"WRONG_OUTCOME: {call} has {counts[call.transfer_id]} postings"


def compare_tables(copy_name: str, expected: Tables, actual: Tables) -> Iterator[str]:
    """A copy must have exactly the `expected` rows."""
    for table, rows in expected.items():
        expected_rows, actual_rows = Counter(rows), Counter(actual[table])
        for row in expected_rows - actual_rows:
            yield f"MISSING_ROW: {table} at the {copy_name} lacks {row}"
        for row in actual_rows - expected_rows:
            yield f"EXTRA_ROW: {table} at the {copy_name} has {row}"


def check_audits(audits: list[list[Row]], postings: list[Row]) -> Iterator[str]:
    """Each audit must be balanced, and have a growing prefix of each client's transactions."""
    counts = count_postings(postings)
    previous_ids: dict[int, int] = {}
    for index, rows in enumerate(audits):
        last_ids: dict[int, int] = {}
        for row in rows:
            if row[0] is None:
                if (parse_integer(row, 1), parse_integer(row, 2)) != (ACCOUNT_COUNT, 0):
                    yield f"UNBALANCED: audit {index} has {row[1]} accounts, {row[2]} of them wrong"
                continue
            client_index, last_id = parse_integer(row, 0), parse_integer(row, 1)
            last_ids[client_index] = last_id
            transfer_ids = range(client_index * TRANSFER_IDS_PER_CLIENT, last_id + 1)
            expected_count = sum(counts[transfer_id] for transfer_id in transfer_ids)
            if parse_integer(row, 2) != expected_count:
                yield f"NO_PREFIX: audit {index} has {row}, but expected {expected_count} postings"
        if any(last_ids.get(client, -1) < last_id for client, last_id in previous_ids.items()):
            yield f"REGRESSION: audit {index} has {last_ids} after {previous_ids}"
        previous_ids = last_ids


def list_transactions(sessions: list[Session]) -> list[Transaction]:
    """Return each transaction once, in the order of its end_lsn."""
    received = [transaction for session in sessions for transaction in session.transactions]
    by_position = {transaction.end_lsn: transaction for transaction in received}
    return [by_position[position] for position in sorted(by_position)]


def check_sessions(sessions: list[Session]) -> Iterator[str]:
    """Each session must get a range of the one sequence, from no later than its position."""
    transactions = list_transactions(sessions)
    positions = [transaction.end_lsn for transaction in transactions]
    for index, session in enumerate(sessions):
        if not session.transactions:
            continue
        start = bisect.bisect_left(positions, session.transactions[0].end_lsn)
        if start > 0 and positions[start - 1] > session.max_position:
            yield f"SKIPPED: session {index} lacks the transaction at {positions[start - 1]}"
        for actual, expected in zip(session.transactions, transactions[start:], strict=False):
            if actual.end_lsn != expected.end_lsn:
                yield f"SKIPPED: session {index} got {actual.end_lsn} before {expected.end_lsn}"
                break
            if Counter(actual.changes) != Counter(expected.changes):
                yield f"UNSTABLE: two sessions got different changes at {actual.end_lsn}"


class Replica:
    """The tables that result from a snapshot and the transactions of a slot."""

    def __init__(self, snapshot: Tables) -> None:
        self._rows = {table: {row[0]: row for row in rows} for table, rows in snapshot.items()}
        self._amounts: Counter[str | None] = Counter()
        self._posting_counts: Counter[str | None] = Counter()
        for posting in snapshot["postings"]:
            self._add_posting(posting)

    def get_tables(self) -> Tables:
        """Return the present rows."""
        return {table: list(rows.values()) for table, rows in self._rows.items()}

    def _add_posting(self, posting: Row) -> None:
        self._amounts[posting[1]] += parse_integer(posting, 3)
        self._posting_counts[posting[1]] += 1

    def check_accounts(self, account_ids: Iterable[str | None], position: int) -> Iterator[str]:
        """Each account must agree with its postings."""
        for account_id in account_ids:
            row = self._rows["accounts"].get(account_id)
            expected = OPENING_BALANCE + self._amounts[account_id], self._posting_counts[account_id]
            if row is None or (parse_integer(row, 2), parse_integer(row, 3)) != expected:
                yield f"UNBALANCED: at {position}, account {account_id} is {row}, not {expected}"

    def apply_transaction(self, transaction: Transaction) -> Iterator[str]:
        """Each change must fit the present rows, and the changed accounts must end balanced."""
        account_ids = set()
        for change in transaction.changes:
            yield from self._apply_change(change, transaction.end_lsn)
            if change.new_row and change.table in ("accounts", "postings"):
                account_ids.add(change.new_row[0 if change.table == "accounts" else 1])
        yield from self.check_accounts(account_ids, transaction.end_lsn)

    def _apply_change(self, change: Change, position: int) -> Iterator[str]:
        rows = self._rows[change.table]
        if change.old_key is not None and rows.pop(change.old_key, None) is None:
            yield f"ABSENT_KEY: at {position}, {change}"
        if change.table == "postings" and change.old_key is not None:
            yield f"SPURIOUS_CHANGE: at {position}, {change}, which no client made"
        elif change.new_row is not None:
            if change.new_row[0] in rows:
                yield f"DUPLICATE_KEY: at {position}, {change}"
            if change.table == "postings":
                self._add_posting(change.new_row)
        if change.new_row is not None:
            rows[change.new_row[0]] = change.new_row


def check_order(calls: list[Call], snapshot: Tables, stream: list[Transaction]) -> Iterator[str]:
    """A call must be in one transaction, and not before a call that had returned at its start."""
    calls_by_id = {call.transfer_id: call for call in calls}
    inserted_postings = (
        [change.new_row for change in item.changes if change.table == "postings" and change.new_row]
        for item in stream
    )
    latest_start_time = 0.0
    for postings in itertools.chain([snapshot["postings"]], inserted_postings):
        counts = count_postings(postings)
        for transfer_id, count in counts.items():
            call = calls_by_id[transfer_id]
            if count != call.posting_count:
                yield f"PARTIAL: one transaction has {count} postings of {call}"
            if call.outcome is Outcome.ACKNOWLEDGED and call.end_time < latest_start_time:
                yield f"REORDERED: {call} follows a call that began at {latest_start_time}"
        start_times = [calls_by_id[transfer_id].start_time for transfer_id in counts]
        latest_start_time = max([latest_start_time, *start_times])


def check_stream(
    calls: list[Call], snapshot: Tables, sessions: list[Session], final_tables: Tables
) -> Iterator[str]:
    """Run all checks of the consumer's record."""
    transactions = list_transactions(sessions)
    replica = Replica(snapshot)
    yield from check_sessions(sessions)
    yield from check_order(calls, snapshot, transactions)
    yield from replica.check_accounts(map(str, range(ACCOUNT_COUNT)), 0)
    for transaction in transactions:
        yield from replica.apply_transaction(transaction)
    yield from compare_tables("consumer", final_tables, replica.get_tables())
