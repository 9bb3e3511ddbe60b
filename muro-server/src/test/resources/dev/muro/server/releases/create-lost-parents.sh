#!/usr/bin/env bash
# Creates the backup lost-parents.zip in the current directory, with the muro command of commit 0c2ac4b6.
# Usage: create-lost-parents.sh MURO_COMMAND BASE_PORT
source "$(dirname "$0")/single-node.sh"

backup=$(mktemp -d)
psql -Xq -v ON_ERROR_STOP=1 -v location="$backup/backup" <<'SQL'
CALL muro.pause_allocator();
CREATE SCHEMA staging;
CREATE TABLE staging.holders (id int PRIMARY KEY);
CREATE TABLE staging.customers (id int PRIMARY KEY, region text);
CREATE TABLE staging.periods (year int, month int, PRIMARY KEY (year, month));
ALTER TABLE staging.customers SET (clustering_path = 'region');
ALTER TABLE staging.periods SET (clustering_path = 'month');
INSERT INTO staging.holders SELECT generate_series(0, 7);
INSERT INTO staging.customers SELECT i, 'region ' || i % 3 FROM generate_series(0, 7) i;
INSERT INTO staging.periods SELECT i, i + 1 FROM generate_series(0, 7) i;

CREATE TABLE cards (id int PRIMARY KEY, holder_id int);
CREATE TABLE loans (customer_id int, id int, PRIMARY KEY (customer_id, id));
CREATE TABLE installments (id int PRIMARY KEY, customer_id int NOT NULL, loan_id int NOT NULL, FOREIGN KEY (customer_id, loan_id) REFERENCES loans);
CREATE TABLE fees (id int PRIMARY KEY, year int, month int);
CREATE TABLE notes (id int PRIMARY KEY, batch_id int);
CREATE INDEX ON cards (holder_id);
INSERT INTO cards SELECT i, i % 10 FROM generate_series(0, 99) i;
INSERT INTO loans SELECT i % 10, i FROM generate_series(0, 99) i;
INSERT INTO installments SELECT i, i % 10, i FROM generate_series(0, 99) i;
INSERT INTO fees SELECT i, i % 10, i % 10 + 1 FROM generate_series(0, 99) i;
INSERT INTO notes SELECT i, i % 10 FROM generate_series(0, 99) i;
ALTER TABLE cards SET (clustering_path = 'holder_id REFERENCES staging.holders');
ALTER TABLE loans SET (clustering_path = 'customer_id REFERENCES staging.customers');
ALTER TABLE fees SET (clustering_path = 'year, month REFERENCES staging.periods');

CREATE TEMP TABLE batches (id int PRIMARY KEY);
SELECT format('ALTER TABLE notes SET (clustering_path = %L)', 'batch_id REFERENCES ' || relnamespace::regnamespace || '.batches')
FROM pg_class WHERE oid = 'batches'::regclass \gexec
DROP SCHEMA staging CASCADE;
CALL muro.backup(:'location');
SQL

jar --create --no-manifest --file lost-parents.zip -C "$backup" .
