CREATE TABLE kept (id serial PRIMARY KEY); CREATE TYPE kept_kind AS ENUM ('a'); CREATE FUNCTION get_kept() RETURNS int RETURN 1
SELECT * FROM absent.kept
INSERT INTO absent.kept VALUES (1)
SELECT 'a'::absent.kept_kind
SELECT absent.get_kept()
SELECT * FROM absent.get_kept()
CALL absent.get_kept()
SELECT nextval('absent.kept_id_seq')
SELECT nextval('absent.kept_id_seq'::text)
SELECT 'absent.kept'::regclass::text
SELECT 'absent.kept_kind'::regtype::text
SELECT to_regclass('absent.kept') IS NULL
CREATE TABLE absent.other (id int)
CREATE TABLE other (id int REFERENCES absent.kept)
CREATE VIEW absent.other AS SELECT 1
CREATE INDEX ON absent.kept (id)
ALTER TABLE absent.kept ADD note text
ALTER TABLE IF EXISTS absent.kept ADD note text
ALTER SEQUENCE absent.kept_id_seq RESTART
ALTER TYPE absent.kept_kind ADD VALUE 'b'
COMMENT ON FUNCTION absent.get_kept() IS 'none'
TRUNCATE absent.kept
ANALYZE absent.kept
DROP TABLE absent.kept
DROP INDEX absent.kept_pkey
DROP SEQUENCE absent.kept_id_seq
DROP TYPE absent.kept_kind
DROP FUNCTION absent.get_kept()
DROP TABLE IF EXISTS absent.kept
DROP SEQUENCE IF EXISTS absent.kept_id_seq CASCADE
DROP TYPE IF EXISTS absent.kept_kind
DROP FUNCTION IF EXISTS absent.get_kept()
INSERT INTO kept DEFAULT VALUES RETURNING *, get_kept(), 'a'::kept_kind::text
DROP TABLE kept; DROP TYPE kept_kind; DROP FUNCTION get_kept
