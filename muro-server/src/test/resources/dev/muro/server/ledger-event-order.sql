# The order of referential actions, foreign key checks and AFTER triggers.
CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE accounts (id int PRIMARY KEY, customer int NOT NULL REFERENCES customers ON DELETE CASCADE);
  CREATE TABLE transfers (id int PRIMARY KEY, payer int NOT NULL REFERENCES accounts ON DELETE RESTRICT, payee int REFERENCES accounts ON DELETE CASCADE);
  CREATE TABLE postings (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE, customer int REFERENCES customers);
  INSERT INTO customers SELECT generate_series(1, 6); INSERT INTO accounts SELECT id, id FROM customers;
  INSERT INTO transfers VALUES (1, 1, 2), (2, 5, 4); INSERT INTO postings VALUES (1, 3, 3)
DELETE FROM accounts WHERE id IN (1, 2)
DELETE FROM accounts WHERE id IN (4, 5)
DELETE FROM customers WHERE id = 3
WITH closed AS (DELETE FROM accounts WHERE id = 6) INSERT INTO postings VALUES (2, 6, 6)
WITH added AS (INSERT INTO postings VALUES (2, 6, 6)) DELETE FROM accounts WHERE id = 6
SELECT (SELECT count(*) FROM accounts), (SELECT count(*) FROM transfers), (SELECT count(*) FROM postings)
# A trigger fires before the foreign keys of its row if its name sorts before theirs, and always before those of later rows.
CREATE FUNCTION open_account() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN INSERT INTO accounts VALUES (NEW.payer + TG_ARGV[0]::int, 1) ON CONFLICT DO NOTHING; RETURN NULL; END $$;
  CREATE TRIGGER open_next AFTER INSERT ON transfers FOR EACH ROW EXECUTE FUNCTION open_account(10)
INSERT INTO transfers VALUES (11, 1), (12, 11), (13, 21)
INSERT INTO transfers VALUES (14, 12), (15, 2)
CREATE TRIGGER "Open own" AFTER INSERT OR UPDATE ON transfers FOR EACH ROW EXECUTE FUNCTION open_account(0)
INSERT INTO transfers VALUES (16, 50)
COPY transfers (id, payer) FROM STDIN <<< 17<TAB>70<LF>
UPDATE transfers SET payer = 90 WHERE id = 16
CREATE FUNCTION drop_transfers() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM transfers WHERE payer = OLD.id; RETURN NULL; END $$;
  CREATE TRIGGER drop_transfers AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION drop_transfers()
DELETE FROM accounts WHERE id = 90
ALTER TRIGGER drop_transfers ON accounts RENAME TO "1 drop"
DELETE FROM accounts WHERE id = 90
SELECT * FROM accounts FULL JOIN transfers ON payer = accounts.id
DROP TABLE customers, accounts, transfers, postings; DROP FUNCTION open_account, drop_transfers
# The keys that reference a table act in the order of their creation, whatever that of their tables.
CREATE TABLE owners (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY, owner int NOT NULL); CREATE TABLE wallets (id int PRIMARY KEY, owner int);
  CREATE TABLE payments (card int REFERENCES cards ON DELETE CASCADE, wallet int REFERENCES wallets ON DELETE RESTRICT);
  INSERT INTO owners VALUES (1); INSERT INTO cards VALUES (1, 1); INSERT INTO wallets VALUES (1, 1); INSERT INTO payments VALUES (1, 1)
ALTER TABLE wallets ADD CONSTRAINT a FOREIGN KEY (owner) REFERENCES owners ON DELETE CASCADE NOT VALID
ALTER TABLE cards ADD FOREIGN KEY (owner) REFERENCES owners ON DELETE CASCADE
DELETE FROM owners
ALTER TABLE wallets VALIDATE CONSTRAINT a; ALTER TABLE wallets RENAME CONSTRAINT a TO b; ALTER TABLE wallets ADD note text
DELETE FROM owners
ALTER TABLE wallets DROP CONSTRAINT b, ADD CONSTRAINT b FOREIGN KEY (owner) REFERENCES owners ON DELETE CASCADE
DELETE FROM owners
DROP TABLE owners, cards, wallets, payments
# Two keys change the same rows in turn, while a trigger sometimes reads them.
CREATE TABLE nodes (id int PRIMARY KEY); INSERT INTO nodes SELECT generate_series(0, 199);
  CREATE TABLE edges (id int PRIMARY KEY, source int NOT NULL REFERENCES nodes ON UPDATE CASCADE ON DELETE CASCADE,
  target int DEFAULT 1001 REFERENCES nodes ON UPDATE CASCADE ON DELETE SET DEFAULT, seen bigint);
  INSERT INTO edges SELECT i, i % 200, CASE WHEN i < 200 THEN (i + 1) % 200 ELSE i * 7 % 200 END FROM generate_series(0, 599) i;
  CREATE FUNCTION count_moved() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN IF NEW.id % 50 = 0 THEN NEW.seen := (SELECT count(*) FROM edges WHERE source >= 1000 AND source < NEW.source); END IF; RETURN NEW; END $$;
  CREATE TRIGGER count_moved BEFORE UPDATE OF source ON edges FOR EACH ROW EXECUTE FUNCTION count_moved()
