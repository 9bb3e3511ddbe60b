#!/usr/bin/env bash
# Creates changed-functions.zip in the current directory, with the muro command of release 0.4.0.
# Usage: create-changed-functions.sh MURO_COMMAND BASE_PORT
source "$(dirname "$0")/single-node.sh"

psql -Xq -v ON_ERROR_STOP=1 <<'SQL'
CALL muro.pause_allocator();
CREATE TABLE payees (id int PRIMARY KEY, name text);
CREATE UNIQUE INDEX payees_letters ON payees (regexp_replace(name, '\W', '', 'g'));
CREATE INDEX payees_screened ON payees (name) WHERE name ~* 'bäckerei';
CREATE INDEX payees_similar ON payees ((name SIMILAR TO '[[:alpha:] ]+'));
CREATE INDEX payees_first_word ON payees (substring(name FROM '\w+'));
CREATE INDEX payees_any ON payees ((name ~* ANY (ARRAY['süd', 'nord'])));
INSERT INTO payees VALUES (1, 'BÄCKEREI SÜD'), (2, 'Hafen 7');
CREATE TABLE growth (id int PRIMARY KEY, rate float8);
CREATE INDEX ON growth (exp(rate));
INSERT INTO growth VALUES (1, 1);
CREATE TABLE rates (rate numeric, next_rate numeric, note text);
CREATE INDEX ON rates (lower(note), substring(note, 2), exp(rate));
INSERT INTO rates VALUES (1.5, 9.9, 'a');
CREATE FUNCTION get_rate(factor int) RETURNS numeric LANGUAGE sql RETURN factor * (SELECT rate FROM rates);
CREATE FUNCTION get_late_rate() RETURNS numeric LANGUAGE sql AS 'SELECT rate FROM rates';
SQL

write_archive changed-functions.zip
