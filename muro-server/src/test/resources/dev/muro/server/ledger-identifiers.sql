CREATE SCHEMA books
CREATE TABLE books.entries (id int PRIMARY KEY, amount numeric CHECK (amount > '-inf'::numeric AND amount < 'Infinity'::numeric), memo text)
CREATE VIEW books.amounts AS SELECT id, amount FROM books.entries
CREATE FUNCTION books.add_entry(id int, amount numeric) RETURNS SETOF books.amounts LANGUAGE plpgsql AS $$BEGIN RETURN QUERY INSERT INTO books.entries VALUES (id, amount) RETURNING entries.id, entries.amount; END$$
CREATE FUNCTION books.find_entry(int) RETURNS books.amounts LANGUAGE sql AS 'SELECT * FROM books.amounts WHERE id = $1'
INSERT INTO books.entries VALUES (1, 2.5), (2, NULL)
# Probes
SELECT * FROM books.add_entry(3, 1e30)
SELECT books.find_entry(1), (books.find_entry(2)).id, to_jsonb(f) FROM books.find_entry(1) f
SELECT pg_get_function_result(oid), prorettype::regtype::text FROM pg_proc WHERE proname IN ('add_entry', 'find_entry') ORDER BY proname
DROP VIEW books.amounts
DROP TABLE books.entries
SET LOCAL client_min_messages = error; DROP TABLE books.entries CASCADE; SELECT count(*) FROM pg_proc WHERE proname IN ('add_entry', 'find_entry')
ALTER TABLE books.entries RENAME amount TO total; SELECT * FROM books.find_entry(1)
SELECT amount < 'Infinity'::numeric, '-Infinity'::numeric >= amount, amount = '+inf'::numeric FROM books.entries ORDER BY id
SELECT int2send(-2::int2), int4send(258), int8send(-3), uuid_send('00112233-4455-6677-8899-aabbccddeeff')
SELECT p, n, substring('\x0102ff04'::bytea FROM p FOR n), substr('\x0102ff04'::bytea, p) FROM generate_series(-1, 6) p, generate_series(0, 5) n ORDER BY 1, 2
SELECT p, n, overlay('\x0102ff04'::bytea PLACING '\xaabb' FROM p FOR n), overlay('\x0102ff04'::bytea PLACING '\xaa' FROM p) FROM generate_series(1, 6) p, generate_series(-1, 5) n ORDER BY 1, 2
SELECT substring('\x01'::bytea, 1, -1)
SELECT overlay('\x01'::bytea PLACING '\xaa' FROM 0)
SELECT substring('abc', 2), substr('abc', 2, 1), overlay('abc' PLACING 'x' FROM 2)
SELECT n, get_byte('\x01fe', n / 8), set_byte('\x01fe', n / 8, 37 * n - 20), get_bit('\x01fe'::bytea, n), set_bit('\x01fe'::bytea, n, n % 2) FROM generate_series(0, 15) n ORDER BY 1
SELECT get_byte('\x01', 1)
SELECT get_bit('\x01'::bytea, -1)
SELECT set_bit('\x01'::bytea, 0, 2)
SELECT n, hashtext(t), hashtextextended(t, 0), hashtextextended(t, -987654321987 * n) FROM generate_series(0, 40) n, left('é' || md5(n::text) || 'ÿ€ledger', n) t ORDER BY 1
