# What a trigger's condition, a check, a default or an index names cannot be dropped.
CREATE TABLE posts (id serial, kind text); CREATE TABLE marks (id int); CREATE SEQUENCE samples; CREATE SEQUENCE limits; CREATE TYPE mood AS ENUM ('a'); CREATE TYPE shade AS ENUM ('a');
  CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
  CREATE TRIGGER a AFTER INSERT ON posts FOR EACH ROW WHEN (nextval('samples') % 100 = 0) EXECUTE FUNCTION skip_row();
  CREATE TRIGGER b AFTER INSERT ON posts FOR EACH ROW WHEN ('marks'::regclass::text <> '' AND currval('posts_id_seq') > 0) EXECUTE FUNCTION skip_row();
  CREATE TRIGGER c AFTER INSERT ON posts FOR EACH ROW WHEN (NEW.kind::mood = 'a') EXECUTE FUNCTION skip_row();
  CREATE TABLE caps (n int CHECK (n < nextval('limits')), m bigint DEFAULT currval('limits'));
  CREATE INDEX ON caps (n) WHERE (CASE WHEN n > 0 THEN 'a'::shade END) IS NULL
DROP SEQUENCE samples
DROP SEQUENCE limits
DROP TYPE mood
DROP TYPE shade
DROP TABLE marks
ALTER TABLE marks RENAME TO signs; INSERT INTO posts (kind) VALUES ('a')
DROP TABLE signs
SET LOCAL client_min_messages = warning; DROP SEQUENCE samples, limits CASCADE; DROP TABLE signs CASCADE
INSERT INTO posts (kind) VALUES ('a'); INSERT INTO caps VALUES (100) RETURNING *; SELECT tgname FROM pg_trigger WHERE tgrelid = 'posts'::regclass
CREATE TRIGGER d AFTER INSERT ON posts FOR EACH ROW WHEN (currval('posts_id_seq') > 0) EXECUTE FUNCTION skip_row()
DROP TABLE posts, caps; DROP TYPE mood, shade; DROP FUNCTION skip_row
# Equal keys are one constraint, and a foreign key keeps the order of its columns.
CREATE TABLE pairs (a int UNIQUE, b int, c int, UNIQUE (a, b), CONSTRAINT named UNIQUE (a), PRIMARY KEY (a, b), UNIQUE (b, a, c), UNIQUE (c), CONSTRAINT k UNIQUE (c), CONSTRAINT l UNIQUE (c));
  CREATE TABLE links (x int, y int, z int, FOREIGN KEY (y, x) REFERENCES pairs (b, a) ON DELETE CASCADE); ALTER TABLE links ADD FOREIGN KEY (z, x, y) REFERENCES pairs (c, a, b) NOT VALID
