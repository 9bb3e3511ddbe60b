SET client_min_messages = warning
CREATE EXTENSION pg_trgm; CREATE TABLE books (id int PRIMARY KEY, name text, extra jsonb, tags text[], rank int)
INSERT INTO books SELECT i, 'Book ' || md5(i::text), jsonb_build_object('n', i, 'k' || i % 50, jsonb_build_array('a', i % 7)), ARRAY['t' || i % 90, NULL], nullif(i % 9, 0) FROM generate_series(1, 400) i
CREATE INDEX ON books USING gin (extra, tags)
CREATE INDEX ON books USING gin (name gin_trgm_ops); CREATE INDEX ON books USING gin (extra jsonb_path_ops) WHERE rank = 1;
  CREATE INDEX ON books (rank DESC NULLS LAST, name text_pattern_ops NULLS FIRST) INCLUDE (tags); CREATE INDEX ON books USING hash (rank)
ANALYZE books
SELECT replace(split_part(pg_get_indexdef(indexrelid), 'USING', 2), 'public.', '') FROM pg_index WHERE indrelid = 'books'::regclass
INSERT INTO books VALUES (0, 'a%b_C', '["k3", 1.0]', '{}')
UPDATE books SET extra = extra || '{"n": 5.0}', tags = tags || 'x'::text, id = -id WHERE id IN (7, 8); DELETE FROM books WHERE extra @> '{"n": 53}'
REINDEX TABLE books
REINDEX INDEX books_pkey
REINDEX INDEX books
SELECT id FROM books WHERE extra @> '{"n": 5}'
SELECT id FROM books WHERE extra @> '{"k3": [3]}'
SELECT id FROM books WHERE extra @> '1'
SELECT id FROM books WHERE extra ? 'k3'
SELECT count(*) FROM books WHERE extra @> '{}'
SELECT id FROM books WHERE tags @> {{{t7,x} }}
SELECT count(*) FROM books WHERE tags @> '{}'
SELECT id FROM books WHERE name ILIKE '%C4CA%'
SELECT id FROM books WHERE name LIKE 'a\%b\_C'
SELECT id FROM books WHERE name LIKE NULL
SELECT rank FROM books ORDER BY rank DESC NULLS LAST LIMIT 1
CREATE UNIQUE INDEX ON books USING gin (tags)
ALTER TABLE books DROP tags
SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = 'books'::regclass
DROP TABLE books; DROP EXTENSION pg_trgm
# Parameters choose a partial index, and must fit their columns even without a row.
CREATE TABLE holds (id int, state int, code varchar(2), amount numeric(3, 1)); CREATE UNIQUE INDEX ON holds (id) WHERE state = 1; CREATE TABLE tills (id int PRIMARY KEY, code varchar(2), small int2)
PREPARE hold AS INSERT INTO holds VALUES (1, 1) ON CONFLICT (id) WHERE state = $1 DO UPDATE SET code = $2 RETURNING code
EXECUTE hold(1, 'abc')
EXECUTE hold(1, 'a'); EXECUTE hold(1, 'b')
EXECUTE hold(2, 'c')
PREPARE point(text, int) AS UPDATE tills SET code = $1, small = $2 WHERE id = 1; PREPARE joined(text) AS UPDATE tills SET code = $1 FROM holds WHERE tills.id = holds.id + 9 RETURNING tills.id;
  PREPARE absent(numeric) AS INSERT INTO holds (amount) SELECT $1 WHERE NOT EXISTS (TABLE holds);
  PREPARE merged(text, text) AS MERGE INTO tills USING holds ON false WHEN MATCHED THEN UPDATE SET code = $1 WHEN NOT MATCHED AND state = 7 THEN INSERT VALUES (1, $2);
  PREPARE guarded(text) AS UPDATE holds SET code = CASE WHEN length($1) < 3 THEN $1::varchar(2) END, amount = CASE WHEN $1 = '1' THEN $1::numeric END
EXECUTE point('abc', 1)
EXECUTE point('ab', 70000)
EXECUTE point('ab  ', 1); EXECUTE guarded('abc')
EXECUTE joined('abc')
EXECUTE absent(1000)
EXECUTE merged('abc', 'a')
EXECUTE merged('a', 'abc')
CREATE FUNCTION set_code(text) RETURNS void LANGUAGE sql AS 'UPDATE holds SET code = $1 WHERE length($1) < 3'; SELECT set_code('abc')
DEALLOCATE ALL; DROP TABLE holds, tills; DROP FUNCTION set_code
