#!/usr/bin/env bash
# Creates outdated-index.zip in the current directory, with the muro command of release 0.3.0.
# Usage: create-outdated-index.sh MURO_COMMAND BASE_PORT
source "$(dirname "$0")/single-node.sh"

psql -Xq -v ON_ERROR_STOP=1 <<'SQL'
CALL muro.pause_allocator();
CREATE TABLE events (id int PRIMARY KEY, detail jsonb);
CREATE UNIQUE INDEX ON events ((detail ->> 0));
INSERT INTO events VALUES (1, '5');
SQL

write_archive outdated-index.zip