UPDATE nodes SET id = id + 1000
SELECT md5(string_agg(edges::text, ' ' ORDER BY id)) FROM edges
DELETE FROM nodes WHERE id % 3 = 0
SELECT md5(string_agg(edges::text, ' ' ORDER BY id)) FROM edges
DROP TABLE nodes, edges; DROP FUNCTION count_moved
# Two foreign keys that share a column move a row once.
CREATE TABLE branches (id int PRIMARY KEY, name text);
  CREATE TABLE borrowers (branch int REFERENCES branches ON UPDATE CASCADE, id int, PRIMARY KEY (branch, id));
  CREATE TABLE products (branch int REFERENCES branches ON UPDATE CASCADE, id int, PRIMARY KEY (branch, id));
  CREATE TABLE loans (id int PRIMARY KEY, branch int, borrower int, product int, name text,
  FOREIGN KEY (branch, borrower) REFERENCES borrowers ON UPDATE CASCADE, FOREIGN KEY (branch, product) REFERENCES products ON UPDATE CASCADE);
  INSERT INTO branches VALUES (11, 'north'), (12, 'south'); INSERT INTO borrowers VALUES (11, 1), (12, 1); INSERT INTO products TABLE borrowers;
  INSERT INTO loans VALUES (100, 11, 1, 1), (200, 12, 1, 1)
UPDATE branches SET id = id - 1
TABLE loans
# A stable trigger function sees the rows as of the start of its own statement or action.
CREATE FUNCTION copy_name() RETURNS trigger STABLE LANGUAGE plpgsql AS $$
  BEGIN NEW.name := (SELECT name FROM branches WHERE id = NEW.branch); RAISE NOTICE '% % %', TG_WHEN, NEW, (SELECT sum(branch) FROM loans); RETURN NEW; END $$;
  CREATE TRIGGER a BEFORE UPDATE ON loans FOR EACH ROW EXECUTE FUNCTION copy_name();
  CREATE TRIGGER b AFTER INSERT OR UPDATE ON loans FOR EACH ROW EXECUTE FUNCTION copy_name()
UPDATE branches SET id = id + 10
INSERT INTO loans VALUES (300, 20, 1, 1)
DROP TABLE branches, borrowers, products, loans; DROP FUNCTION copy_name
# ON CONFLICT sees what the triggers have done to the statement's earlier rows.
CREATE TABLE addresses (id int PRIMARY KEY, customer int, is_current bool); CREATE UNIQUE INDEX ON addresses (customer) WHERE is_current;
  CREATE FUNCTION retire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.customer < 10 THEN UPDATE addresses SET is_current = false WHERE customer = NEW.customer AND is_current;
  ELSIF NEW.customer < 20 THEN DELETE FROM addresses WHERE id = NEW.id;
  ELSIF pg_trigger_depth() = 1 THEN INSERT INTO addresses VALUES (NEW.customer, 0, NULL) ON CONFLICT DO NOTHING; END IF;
  RETURN NEW; END $$;
  CREATE TRIGGER retire BEFORE INSERT ON addresses FOR EACH ROW EXECUTE FUNCTION retire()
