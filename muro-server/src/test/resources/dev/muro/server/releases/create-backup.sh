#!/usr/bin/env bash
# Creates backup-format-1.zip in the current directory, with a muro command of protocol version 8.
# Usage: create-backup.sh MURO_COMMAND BASE_PORT
source "$(dirname "$0")/single-node.sh"
backups=$(mktemp -d)
key=0123456789abcdef0123456789abcdef

psql -Xq -v ON_ERROR_STOP=1 <<SQL
CREATE TYPE side AS ENUM ('debit', 'credit');
CREATE TABLE postings (id serial PRIMARY KEY, side side NOT NULL, amount numeric(9, 2) CHECK (amount > 0));
CREATE INDEX ON postings (amount);
CREATE VIEW totals AS SELECT count(*) AS row_count, sum(amount) AS total FROM postings;
CREATE ROLE auditor;
GRANT SELECT ON totals TO auditor;
INSERT INTO postings (side, amount) SELECT 'debit', n FROM generate_series(1, 100) n;
CALL muro.backup('$backups/plain');
CALL muro.backup('$backups/encrypted', true, '$key');
UPDATE postings SET side = 'credit', amount = amount * 2 WHERE id <= 10;
\! sleep 1; date -u +%FT%T.%6NZ >"$backups/time"; sleep 4
DELETE FROM postings WHERE id > 90;
CALL muro.backup('$backups/encrypted', false, '$key');
INSERT INTO postings (side, amount) VALUES ('debit', 0.5);
\! sleep 7
SQL

"$muro" cluster fault --dir "$cluster" kill hq
jar --create --no-manifest --file backup-format-1.zip -C "$backups" .
