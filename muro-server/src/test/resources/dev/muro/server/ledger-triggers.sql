SET client_min_messages = notice
CREATE TABLE books (id int PRIMARY KEY, balance numeric(8,2) NOT NULL DEFAULT 0 CHECK (balance >= 0), name text UNIQUE);
  CREATE TABLE lines (id serial PRIMARY KEY, book int NOT NULL REFERENCES books ON DELETE CASCADE, entry int, amount numeric(8,2));
  CREATE TABLE log (id serial, body jsonb)
CREATE FUNCTION report() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  RAISE NOTICE '% % % % %.% % % % % old % new % depth %', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_RELID::regclass, TG_NARGS, TG_ARGV, TG_ARGV[0], OLD, NEW, pg_trigger_depth();
  IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$
CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON books FOR EACH ROW EXECUTE FUNCTION report('x', 5, word);
  CREATE TRIGGER a AFTER UPDATE OF name, balance OR INSERT ON books FOR EACH ROW WHEN (NEW.id > 1) EXECUTE PROCEDURE report();
  CREATE TRIGGER s BEFORE INSERT OR UPDATE OR TRUNCATE ON books EXECUTE FUNCTION report();
  CREATE TRIGGER w AFTER UPDATE ON books FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION report();
  CREATE TRIGGER z AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON books FOR EACH STATEMENT EXECUTE FUNCTION report()
SELECT tgname, tgtype, tgenabled, tgnargs, tgattr, tgargs, tgfoid::regproc, pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal
SELECT trigger_name, event_manipulation, action_order, action_condition, action_statement, action_orientation, action_timing FROM information_schema.triggers
SELECT pg_get_function_result(oid), prorettype::regtype FROM pg_proc WHERE proname = 'report'
INSERT INTO books VALUES (1, 1, 'a b'), (2, 2, NULL)
INSERT INTO books VALUES (2, 5, 'x'), (3, 3, '') ON CONFLICT (id) DO UPDATE SET balance = excluded.balance
UPDATE books SET balance = balance + 1 WHERE id = 2
UPDATE books SET id = id WHERE id = 2
UPDATE books SET balance = -1 WHERE id = 2
DELETE FROM books WHERE id > 2
COPY books (id, name) FROM STDIN <<< 7<TAB>q"<LF>8<TAB>\N<LF>
TRUNCATE books, lines
ALTER TABLE books DISABLE TRIGGER b, ENABLE REPLICA TRIGGER s, ENABLE ALWAYS TRIGGER z
COMMENT ON TRIGGER a ON books IS 'audit'; ALTER TRIGGER a ON books RENAME TO c
ALTER TABLE books RENAME TO ledgers
ALTER TABLE ledgers RENAME name TO title
SELECT tgname, tgenabled, obj_description(oid, 'pg_trigger'), pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal
INSERT INTO ledgers VALUES (1), (2)
ALTER TABLE ledgers RENAME TO books
SET client_min_messages = warning
ALTER TABLE books DROP title
ALTER TABLE books DROP title CASCADE
CREATE TRIGGER b BEFORE INSERT ON books EXECUTE FUNCTION report()
CREATE OR REPLACE TRIGGER b BEFORE INSERT ON books EXECUTE FUNCTION report()
CREATE TRIGGER e BEFORE INSERT ON books FOR EACH ROW WHEN (OLD.id > 1) EXECUTE FUNCTION report()
CREATE TRIGGER e BEFORE INSERT ON books WHEN (NEW.id > 1) EXECUTE FUNCTION report()
CREATE TRIGGER e BEFORE UPDATE OF missing ON books EXECUTE FUNCTION report()
CREATE TRIGGER e BEFORE INSERT ON books EXECUTE FUNCTION missing()
ALTER TABLE books DISABLE TRIGGER missing
SELECT report()
DROP TRIGGER missing ON books
DROP TRIGGER IF EXISTS b ON missing
DROP TRIGGER b ON books
DROP FUNCTION report
DROP FUNCTION report CASCADE
SELECT count(*) FROM pg_trigger WHERE NOT tgisinternal
# Balances follow the lines, and each entry balances at its commit.
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN UPDATE books SET balance = balance + NEW.amount WHERE id = NEW.book; RETURN NULL; END $$;
  CREATE FUNCTION check_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF (SELECT sum(amount) FROM lines WHERE entry = NEW.entry) <> 0 THEN RAISE 'entry % is unbalanced', NEW.entry USING ERRCODE = '23514'; END IF; RETURN NULL; END $$;
  CREATE TRIGGER post AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION post();
  CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON lines DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_entry()
