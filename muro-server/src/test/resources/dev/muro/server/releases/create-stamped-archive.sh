#!/usr/bin/env bash
# Creates RELEASE.zip and stamped.expected in the current directory, with the muro command of that
# release, 0.5.0 or later. stamped.sql has the queries.
# Usage: create-stamped-archive.sh MURO_COMMAND BASE_PORT RELEASE
source "$(dirname "$0")/single-node.sh"

psql -Xq -v ON_ERROR_STOP=1 <<'SQL'
CALL muro.pause_allocator();
CREATE TABLE accounts (id bigint PRIMARY KEY, name text NOT NULL, balance numeric(18,2) CHECK (balance >= 0));
CREATE UNIQUE INDEX accounts_by_name ON accounts (regexp_replace(name, '(.)\1', '\1', 'g') DESC);
CREATE TABLE postings (account_id bigint REFERENCES accounts, id serial, booked date NOT NULL, amount numeric(18,2),
  PRIMARY KEY (account_id, id));
CREATE INDEX postings_by_date ON postings (account_id, booked DESC);
INSERT INTO accounts SELECT i, 'name ' || chr(97 + i) || chr(97 + i), 100 FROM generate_series(0, 9) i;
INSERT INTO postings (account_id, booked, amount) SELECT i % 10, date '2026-01-01' + i, i FROM generate_series(0, 299) i;
SQL

# A clean stop flushes the store. What follows is only in the log when the node is killed.
"$muro" cluster stop --dir "$cluster"
"$muro" cluster start --dir "$cluster"
psql -Xq -v ON_ERROR_STOP=1 <<'SQL'
BEGIN \; UPDATE accounts SET balance = balance - 30 WHERE id = 1 \; UPDATE accounts SET balance = balance + 30 WHERE id = 2 \;
  INSERT INTO postings (account_id, booked, amount) VALUES (1, '2026-12-01', -30), (2, '2026-12-01', 30) \; COMMIT;
ALTER TABLE postings ADD COLUMN note text DEFAULT 'none';
DELETE FROM postings WHERE account_id = 5;
SQL
psql -XqAt -v ON_ERROR_STOP=1 <"$(dirname "$0")/stamped.sql" >stamped.expected

write_archive "$3.zip"
