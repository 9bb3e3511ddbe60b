CREATE SCHEMA a; CREATE SCHEMA IF NOT EXISTS a; CREATE SCHEMA "B c"
CREATE SCHEMA a
CREATE SCHEMA pg_a
CREATE TABLE missing.t (id int)
CREATE TABLE t (id serial PRIMARY KEY, origin text DEFAULT 'public'); CREATE TABLE a.t (id serial PRIMARY KEY, origin text DEFAULT 'a' UNIQUE CHECK (origin <> ''))
INSERT INTO t DEFAULT VALUES; INSERT INTO a.t DEFAULT VALUES RETURNING t.id, a.t.origin
INSERT INTO a.t DEFAULT VALUES
INSERT INTO a.t (origin) VALUES ('')
INSERT INTO a.t DEFAULT VALUES ON CONFLICT ON CONSTRAINT t_origin_key DO UPDATE SET origin = t.origin || '2'
UPDATE a.t SET origin = 'a' WHERE t.id = 1; DELETE FROM a.t WHERE t.id = 5
PREPARE read_t AS SELECT origin FROM t
SET search_path = missing, a, public; EXECUTE read_t; SELECT current_schema, current_schemas(true)
CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree, t_id int REFERENCES t); CREATE INDEX ON tree (parent); CREATE INDEX by_t ON tree (t_id)
INSERT INTO tree VALUES (1, 2, 1)
CREATE TYPE mood AS ENUM ('glad'); CREATE TYPE public.mood AS ENUM ('sad'); CREATE SEQUENCE s; CREATE SEQUENCE public.s START 100
CREATE FUNCTION f(int) RETURNS text LANGUAGE sql AS 'SELECT origin FROM t'; CREATE FUNCTION public.f(int) RETURNS text RETURN 'public'; CREATE FUNCTION public.f(text) RETURNS text RETURN 'text'
CREATE PROCEDURE add_row(text) LANGUAGE plpgsql SET search_path = a AS $$ DECLARE r t%ROWTYPE; o t.origin%TYPE := $1; BEGIN INSERT INTO t (origin) VALUES (o) RETURNING * INTO r; END $$
CREATE VIEW v AS SELECT origin, f(1), 'glad'::mood::text FROM t
SELECT f(1), f('x'::text), public.f(1), nextval('s'), nextval('public.s'), nextval('s' || ''), 't'::regclass, 'public.t'::regclass, pg_get_serial_sequence('t', 'id')
RESET search_path; EXECUTE read_t; TABLE a.v; CALL a.add_row('b'); SELECT a.f(1), f(1), nextval('a.s'), 'a.t'::regclass, 'a.mood'::regtype, pg_typeof('glad'::a.mood), to_regclass('tree')
SELECT * FROM a.f(1)
SELECT missing.f(1)
SELECT a.g(1)
SELECT nextval('missing.s')
SELECT * FROM tree
SELECT nspname, relname, relkind, pg_table_is_visible(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname IN ('a', 'public')
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'a'::regnamespace
SELECT indexname, indexdef FROM pg_indexes WHERE schemaname = 'a'
SELECT table_name::text, column_default::text FROM information_schema.columns WHERE table_schema = 'a'
ALTER TABLE a.t RENAME TO u; ALTER TABLE a.u DROP CONSTRAINT t_origin_key; TABLE a.v
ALTER TABLE a.u ADD UNIQUE (origin)
COMMENT ON CONSTRAINT u_origin_key ON a.u IS 'x'; ALTER SEQUENCE a.s OWNED BY a.u.id; DROP INDEX a.by_t; TRUNCATE a.tree
COPY a.tree FROM STDIN <<< 1<TAB>1<TAB>1<LF>
DROP INDEX tree_parent_idx
BEGIN; CREATE SCHEMA d; CREATE TABLE d.t (id int); SAVEPOINT s; DROP SCHEMA d CASCADE; ROLLBACK TO s; INSERT INTO d.t VALUES (1); ROLLBACK; TABLE d.t
CREATE TABLE a.c AS TABLE a.u; ALTER TABLE a.c ADD PRIMARY KEY (id); ALTER TABLE a.c RENAME CONSTRAINT c_pkey TO c_key; ALTER INDEX a.c_key RENAME TO c_index; REINDEX INDEX a.c_index
ALTER TABLE a.c ALTER id TYPE bigint; DROP TABLE a.c; DO $$ BEGIN CREATE TEMP TABLE c AS SELECT 1 n; INSERT INTO c TABLE c; END $$; TABLE c; DROP TABLE c
ALTER SCHEMA "B c" RENAME TO b; DROP SCHEMA IF EXISTS "B c", b
# Privileges
CREATE ROLE clerk; GRANT SELECT ON ALL TABLES IN SCHEMA a TO clerk; CREATE SCHEMA AUTHORIZATION clerk; SET ROLE clerk
TABLE a.u
TABLE public.t
CREATE SCHEMA e
CREATE TABLE a.x (id int)
DROP SCHEMA a CASCADE
CREATE TABLE t (id int); CREATE TABLE u (id int); TABLE clerk.t; SELECT current_schema, has_schema_privilege('a', 'USAGE')
RESET ROLE; GRANT USAGE ON SCHEMA a TO clerk; ALTER DEFAULT PRIVILEGES IN SCHEMA a GRANT INSERT ON TABLES TO clerk; CREATE TABLE a.x (id int); CREATE TABLE x (id int); SET ROLE clerk
TABLE a.u; INSERT INTO a.x VALUES (1)
INSERT INTO x VALUES (1)
DROP TABLE a.u CASCADE
ALTER TABLE a.u ADD COLUMN z int
DROP FUNCTION a.f
# Temporary tables
SELECT * FROM pg_temp.t
CREATE TEMP TABLE t (id serial PRIMARY KEY, origin text DEFAULT 'temp'); INSERT INTO t DEFAULT VALUES; TABLE pg_temp.t
RESET ROLE; EXECUTE read_t; SELECT a.f(1), 't'::regclass; CREATE INDEX ON t (origin); CREATE TEMP VIEW w AS TABLE t; TABLE w
SELECT relpersistence FROM pg_class WHERE oid = 't'::regclass
CREATE TABLE child (id int REFERENCES t)
CREATE TEMP TABLE a.y (id int)
CREATE TABLE y (id int) ON COMMIT DROP
BEGIN; CREATE LOCAL TEMPORARY TABLE y (id serial) ON COMMIT DROP; INSERT INTO y DEFAULT VALUES; INSERT INTO x TABLE y; COMMIT; TABLE x
TABLE y
BEGIN; SAVEPOINT s; CREATE TEMP TABLE y (id int) ON COMMIT DROP; ROLLBACK TO s; CREATE TEMP TABLE y (id int) ON COMMIT PRESERVE ROWS; COMMIT; TABLE y
ALTER TABLE t OWNER TO muro
DISCARD TEMP
EXECUTE read_t
DROP SCHEMA a
DROP SCHEMA a, clerk CASCADE; DROP TABLE t, x; DROP TYPE mood; DROP SEQUENCE s; DROP FUNCTION f(int), f(text); DROP ROLE clerk
