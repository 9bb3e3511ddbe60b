# DISABLE TRIGGER ALL suspends the side of each foreign key that is in its table.
CREATE TABLE branches (id int PRIMARY KEY); CREATE TABLE owners (id int PRIMARY KEY, branch int NOT NULL REFERENCES branches ON DELETE CASCADE ON UPDATE CASCADE);
  CREATE TABLE wallets (id int PRIMARY KEY, owner int NOT NULL REFERENCES owners, backup int REFERENCES owners ON DELETE SET NULL, amount int); CREATE INDEX ON wallets (owner, amount);
  CREATE VIEW contents AS SELECT (SELECT string_agg(b::text, '' ORDER BY id) FROM branches b) b, (SELECT string_agg(o::text, '' ORDER BY id) FROM owners o) o, (SELECT string_agg(w::text, '' ORDER BY id) FROM wallets w) w,
  (SELECT count(*) FROM wallets JOIN owners ON owners.id = owner) joined, (SELECT count(*) FROM wallets WHERE owner IN (1, 2, 7, 8)) sought;
  INSERT INTO branches VALUES (1), (2), (3); INSERT INTO owners VALUES (1, 1), (2, 2), (3, 3), (4, 3); INSERT INTO wallets VALUES (1, 1, 2, 0), (2, 2, 1, 0), (3, 3, 4, 0)
ALTER TABLE branches DISABLE TRIGGER USER; DELETE FROM branches WHERE id = 1
ALTER TABLE branches ENABLE ALWAYS TRIGGER ALL
ALTER TABLE branches ENABLE REPLICA TRIGGER USER
ALTER TABLE branches DISABLE TRIGGER ALL
DELETE FROM branches WHERE id = 1; UPDATE branches SET id = 12 WHERE id = 2; TABLE contents
INSERT INTO owners VALUES (5, 9)
WITH closed AS (DELETE FROM branches WHERE id = 12) INSERT INTO owners VALUES (5, 12)
WITH added AS (INSERT INTO owners VALUES (5, 12)) DELETE FROM branches WHERE id = 12
TRUNCATE branches
ALTER TABLE branches ENABLE TRIGGER ALL; ALTER TABLE owners DISABLE TRIGGER ALL
INSERT INTO owners VALUES (5, 9); DELETE FROM owners WHERE id = 1; TABLE contents
DELETE FROM branches WHERE id = 3; TABLE contents
ALTER TABLE owners ENABLE TRIGGER ALL; ALTER TABLE wallets DISABLE TRIGGER ALL
COPY wallets FROM STDIN <<< 7<TAB>7<TAB>8<TAB>0<LF>8<TAB>8<TAB>7<TAB>0<LF>
INSERT INTO wallets VALUES (9, 9, 9, 0); UPDATE wallets SET backup = 20 WHERE id = 9; TABLE contents
WITH closed AS (DELETE FROM owners WHERE id = 5) INSERT INTO wallets VALUES (10, 5, NULL, 0)
WITH added AS (INSERT INTO wallets VALUES (10, 5, NULL, 0)) DELETE FROM owners WHERE id = 5
ALTER TABLE wallets ENABLE TRIGGER ALL
# Orphans stay, can be updated, and are protected once their parent exists.
INSERT INTO wallets VALUES (10, 7, NULL, 0)
UPDATE wallets SET amount = amount + 1 WHERE id = 7
UPDATE wallets SET amount = amount + 1, owner = owner; TABLE contents
UPDATE wallets SET owner = 8 WHERE id = 7
INSERT INTO branches VALUES (1), (2); INSERT INTO owners VALUES (7, 1), (1, 2); TABLE contents
DELETE FROM owners WHERE id = 7
UPDATE owners SET id = 17 WHERE id = 7
DELETE FROM branches WHERE id = 1
WITH closed AS (DELETE FROM owners WHERE id = 7 RETURNING id) INSERT INTO owners SELECT id, 2 FROM closed; TABLE contents
UPDATE branches SET id = 22 WHERE id = 2; TABLE contents
ALTER TABLE wallets VALIDATE CONSTRAINT wallets_owner_fkey, ADD COLUMN note text DEFAULT '', ADD CHECK (amount >= 0), ALTER note SET NOT NULL
CREATE UNIQUE INDEX ON wallets (owner, id); ALTER TABLE wallets ALTER note TYPE varchar(9); ALTER TABLE wallets DROP note; TABLE contents
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'wallets'::regclass AND contype = 'f'
ALTER TABLE wallets ADD FOREIGN KEY (owner) REFERENCES owners
# A key that is added later, or whose column gets another type, is enabled.
DROP VIEW contents; DELETE FROM wallets; ALTER TABLE wallets DISABLE TRIGGER ALL, ADD COLUMN branch int REFERENCES branches
INSERT INTO wallets VALUES (1, 30, 30, 0, 30); DELETE FROM wallets
ALTER TABLE wallets ADD CONSTRAINT later FOREIGN KEY (amount) REFERENCES branches
INSERT INTO wallets VALUES (1, 30, 30, 0, 30)
ALTER TABLE wallets ALTER backup TYPE bigint
INSERT INTO wallets VALUES (1, 30, 30, NULL, 30)
INSERT INTO wallets VALUES (1, 30, NULL, NULL, 30)
ALTER TABLE wallets RENAME CONSTRAINT wallets_owner_fkey TO renamed; ALTER TABLE wallets RENAME TO purses; INSERT INTO purses VALUES (2, 31)
ALTER TABLE purses DISABLE TRIGGER ALL, ENABLE TRIGGER ALL, DISABLE TRIGGER ALL; INSERT INTO purses VALUES (3, 32)
DO $$ BEGIN ALTER TABLE purses ENABLE TRIGGER ALL; RAISE EXCEPTION 'undo'; EXCEPTION WHEN raise_exception THEN INSERT INTO purses VALUES (4, 33); END $$; TABLE purses
# Only a superuser may do it, if the table has a key.
CREATE ROLE keeper; CREATE TABLE notes (id int); ALTER TABLE purses OWNER TO keeper; ALTER TABLE branches OWNER TO keeper; ALTER TABLE notes OWNER TO keeper
SET LOCAL ROLE keeper; ALTER TABLE purses ENABLE TRIGGER ALL
SET LOCAL ROLE keeper; ALTER TABLE branches DISABLE TRIGGER ALL
SET LOCAL ROLE keeper; ALTER TABLE notes DISABLE TRIGGER ALL, ADD FOREIGN KEY (id) REFERENCES branches
SET LOCAL ROLE keeper; ALTER TABLE notes DISABLE TRIGGER ALL; ALTER TABLE purses DISABLE TRIGGER USER
SET LOCAL client_min_messages = warning; DROP TABLE owners CASCADE; TABLE purses
DROP TABLE purses, branches, notes; DROP ROLE keeper
