#!/usr/bin/env bash
# Creates outdated-index.zip in the current directory, with the muro command of release 0.3.0.
# Usage: create-outdated-index.sh MURO_COMMAND BASE_PORT
source "$(dirname "$0")/single-node.sh"

psql -Xq -v ON_ERROR_STOP=1 <<'SQL'
CALL muro.pause_allocator();
CREATE TABLE events (id int PRIMARY KEY, detail jsonb);
CREATE UNIQUE INDEX ON events ((detail ->> 0));
INSERT INTO events VALUES (1, '5');
CREATE TABLE notes (id int PRIMARY KEY, event_id int NOT NULL REFERENCES events, detail jsonb);
CREATE INDEX notes_local ON notes (event_id, (detail ->> 0));
CREATE INDEX notes_partial ON notes (detail) WHERE detail -> 0 IS NOT NULL;
INSERT INTO notes SELECT n, 1, to_jsonb(n) FROM generate_series(1, 300) n;
CREATE TABLE codes (id int PRIMARY KEY, code char(4));
CREATE UNIQUE INDEX ON codes (sha256(code::bytea));
INSERT INTO codes VALUES (1, 'ab');
CREATE TABLE duplicates (id int PRIMARY KEY, detail jsonb, amount int);
CREATE UNIQUE INDEX duplicates_unique ON duplicates ((detail ->> 0));
CREATE INDEX duplicates_other ON duplicates ((detail -> 0));
INSERT INTO duplicates VALUES (1, '5', 0), (2, '[5]', 0), (3, '6', 0);
CREATE TABLE rates (id int PRIMARY KEY, rate numeric);
CREATE UNIQUE INDEX rates_unique ON rates ((rate::float8));
INSERT INTO rates VALUES (1, 1e-400), (2, 2);
SQL

write_archive outdated-index.zip
