SET client_min_messages = notice
CREATE TABLE books (id int PRIMARY KEY, name text, opened timestamptz, tags text[], extra jsonb); CREATE TABLE lines (id int PRIMARY KEY, book int)
INSERT INTO books VALUES (1, 'a "b"', '2020-01-02 03:04:05', '{x,"y z"}', '{"k": [1]}'), (2, NULL, NULL, NULL, NULL), (3, '', NULL, '{}', 'null'); INSERT INTO lines VALUES (1, 1), (2, 1)
SELECT b::text, to_jsonb(b), row_to_json(b), to_json(b.*), b IS NULL, b IS NOT NULL, (b).name, pg_typeof(b)::text FROM books b
SELECT (b).* FROM books b
SELECT b.id, json_agg(l ORDER BY l.id), jsonb_agg(l ORDER BY l), count(l) FROM books b LEFT JOIN lines l ON book = b.id GROUP BY b.id
SELECT ROW(1, 'a', NULL, ROW(2, 'b c')), (1, 2.5), ROW(), to_json(ROW(1, 'x')), ROW(l.*, 1) FROM lines l
SELECT row_to_json(q) FROM (SELECT id, (SELECT array_agg(l ORDER BY l.id) FROM lines l WHERE book = b.id) items FROM books b) q
SELECT (1, NULL) IS NULL, (1, NULL) IS NOT NULL, ROW(NULL, NULL) IS NULL, (1, 2) IS DISTINCT FROM (1, 3)
SELECT count(DISTINCT (book, 1)), count(DISTINCT l) FROM lines l
SELECT id FROM books WHERE (id, name) IS NOT DISTINCT FROM (2, NULL)
SELECT id FROM books WHERE (id, opened) IS DISTINCT FROM (1.0, '2020-01-02 03:04:05')
SELECT * FROM unnest((SELECT array_agg(l) FROM lines l))
SELECT (SELECT l FROM lines l WHERE id = 2).book, (ARRAY(SELECT l FROM lines l ORDER BY id))[2].id
SELECT (b).missing FROM books b
SELECT (id).x FROM books
DO $$ DECLARE r record; b books; c books%ROWTYPE; BEGIN RAISE NOTICE '% %', b, b IS NULL;
  FOR r IN SELECT * FROM books ORDER BY id LOOP b := r; RAISE NOTICE '% % % %', r, to_jsonb(b), b IS DISTINCT FROM c, b = r; c := b; END LOOP;
  b.id := 9; INSERT INTO books SELECT b.*; b.id := 10; INSERT INTO books VALUES (b.*); b := ROW(11, 'r', NULL, NULL, NULL); INSERT INTO books SELECT (b).*;
  b := NULL; RAISE NOTICE '%', b; END $$
TABLE books
DROP TABLE books, lines
# Tables of one name in several schemas: a column reference's schema selects among them.
CREATE SCHEMA archive; CREATE TABLE entries (id int PRIMARY KEY, amount int); CREATE TABLE archive.entries (id int PRIMARY KEY, amount int)
INSERT INTO entries VALUES (1, 10), (2, 20), (3, 30); INSERT INTO archive.entries VALUES (1, 11)
CREATE VIEW archived AS SELECT id FROM entries WHERE EXISTS (SELECT FROM archive.entries WHERE archive.entries.id = public.entries.id)
TABLE archived
SELECT id, (SELECT count(*) FROM archive.entries AS entries WHERE entries.id = public.entries.id) FROM entries ORDER BY public.entries.id
UPDATE entries SET amount = (SELECT entries.amount FROM archive.entries WHERE entries.id = public.entries.id) WHERE id < 3
DELETE FROM public.entries WHERE EXISTS (SELECT FROM archive.entries WHERE archive.entries.id = public.entries.id) RETURNING public.entries.amount
INSERT INTO entries VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET amount = public.entries.amount + excluded.amount
SELECT public.entries.id, sum(public.entries.amount) FROM entries GROUP BY public.entries.id ORDER BY 1
SELECT archive.entries.id FROM entries
SELECT 1 FROM entries, public.entries
SELECT pg_catalog.pg_class.relname FROM pg_class WHERE relname = 'archived'
CREATE FUNCTION name_table() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '% % %', TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_RELNAME; RETURN NULL; END $$;
  CREATE TRIGGER name_table AFTER INSERT ON archive.entries FOR EACH ROW EXECUTE FUNCTION name_table()
INSERT INTO archive.entries VALUES (2, 0)
DROP VIEW archived; DROP TABLE entries, archive.entries; DROP FUNCTION name_table; DROP SCHEMA archive
# ON COMMIT DROP follows a renamed table.
BEGIN; CREATE TEMPORARY TABLE staged (id int) ON COMMIT DROP; ALTER TABLE staged RENAME TO checked; COMMIT
TABLE checked
# A star in the row of a multiple-column assignment.
CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 1, 0); CREATE TABLE u (a int, b int); INSERT INTO u VALUES (5, 6)
UPDATE t SET (a, b) = ROW(u.*) FROM u RETURNING t.*
UPDATE t SET (a, b) = (u.*) FROM u RETURNING t.*
UPDATE t SET (id, a, b) = ROW(t.*) RETURNING t.*
UPDATE t SET (a, b) = ROW((u).*) FROM u RETURNING t.*
INSERT INTO t VALUES (1, 7, 8) ON CONFLICT (id) DO UPDATE SET (id, a, b) = ROW(excluded.*) RETURNING *
UPDATE t SET (a) = ROW(u.*) FROM u
UPDATE t SET (a, b, id) = ROW(u.*, 1) FROM u RETURNING t.*
DROP TABLE t, u
