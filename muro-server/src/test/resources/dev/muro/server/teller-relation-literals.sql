CREATE TABLE audited (id int)
CREATE TABLE audit_rows (id int PRIMARY KEY, source text DEFAULT 'audited'::regclass::text, target oid CHECK (target <> 'audited'::regclass))
INSERT INTO audit_rows (id, target) VALUES (1, 1)
UPDATE audit_rows SET target = 2 WHERE id = 1
COPY audit_rows (id, target) FROM STDIN <<< 7<TAB>7<LF>
DO $$BEGIN INSERT INTO audit_rows (id, target) VALUES (2, 'audited'::regclass); RAISE 'accepted'; EXCEPTION WHEN check_violation THEN NULL; END$$
ALTER TABLE audit_rows ADD origin text DEFAULT 'public.audited'::regclass::text
ALTER TABLE audit_rows ADD CHECK (target <> 'audit_rows'::regclass)
ALTER TABLE audited RENAME TO "Archived"
CREATE TABLE audited (id int)
INSERT INTO audit_rows (id, target) VALUES (3, 'audited'::regclass)
DO $$BEGIN INSERT INTO audit_rows (id, target) VALUES (4, '"Archived"'::regclass); RAISE 'accepted'; EXCEPTION WHEN check_violation THEN NULL; END$$
DROP TABLE audited
DROP TABLE "Archived"
SET client_min_messages = warning
DROP TABLE "Archived" CASCADE
RESET client_min_messages
ALTER TABLE audit_rows RENAME TO audit_history
INSERT INTO audit_history (id, target) VALUES (5, 5)
DO $$BEGIN INSERT INTO audit_history (id, target) VALUES (6, 'audit_history'::regclass); RAISE 'accepted'; EXCEPTION WHEN check_violation THEN NULL; END$$
SELECT id, source, origin FROM audit_history ORDER BY id
DROP TABLE audit_history
CREATE TABLE marks (id int, source text DEFAULT 'missing'::regclass)
CREATE TABLE marks (id oid CHECK (id <> 'missing'::regclass))
CREATE TABLE marks (source text DEFAULT 'missing'::regproc)
CREATE TABLE marks (source text DEFAULT 'missing'::regnamespace)
CREATE VIEW mark_names AS SELECT 'missing'::regclass::text AS name
CREATE FUNCTION get_mark() RETURNS text RETURN 'missing'::regclass::text
CREATE FUNCTION get_mark(name text DEFAULT 'missing'::regclass) RETURNS text RETURN name
SELECT 'missing'::regclass WHERE false
CREATE TABLE marks (source text DEFAULT 'marks'::regclass, counter text DEFAULT 'marks_id_seq'::regclass, id serial)
ALTER TABLE marks ALTER source SET DEFAULT 'missing'::regclass
INSERT INTO marks DEFAULT VALUES RETURNING *
CREATE SEQUENCE mark_numbers
CREATE VIEW mark_limits AS SELECT 1 AS amount
CREATE INDEX marks_by_id ON marks (id)
CREATE FUNCTION get_mark() RETURNS text RETURN concat('mark_numbers'::regclass, 'mark_limits'::regclass, 'marks_by_id'::regclass)
DROP SEQUENCE mark_numbers
DROP VIEW mark_limits
DROP INDEX marks_by_id
DROP TABLE marks
SELECT get_mark()
SET client_min_messages = warning
DROP INDEX marks_by_id CASCADE
SELECT get_mark()
CREATE FUNCTION get_mark() RETURNS int RETURN 1
DROP FUNCTION get_mark(missing_type)
DROP FUNCTION IF EXISTS get_mark(missing_type[]), get_mark(missing.name), get_mark(missing.id%TYPE), get_mark(marks.missing%TYPE), get_mark()
RESET client_min_messages
SELECT get_mark()
DROP TABLE marks
DROP VIEW mark_limits
DROP SEQUENCE mark_numbers