SELECT contype, condeferrable, condeferred, pg_get_constraintdef(c.oid), pg_get_triggerdef(t.oid) FROM pg_trigger t JOIN pg_constraint c ON c.oid = tgconstraint WHERE NOT tgisinternal
UPDATE books SET balance = 10
INSERT INTO lines (book, entry, amount) VALUES (1, 1, -4); INSERT INTO lines (book, entry, amount) VALUES (2, 1, 4)
INSERT INTO lines (book, entry, amount) VALUES (1, 2, -1)
INSERT INTO lines (book, entry, amount) VALUES (1, 3, -7), (2, 3, 7)
INSERT INTO lines (book, entry, amount) VALUES (9, 3, 0)
BEGIN; SAVEPOINT s; INSERT INTO lines (book, entry, amount) VALUES (1, 4, 1); ROLLBACK TO s; COMMIT
BEGIN; INSERT INTO lines (book, entry, amount) VALUES (1, 4, 1); SET CONSTRAINTS balanced IMMEDIATE
ROLLBACK
INSERT INTO lines (book, entry, amount) VALUES (1, 4, 0); ALTER TABLE lines ADD note text
SELECT 1; SET CONSTRAINTS missing DEFERRED
SELECT 1; SET CONSTRAINTS books_pkey DEFERRED
COPY lines (book, entry, amount) FROM STDIN <<< 1<TAB>5<TAB>1<LF>
COPY lines (book, entry, amount) FROM STDIN <<< 1<TAB>5<TAB>1<LF>2<TAB>5<TAB>-1<LF>
CREATE ROLE clerk; GRANT SELECT, INSERT ON lines TO clerk; GRANT SELECT, DELETE ON books TO clerk
SET ROLE clerk
INSERT INTO lines VALUES (100, 1, 6, 2), (101, 2, 6, -2)
CREATE TRIGGER e AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION post()
DROP TRIGGER post ON lines
ALTER TABLE lines DISABLE TRIGGER post
DELETE FROM books WHERE id = 2
RESET ROLE
SELECT * FROM books LEFT JOIN lines ON book = books.id
# BEFORE triggers see earlier rows, change keys, skip rows, and must not change later rows.
CREATE TABLE chain (id int PRIMARY KEY, total int, label varchar(3))
CREATE FUNCTION link() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.total < 0 THEN RETURN NULL; END IF;
  SELECT coalesce(max(id), 0) + 1, coalesce(sum(total), 0) + NEW.total INTO NEW.id, NEW.total FROM chain; NEW.label = NEW.total; RETURN NEW; END $$;
  CREATE TRIGGER link BEFORE INSERT ON chain FOR EACH ROW EXECUTE FUNCTION link()
INSERT INTO chain (total) VALUES (1), (-1), (2), (3) RETURNING *
COPY chain (total) FROM STDIN <<< 1<LF>-5<LF>2<LF>
INSERT INTO chain (total) VALUES (5000)
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE chain SET total = total + 1 WHERE id = TG_ARGV[0]::int; RETURN OLD; END $$;
  CREATE TRIGGER touch BEFORE DELETE ON chain FOR EACH ROW EXECUTE FUNCTION touch(2)
DELETE FROM chain WHERE id = 2
DELETE FROM chain WHERE id < 3
DELETE FROM chain WHERE id > 3
CREATE FUNCTION give() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.total = 1 THEN RETURN ROW(1); ELSIF NEW.total = 2 THEN RETURN 5; ELSIF NEW.total = 3 THEN RETURN OLD; END IF; END $$;
  CREATE TRIGGER give BEFORE UPDATE ON chain FOR EACH ROW EXECUTE FUNCTION give()
UPDATE chain SET total = 1
UPDATE chain SET total = 2
UPDATE chain SET total = 3 RETURNING *
UPDATE chain SET total = 4
CREATE FUNCTION recurse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (body) VALUES (to_jsonb(NEW) - 'id'); RETURN NULL; END $$;
  CREATE TRIGGER recurse AFTER INSERT ON log FOR EACH ROW WHEN (pg_trigger_depth() < 2) EXECUTE FUNCTION recurse()
INSERT INTO log (body) VALUES ('1')
TABLE log
DROP TABLE books, lines, log, chain; DROP FUNCTION post, check_entry, link, touch, give, recurse; DROP ROLE clerk
# A deferred trigger takes an advisory lock, which ends with the transaction, also after an error.
CREATE TABLE limits (amount int)
CREATE FUNCTION check_limit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(5); RAISE NOTICE 'checking %', NEW.amount;
  IF (SELECT sum(amount) FROM limits) > 10 THEN RAISE 'limit exceeded'; END IF; RETURN NULL; END $$;
  CREATE CONSTRAINT TRIGGER check_limit AFTER INSERT ON limits INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_limit()
INSERT INTO limits VALUES (1)
INSERT INTO limits VALUES (20)
BEGIN; INSERT INTO limits VALUES (2); COMMIT
BEGIN; INSERT INTO limits VALUES (30); COMMIT
SELECT sum(amount), (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory') FROM limits
DROP TABLE limits; DROP FUNCTION check_limit
