#!/usr/bin/env bash
# Creates RELEASE.zip and RELEASE.expected in the current directory, with the muro command of that release.
# RELEASE-flushed.sql and RELEASE-logged.sql add what 0.2.0 could not store. RELEASE.sql has the queries.
# Usage: create-archive.sh MURO_COMMAND BASE_PORT RELEASE
set -euo pipefail
muro=$1
release=$3
cluster=$(mktemp -d)/cluster

run_sql() {
  PGPASSWORD=$(jq -r .password "$cluster/cluster.json") psql -XqAt -v ON_ERROR_STOP=1 -P null=null \
    -h 127.0.0.1 -p "$(jq '.sites[0].nodes[0].sql_port' "$cluster/cluster.json")" -U muro muro
}

"$muro" cluster start --dir "$cluster" --sites 3 --nodes-per-site 1 --base-port "$2"
trap '"$muro" cluster stop --dir "$cluster"' EXIT
run_sql <<'SQL'
CALL muro.pause_allocator();
CREATE TABLE regions (id int PRIMARY KEY, name text NOT NULL UNIQUE);
CREATE TABLE accounts (id bigint PRIMARY KEY, region_id int NOT NULL REFERENCES regions,
  iban varchar(34) NOT NULL UNIQUE, balance numeric(18,2) NOT NULL DEFAULT 100 CHECK (balance >= 0),
  opened date DEFAULT '2026-01-01' CHECK (opened > '2000-01-01'));
CREATE TABLE postings (account_id bigint NOT NULL REFERENCES accounts, sequence_number int, amount numeric(18,2),
  PRIMARY KEY (account_id, sequence_number));
CREATE INDEX postings_by_amount ON postings (account_id, amount);
CREATE TABLE samples (a smallint, b numeric, c real, d double precision, e char(4), f boolean, g uuid, h bytea,
  i timestamp, j timestamptz, k interval, l time, m json, n jsonb, o int[], p text);
CREATE VIEW totals AS SELECT r.name, sum(a.balance) AS total FROM regions r JOIN accounts a ON a.region_id = r.id GROUP BY r.name;
INSERT INTO regions SELECT i, 'region ' || i FROM generate_series(0, 2) i;
INSERT INTO accounts (id, region_id, iban) SELECT i, i % 3, 'iban' || i FROM generate_series(0, 29) i;
INSERT INTO postings SELECT i % 30, i, i FROM generate_series(0, 299) i;
INSERT INTO samples VALUES (-7, 123456789012345678901234.5, 1.5, -2.25, 'ab', true, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11',
  '\x00ff', '2026-02-03 04:05:06', '2026-02-03 04:05:06+00', '1 mon 2 days 3 seconds', '07:08:09', '{"a": 1}', '{"b": [2]}', '{1,NULL}', NULL);
CALL muro.place_rows('regions', '1', '2', 'r01', 'r01,r02,hq');
CALL muro.set_constraint('regions', 3, 'hq,r01,r02');
SQL
[ "$release" = 0.2.0 ] || run_sql <"$release-flushed.sql"
sleep 5

# A clean stop flushes the store. What follows is only in the logs when the nodes are killed.
"$muro" cluster stop --dir "$cluster"
"$muro" cluster start --dir "$cluster"
run_sql <<'SQL'
CALL muro.place_rows('regions', '2', '3', 'r02', 'r02,r01,hq');
\! sleep 5
ALTER TABLE postings ADD COLUMN note text DEFAULT 'none';
CREATE INDEX postings_by_note ON postings (note);
CREATE TABLE drafts (id int PRIMARY KEY);
INSERT INTO drafts VALUES (1);
TRUNCATE drafts;
COPY drafts FROM STDIN;
2
3
\.
BEGIN \; UPDATE accounts SET balance = balance - 30 WHERE id = 1 \; UPDATE accounts SET balance = balance + 30 WHERE id = 2 \; COMMIT;
UPDATE accounts SET balance = balance + 0.25 WHERE id = 3;
UPDATE postings SET note = 'checked' WHERE account_id = 4;
DELETE FROM postings WHERE account_id = 5;
SQL
[ "$release" = 0.2.0 ] || run_sql <"$release-logged.sql"
run_sql <"$release.sql" >"$release.expected"

archive=$(mktemp -d)
index=0
for site in hq r01 r02; do
  "$muro" cluster fault --dir "$cluster" kill "$site"
  data=$(jq -r ".sites[$index].nodes[0].data_directory" "$cluster/cluster.json")
  mkdir "$archive/node$index"
  cp -r "$data"/{log,store,catalog} "$archive/node$index"
  index=$((index + 1))
done
rm "$archive"/*/store/tables/LOG*
jar --create --no-manifest --file "$release.zip" -C "$archive" .
