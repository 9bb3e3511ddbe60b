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
