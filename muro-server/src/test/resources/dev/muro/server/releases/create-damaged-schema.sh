#!/usr/bin/env bash
# Creates damaged-schema.zip in the current directory, with the muro command of release 0.3.0.
# Usage: create-damaged-schema.sh MURO_COMMAND BASE_PORT
source "$(dirname "$0")/single-node.sh"

psql -Xq -v ON_ERROR_STOP=1 <<'SQL'
CALL muro.pause_allocator();
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE postings (id int PRIMARY KEY, account_id int NOT NULL, is_pending boolean);
ALTER TABLE postings ADD FOREIGN KEY (account_id) REFERENCES accounts;
CREATE INDEX ON postings (account_id) WHERE is_pending;
INSERT INTO accounts SELECT generate_series(0, 9);
INSERT INTO postings SELECT i, i % 10, false FROM generate_series(0, 29) i;
DELETE FROM accounts WHERE id = 4;
CREATE TABLE cards (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts);
INSERT INTO cards VALUES (7, 1);
CREATE TABLE holds (account_id int, card_id int, FOREIGN KEY (account_id, card_id) REFERENCES cards (account_id, id));
ALTER TABLE cards SET (clustering_path = '');
CREATE FUNCTION list_accounts() RETURNS SETOF accounts LANGUAGE sql AS 'TABLE accounts';
CREATE TABLE first_draft (id int PRIMARY KEY);
CREATE TABLE second_draft (id int PRIMARY KEY);

-- This reader keeps both records of dropped key spaces pending until the node is killed.
\! psql -Xq -c BEGIN -c 'TABLE accounts' -c '\! sleep 10' >/dev/null 2>&1 & sleep 2
BEGIN;
DROP TABLE first_draft;
SAVEPOINT optional_step;
CREATE TABLE undone (id int PRIMARY KEY);
ROLLBACK TO optional_step;
COMMIT;
CREATE TABLE payments (id int PRIMARY KEY);
INSERT INTO payments SELECT generate_series(1, 100);
BEGIN;
DROP TABLE second_draft;
SAVEPOINT optional_step;
CREATE TABLE undone (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE, c int UNIQUE, d int UNIQUE, e int UNIQUE);
ROLLBACK TO optional_step;
COMMIT;
SQL

write_archive damaged-schema.zip
