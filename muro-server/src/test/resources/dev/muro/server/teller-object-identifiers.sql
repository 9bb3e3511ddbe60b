# A recreated object has a new OID, and an altered one keeps its OID.
SET client_min_messages = warning
CREATE SCHEMA vault
CREATE VIEW object_oids AS SELECT 'relation ' || relname AS name, oid::bigint AS id FROM pg_class WHERE relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = 'vault')
  UNION ALL SELECT 'type ' || typname, t.oid::bigint FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE nspname = 'vault'
  UNION ALL SELECT 'routine ' || proname, oid::bigint FROM pg_proc WHERE proname = 'guard'
  UNION ALL SELECT 'constraint ' || conname, oid::bigint FROM pg_constraint WHERE conname LIKE 'boxes%'
  UNION ALL SELECT 'trigger ' || tgname, oid::bigint FROM pg_trigger WHERE tgname = 'guard'
  UNION ALL SELECT 'schema', oid::bigint FROM pg_namespace WHERE nspname = 'vault'
CREATE PROCEDURE create_objects() LANGUAGE plpgsql AS $$ BEGIN
  CREATE TYPE vault.size AS ENUM ('s'); CREATE TYPE vault.pair AS (a int); CREATE DOMAIN vault.cents AS int;
  CREATE TABLE vault.boxes (id serial PRIMARY KEY, n int CHECK (n > 0)); CREATE INDEX by_n ON vault.boxes (n); CREATE VIEW vault.listed AS SELECT 1;
  CREATE FUNCTION vault.guard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
  CREATE TRIGGER guard BEFORE INSERT ON vault.boxes FOR EACH ROW EXECUTE FUNCTION vault.guard(); END $$
CALL create_objects()
CREATE TABLE old_oids AS TABLE object_oids
DROP SCHEMA vault CASCADE; CREATE SCHEMA vault; CALL create_objects()
SELECT name, a.id = b.id FROM object_oids a JOIN old_oids b USING (name) WHERE name LIKE 'type%'
SELECT name, a.id = b.id FROM object_oids a JOIN old_oids b USING (name) WHERE name NOT LIKE 'type%'
DELETE FROM old_oids; INSERT INTO old_oids TABLE object_oids
DROP INDEX vault.by_n
CREATE INDEX by_n ON vault.boxes (n)
ALTER TABLE vault.boxes DROP CONSTRAINT boxes_n_check
ALTER TABLE vault.boxes ADD CHECK (n > 1)
TRUNCATE vault.boxes RESTART IDENTITY
ALTER TABLE vault.boxes ALTER n TYPE bigint USING n + 1, ADD note text
CREATE OR REPLACE FUNCTION vault.guard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
SELECT name FROM object_oids a JOIN old_oids b USING (name) WHERE a.id <> b.id
DELETE FROM old_oids; INSERT INTO old_oids TABLE object_oids
ALTER INDEX vault.by_n RENAME TO by_number
ALTER TABLE vault.boxes RENAME TO crates
SELECT name FROM object_oids WHERE id NOT IN (SELECT id FROM old_oids)
SELECT pg_typeof(NULL::vault.crates)::oid = reltype, pg_typeof(NULL::vault.pair[])::oid = 'vault.pair[]'::regtype::oid, pg_typeof(1::vault.cents)::oid::regtype::text FROM pg_class WHERE relname = 'crates'
# The catalog also describes the system's own objects.
SELECT relname, relkind, relnamespace::regnamespace::text, oid::regclass::text FROM pg_class WHERE relname IN ('pg_class', 'pg_tables', 'pg_index', 'columns')
SELECT attname, atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'pg_enum'::regclass AND attnum > 0
SELECT table_type::text FROM information_schema.tables WHERE table_name = 'pg_views'
SELECT proname, provolatile, prorettype::regtype::text, oid::regproc::text FROM pg_proc WHERE proname IN ('now', 'gen_random_uuid')
CREATE FUNCTION round(x float8, digits int) RETURNS int RETURN 1; CREATE FUNCTION abs(x int) RETURNS int RETURN 1; CREATE FUNCTION vault.round(x float8, digits int) RETURNS int RETURN 2; CREATE FUNCTION vault.round(x text) RETURNS int RETURN 3
SELECT proname, pronamespace::regnamespace::text, pronargs, pg_function_is_visible(oid) FROM pg_proc WHERE proname IN ('round', 'abs') AND pronamespace <> 11
SET search_path = vault, public
SELECT proname, pronamespace::regnamespace::text, pronargs, pg_function_is_visible(oid) FROM pg_proc WHERE proname IN ('round', 'abs') AND pronamespace <> 11
RESET search_path
SELECT bool_and(pg_function_is_visible(oid)), pg_function_is_visible(1) FROM pg_proc WHERE proname = 'round' AND pronamespace = 11
DROP FUNCTION public.round(float8, int); DROP FUNCTION public.abs(int)
SELECT relname, pg_relation_size(oid) >= 0, pg_total_relation_size(oid) >= 0 FROM pg_class WHERE relname IN ('pg_class', 'pg_tables', 'object_oids')
SELECT has_function_privilege(oid, 'execute'), has_function_privilege('public', oid, 'execute'), has_function_privilege('public', oid, 'execute with grant option') FROM pg_proc WHERE proname = 'now'
CREATE FUNCTION pay(int) RETURNS int RETURN 1; REVOKE ALL ON FUNCTION pay FROM PUBLIC; CREATE FUNCTION vault.pay(int) RETURNS int RETURN 2; CREATE FUNCTION vault."fee (a,b)"(numeric, OUT x int, text[]) RETURN 3
SELECT has_function_privilege('public', name, 'execute') FROM unnest(ARRAY['pay(int)', 'public.pay(int4)', 'vault.pay( integer )', 'now()', 'pg_catalog.now( )', 'vault."fee (a,b)"(numeric(10,2), text[])']) name
SET search_path = vault, public
SELECT has_function_privilege('public', 'pay(int)', 'execute'), has_function_privilege('public', 'public.pay(int)', 'execute')
RESET search_path
SELECT has_function_privilege('pay', 'execute')
SELECT has_function_privilege('pay(int) x', 'execute')
SELECT has_function_privilege('pay(text)', 'execute')
SELECT has_function_privilege('pay(missing)', 'execute')
SELECT has_function_privilege('vault.now()', 'execute')
DROP FUNCTION public.pay
SELECT has_column_privilege('public', 'pg_class', 'relname', 'select'), has_column_privilege('public', 'vault.crates', 'id', 'select'), has_column_privilege('vault.crates', 1::int2, 'select'), has_column_privilege('vault.crates', 99::int2, 'select')
SELECT has_column_privilege('pg_class', 'missing', 'select')
SELECT has_sequence_privilege('vault.crates', 'select')
CREATE INDEX by_all ON vault.crates (id, note, (n + 0.5), (note::varchar), (ARRAY[n]))
SELECT position, opcname FROM pg_index, generate_series(0, 4) position, pg_opclass c WHERE indexrelid = 'vault.by_all'::regclass AND c.oid = indclass[position]
DROP SCHEMA vault CASCADE; DROP VIEW object_oids; DROP TABLE old_oids; DROP PROCEDURE create_objects
