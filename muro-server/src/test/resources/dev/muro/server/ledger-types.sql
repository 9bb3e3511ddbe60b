SET client_min_messages = warning
CREATE TYPE side AS ENUM ('in', 'out'); CREATE TYPE posting AS (book int, amount numeric(6,2), side side, day date); CREATE TYPE entry AS (label text, postings posting[])
CREATE TYPE posting AS (a int)
CREATE TABLE posting (a int)
CREATE SEQUENCE numbers; CREATE FUNCTION next_code(prefix text) RETURNS text LANGUAGE sql AS $$ SELECT prefix || nextval('numbers') $$;
  CREATE TABLE entries (code text PRIMARY KEY DEFAULT next_code('e'), main posting UNIQUE, body entry)
SELECT pg_get_expr(adbin, adrelid) LIKE '%next_code(''e''%' FROM pg_attrdef
SELECT typname, typtype, typcategory, relkind, attname, format_type(atttypid, atttypmod) FROM pg_type JOIN pg_class c ON c.oid = typrelid JOIN pg_attribute ON attrelid = c.oid WHERE relkind = 'c'
INSERT INTO entries (main) VALUES ((1, 2.345, 'in', '2020-01-01')), ('(2,,out,)'), (NULL) RETURNING code
INSERT INTO entries VALUES ('x', '(2,,out,)')
INSERT INTO entries VALUES ('x', '(2,)')
INSERT INTO entries VALUES ('x', ROW(1, 2))
COPY entries (body) FROM STDIN <<< ("a b","{""(3,1,in,)""}")<LF>
ALTER TYPE side ADD VALUE 'both'
UPDATE entries SET body = ROW('c', ARRAY[main, (9, 9, 'both', NULL)::posting]) WHERE (main).book = 1
SELECT code, main::text, to_jsonb(body), (body).postings[1].amount FROM entries ORDER BY main, code /* ordered */
SELECT code FROM entries WHERE main = '(2,,out,)'::posting
CREATE FUNCTION negate(p posting) RETURNS posting LANGUAGE plpgsql AS $$ BEGIN p.amount := -p.amount; RETURN p; END $$;
  CREATE FUNCTION get_book(entries) RETURNS int LANGUAGE sql AS 'SELECT ($1.main).book';
  CREATE FUNCTION add_all(base numeric, VARIADIC items posting[]) RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE p posting; BEGIN FOREACH p IN ARRAY items LOOP base := base + p.amount; END LOOP; RETURN base; END $$;
  CREATE FUNCTION list_mains() RETURNS SETOF posting LANGUAGE sql AS 'SELECT main FROM entries'
SELECT pg_get_function_arguments(oid), pg_get_function_result(oid) FROM pg_proc WHERE proname IN ('negate', 'get_book', 'add_all', 'list_mains')
ALTER TABLE entries ADD note text
SELECT negate(main)::text, (negate(main)).amount, get_book(e), add_all(1, main, main) FROM entries e
SELECT add_all(0, VARIADIC (body).postings) FROM entries WHERE (body).label = 'c'
SELECT add_all(0)
SELECT book, day FROM list_mains()
CREATE FUNCTION bad(VARIADIC a int) RETURNS int RETURN 1
DROP FUNCTION next_code
DROP TYPE posting
DROP TYPE side
DROP TABLE entries
DROP FUNCTION next_code CASCADE
INSERT INTO entries DEFAULT VALUES
DROP TABLE entries CASCADE; DROP TYPE entry; DROP TYPE posting CASCADE; DROP TYPE side; DROP SEQUENCE numbers
CREATE SCHEMA bank; SET search_path = bank
CREATE TYPE volume AS (input numeric, output numeric); CREATE FUNCTION open_volume() RETURNS volume LANGUAGE sql AS 'SELECT (0, 1)::bank.volume';
  CREATE TABLE moves (id int PRIMARY KEY, parent int REFERENCES moves ON DELETE CASCADE, total volume DEFAULT open_volume());
  CREATE FUNCTION add_input() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.total := (length(TG_TABLE_SCHEMA || TG_TABLE_NAME), (NEW.total).output); RETURN NEW; END $$;
  CREATE TRIGGER add_input BEFORE INSERT ON moves FOR EACH ROW EXECUTE FUNCTION add_input()
RESET search_path
INSERT INTO bank.moves VALUES (1, 1), (2, 1), (3, 3); DELETE FROM bank.moves WHERE id = 1; ALTER TABLE bank.moves ALTER parent TYPE int2
SELECT to_jsonb(moves), pg_get_expr(adbin, adrelid), pg_get_function_result('bank.open_volume'::regproc) FROM bank.moves, pg_attrdef
DROP SCHEMA bank CASCADE