INSERT INTO addresses VALUES (1, 7, true), (2, 7, true), (3, 7, true) ON CONFLICT DO NOTHING
INSERT INTO addresses VALUES (4, 8, true), (5, 8, true) ON CONFLICT (customer) WHERE is_current DO UPDATE SET id = excluded.id
INSERT INTO addresses VALUES (6, 11, true), (6, 12, true) ON CONFLICT (id) DO UPDATE SET customer = 0
INSERT INTO addresses VALUES (7, 9, false), (7, 9, false) ON CONFLICT (id) DO UPDATE SET customer = 0
INSERT INTO addresses VALUES (20, 20, true) ON CONFLICT (id) DO UPDATE SET customer = 1
INSERT INTO addresses VALUES (21, 21, true) ON CONFLICT DO NOTHING
INSERT INTO addresses VALUES (21, 22, true), (30, 21, true), (21, 23, true) ON CONFLICT (id) DO UPDATE SET id = 40
INSERT INTO addresses VALUES (3, 7, true) ON CONFLICT (id) DO UPDATE SET customer = 1 WHERE false
MERGE INTO addresses USING (VALUES (50), (51), (52)) s (n) ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n, 7, true)
TABLE addresses
# A change that a trigger skips leaves the row to the next one.
CREATE FUNCTION skip_negative() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN NEW.customer >= 0 THEN NEW END; END $$;
  DROP TRIGGER retire ON addresses; CREATE TRIGGER skip_negative BEFORE UPDATE ON addresses FOR EACH ROW EXECUTE FUNCTION skip_negative()
UPDATE addresses SET customer = n FROM (VALUES (1, -1), (1, 5), (1, -2)) s (key, n) WHERE id = key RETURNING customer
INSERT INTO addresses VALUES (1, -1), (1, 6) ON CONFLICT (id) DO UPDATE SET customer = excluded.customer RETURNING customer
MERGE INTO addresses USING (VALUES (1, -1), (1, 4)) s (key, n) ON id = key WHEN MATCHED THEN UPDATE SET customer = n
WITH second AS (UPDATE addresses SET customer = 3 WHERE id = 2) UPDATE addresses SET customer = -1 WHERE id = 2
TABLE addresses
DROP TABLE addresses; DROP FUNCTION retire, skip_negative
# Of several violations, the first row's comes first, and a foreign key's after all others.
CREATE TABLE banks (id int PRIMARY KEY); CREATE TABLE codes (id int PRIMARY KEY); INSERT INTO banks VALUES (1); INSERT INTO codes VALUES (1);
  CREATE TABLE notes (bank int); CREATE TABLE slips (id int PRIMARY KEY, prior int REFERENCES slips, bank int NOT NULL REFERENCES banks, code int REFERENCES codes, n int DEFAULT 0 CHECK (n < 9));
  ALTER TABLE notes ADD FOREIGN KEY (bank) REFERENCES banks; INSERT INTO notes VALUES (1); INSERT INTO slips VALUES (1, 1, 1, 1);
  CREATE FUNCTION count_slips() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint = (SELECT count(*) FROM slips WHERE bank = 7); BEGIN RAISE NOTICE '% slips', n; RETURN 5 * n; END $$
INSERT INTO slips VALUES (2, 3, 1, 7), (3, 2, 7, 1)
INSERT INTO slips VALUES (2, 3, 1, 7), (3, 7, 1, 1)
INSERT INTO slips VALUES (2, 7, 7, 7)
DELETE FROM banks
UPDATE slips SET id = 2, code = 7
COPY slips (id, bank, code) FROM STDIN <<< 1<TAB>1<TAB>1<LF>2<TAB>1<TAB>7<LF>
COPY slips (id, bank, code) FROM STDIN <<< 2<TAB>7<TAB>1<LF>1<TAB>1<TAB>1<LF>
COPY slips (id, bank, code) FROM STDIN <<< 2<TAB>1<TAB>7<LF>3<TAB>7<TAB>1<LF>
INSERT INTO slips SELECT g, NULL, 7, 1, count_slips() FROM generate_series(2, 5) g
UPDATE slips SET bank = 7, n = count_slips()
DROP TABLE slips, notes, codes, banks; DROP FUNCTION count_slips
# A trigger of a later action takes the unique value of a row that an earlier action has deleted.
CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1), (2), (9);
  CREATE TABLE seats (id int PRIMARY KEY, guest int REFERENCES users ON DELETE SET NULL, owner int REFERENCES users ON DELETE CASCADE, label text UNIQUE);
  INSERT INTO seats VALUES (1, NULL, 1, 'first'), (2, 2, 9, 'second');
  CREATE FUNCTION set_label() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.label = 'first'; RETURN NEW; END $$;
  CREATE TRIGGER set_label BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION set_label()
DELETE FROM users WHERE id < 3; TABLE seats
DROP TABLE seats, users; DROP FUNCTION set_label
