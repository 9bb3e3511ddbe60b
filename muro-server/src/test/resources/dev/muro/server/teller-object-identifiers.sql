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
# Aggregates, window and set-returning functions, and the system's row types and view definitions.
SELECT proname, prokind, proargtypes::text, prorettype::regtype::text, proargmodes::text, proargnames FROM pg_proc WHERE proname IN ('bool_and', 'lag', 'json_each', 'concat',   'obj_description')
SELECT proname, aggkind, aggnumdirectargs FROM pg_aggregate JOIN pg_proc p ON p.oid = aggfnoid WHERE proname IN ('count', 'mode', 'percentile_disc')
SELECT relname, typname, typtype, typnamespace = relnamespace, typrelid = c.oid, reltype::regtype::text, typarray::regtype::text FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE relname IN ('pg_class', 'columns', 'pg_locks', 'pg_stat_activity')
SELECT viewname FROM pg_views WHERE viewname IN ('pg_tables', 'schemata') AND definition LIKE ' SELECT %;'
SELECT oid::regclass::text, pg_total_relation_size(oid), 'vault.pair'::regclass::oid = oid FROM pg_class WHERE relname = 'pair'
SET search_path = vault, public
SELECT pg_typeof(1::cents)::text, pg_typeof(NULL::pair[])::text, pg_typeof(NULL::crates)::text
CREATE FUNCTION list_types(p pair) RETURNS text LANGUAGE plpgsql AS 'DECLARE c crates%ROWTYPE; v pair; r record; BEGIN SELECT 1 a INTO r; RETURN concat_ws('','', pg_typeof(p), pg_typeof(c), pg_typeof(v), pg_typeof(r)); END'
SELECT list_types(NULL)
RESET search_path
SELECT count(*) FROM pg_class WHERE relname = 'pg_class_oid_index'
SELECT count(*) FROM pg_opclass WHERE opcname = 'text_pattern_ops'
SELECT indexrelid, indexrelid::regclass::text, indisprimary, indisunique, pg_get_indexdef(indexrelid), pg_get_constraintdef(c.oid) FROM pg_index LEFT JOIN pg_constraint c ON conindid = indexrelid WHERE indrelid IN ('pg_enum'::regclass, 'pg_namespace'::regclass)
SELECT count(*) = count(DISTINCT oid), count(*) = count(DISTINCT (relname, relnamespace)) FROM pg_class
SELECT count(*) = count(DISTINCT oid), count(*) = count(DISTINCT (typname, typnamespace)) FROM pg_type
SELECT count(*) = count(DISTINCT oid), count(*) = count(DISTINCT (proname, proargtypes::text, pronamespace)) FROM pg_proc
SELECT count(*) = count(DISTINCT oid), count(*) = count(DISTINCT (opcmethod, opcname)) FROM pg_opclass
# An index is described as it was declared.
CREATE EXTENSION pg_trgm
CREATE TABLE vault.notes (id int, body text, tags int[], data jsonb, code varchar)
CREATE INDEX n1 ON vault.notes USING gin (data jsonb_path_ops, tags); CREATE INDEX n2 ON vault.notes USING gin (lower(body) gin_trgm_ops, data)
CREATE INDEX n3 ON vault.notes USING hash (code); CREATE INDEX n4 ON vault.notes USING brin (id); CREATE INDEX n5 ON vault.notes USING gist (body gist_trgm_ops)
CREATE INDEX n6 ON vault.notes (body text_pattern_ops DESC NULLS LAST, lower(body), (id + 1) DESC, lower(body || body) NULLS FIRST) INCLUDE (code)
SELECT relname, amname, relnatts, indnatts, indnkeyatts, indkey::text, indoption::text, indexprs IS NULL FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am m ON m.oid = relam WHERE indrelid = 'vault.notes'::regclass
SELECT relname, attname, pg_get_indexdef(indexrelid, attnum, false), opcname, opcdefault, opcmethod = relam, opcnamespace FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_attribute ON attrelid = c.oid LEFT JOIN pg_opclass o ON o.oid = indclass[attnum - 1] WHERE indrelid = 'vault.notes'::regclass
CREATE INDEX n7 ON vault.notes (id, id DESC, body text_pattern_ops)
SELECT indexdef LIKE '%, body text\_pattern\_ops)' FROM pg_indexes WHERE indexname = 'n7'
SELECT proname, pronamespace, deptype, extname FROM pg_proc p JOIN pg_depend ON classid = 'pg_proc'::regclass AND objid = p.oid JOIN pg_extension e ON e.oid = refobjid WHERE proname IN ('similarity', 'show_trgm')
DROP TABLE vault.notes; DROP EXTENSION pg_trgm
DROP SCHEMA vault CASCADE; DROP VIEW object_oids; DROP TABLE old_oids; DROP PROCEDURE create_objects
# A row type is a regtype also without any type of the user's.
CREATE TABLE branches (id int)
SELECT reltype::regtype::text, 'branches[]'::regtype::text, 'pg_class'::regtype::text FROM pg_class WHERE relname = 'branches'
CREATE TEMP TABLE drafts (id int)
SELECT 'drafts'::regtype::text, 'drafts[]'::regtype::text
DROP TABLE branches, drafts
# A system index is a regclass.
SELECT 'pg_class_oid_index'::regclass::text, to_regclass('pg_class_oid_index')::text, pg_get_indexdef('pg_class_oid_index'::regclass)
# An overloaded name is no regproc, but a stored one stays valid.
CREATE SCHEMA till; CREATE FUNCTION levy(int) RETURNS int RETURN 1; CREATE FUNCTION till.levy(int) RETURNS int RETURN 2
CREATE VIEW levies AS SELECT 'levy'::regproc::text AS name
SET search_path = public, till; SELECT 'levy'::regproc::text
CREATE FUNCTION till.levy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
SELECT 'levy'::regproc
SELECT 'till.levy'::text::regproc
SELECT 'sum'::regproc
CREATE VIEW ambiguous_levies AS SELECT 'levy'::regproc::text AS name
SELECT name, 'public.levy'::regproc::text, 'make_interval'::regproc::text, 'pg_table_size'::regproc::text FROM levies
CREATE TABLE dues (id int); CREATE TRIGGER on_due BEFORE INSERT ON dues FOR EACH ROW EXECUTE FUNCTION levy()
SELECT tgfoid::regproc::text, pg_get_triggerdef(oid), action_statement FROM pg_trigger JOIN information_schema.triggers ON trigger_name = tgname WHERE tgname = 'on_due'
RESET search_path; DROP TABLE dues; DROP VIEW levies; DROP SCHEMA till CASCADE; DROP FUNCTION levy