ALTER TABLE links VALIDATE CONSTRAINT links_z_x_y_fkey; ALTER TABLE links RENAME CONSTRAINT links_y_x_fkey TO swapped
SELECT conname, conkey, confkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('pairs'::regclass, 'links'::regclass)
SELECT constraint_name, column_name, ordinal_position FROM information_schema.key_column_usage WHERE table_name = 'links'
INSERT INTO links VALUES (1, 2)
INSERT INTO pairs VALUES (1, 2, 3); INSERT INTO links VALUES (1, 2, 3); UPDATE pairs SET c = 4
# A SQL routine's names must exist, and json has no order.
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT missing FROM pairs'
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'DELETE FROM missing; SELECT 1'
CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT a, b FROM pairs'
CREATE FUNCTION f() RETURNS date LANGUAGE sql AS 'SELECT 1'
CREATE PROCEDURE f(n int) LANGUAGE sql AS 'SELECT missing(n)'
CREATE FUNCTION f(n int) RETURNS int LANGUAGE sql AS 'SELECT $2'
CREATE FUNCTION f() RETURNS int LANGUAGE sql SET search_path = pg_catalog AS 'SELECT a FROM pairs'
SET LOCAL check_function_bodies = off; CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT missing FROM pairs'; DROP FUNCTION f
CREATE FUNCTION f(p pairs, n int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN n = 0 THEN p.a + (p).b + $1.c + f.n ELSE f(p, n - 1) END'; SELECT f(pairs, 1) FROM pairs; DROP FUNCTION f
CREATE TABLE docs (body json UNIQUE)
CREATE TABLE docs (body json, n int); CREATE INDEX ON docs ((body::jsonb)); CREATE INDEX ON docs (n) INCLUDE (body)
CREATE INDEX ON docs (n, body)
CREATE INDEX ON docs ((body -> 'a'))
ALTER TABLE docs ADD PRIMARY KEY (body)
ALTER TABLE docs ALTER n TYPE json USING to_json(n)
DROP TABLE docs, links, pairs
# A function writes only through the routines that its calls can reach.
CREATE SCHEMA east; CREATE SCHEMA west; CREATE TABLE east.sums AS SELECT 100 AS amount; CREATE FUNCTION east.fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
  CREATE FUNCTION west.fee() RETURNS void LANGUAGE sql AS 'DELETE FROM east.sums'; CREATE FUNCTION west.amount() RETURNS void LANGUAGE sql AS 'DELETE FROM east.sums';
  CREATE FUNCTION east.net(amount int) RETURNS int LANGUAGE sql AS 'SELECT amount - east.fee()';
  CREATE FUNCTION east.gross(int) RETURNS int LANGUAGE sql SET search_path = east AS 'SELECT $1 + 3 * fee()'
UPDATE east.sums SET amount = east.net(amount) RETURNING east.gross(amount)
CREATE FUNCTION east.quote() RETURNS int STABLE LANGUAGE sql AS 'SELECT east.net(7)'; SELECT east.quote()
# A schema without USAGE is not searched.
CREATE ROLE clerk; CREATE TABLE west.sums AS SELECT 5 AS amount; CREATE SEQUENCE east.n START 10; CREATE SEQUENCE west.n START 20; GRANT ALL ON SCHEMA east TO clerk; GRANT ALL ON east.sums, west.sums, east.n, west.n TO clerk;
  CREATE FUNCTION east.read_sum() RETURNS int LANGUAGE plpgsql SET search_path = west, east AS 'BEGIN RETURN (SELECT amount FROM sums); END'
SET LOCAL search_path = west, east; SELECT amount, east.read_sum() FROM sums
SET LOCAL ROLE clerk; SET LOCAL search_path = west, east; SELECT amount, fee(), read_sum(), current_schema, current_schemas(false), to_regclass('sums')::text, 'east.sums'::regclass::text, nextval('n' || '') < 20 FROM sums
SET LOCAL ROLE clerk; SET LOCAL search_path = west, east; CREATE TABLE own (); SELECT to_regclass('east.own') IS NULL; DROP TABLE own
SET LOCAL ROLE clerk; SET LOCAL search_path = west; TABLE sums
SET LOCAL ROLE clerk; TABLE west.sums
GRANT USAGE ON SCHEMA west TO clerk
SET LOCAL ROLE clerk; SET LOCAL search_path = west, east; SELECT amount, read_sum() FROM sums
# LOCK of a view reaches only what that reads.
CREATE TABLE east.secrets (id int); CREATE VIEW east.inner_view AS TABLE east.secrets; CREATE VIEW east.names AS SELECT 'east.secrets'::regclass::text AS name, NULL::east.secrets IS NULL AS typed FROM east.sums;
  CREATE VIEW east.counts AS SELECT 1 AS one WHERE EXISTS (TABLE east.inner_view); ALTER VIEW east.names OWNER TO clerk; ALTER VIEW east.counts OWNER TO clerk
SET LOCAL ROLE clerk; DO 'BEGIN LOCK east.names; END'
SET LOCAL ROLE clerk; DO 'BEGIN LOCK east.counts; END'
GRANT ALL ON east.inner_view TO clerk; SET LOCAL ROLE clerk; DO 'BEGIN LOCK east.counts; END'
SET LOCAL client_min_messages = warning; DROP SCHEMA east, west CASCADE; DROP ROLE clerk
