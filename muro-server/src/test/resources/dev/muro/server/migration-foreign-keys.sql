# A partial index does not prove that no row references a key.
CREATE TABLE accounts (id int PRIMARY KEY)
CREATE TABLE postings (id int PRIMARY KEY, account_id int REFERENCES accounts, is_pending boolean)
CREATE INDEX ON postings (account_id) WHERE is_pending
INSERT INTO accounts VALUES (1), (2), (3)
INSERT INTO postings VALUES (1, 1, false), (2, NULL, true)
DELETE FROM accounts WHERE id = 1
UPDATE accounts SET id = 9 WHERE id = 1
DELETE FROM accounts WHERE id = 2
CREATE INDEX ON postings (account_id) WHERE account_id IS NOT NULL
DELETE FROM accounts WHERE id = 1
DELETE FROM accounts WHERE id = 3
# A new foreign key is validated although its statement gives the target another clustering path.
CREATE TABLE branches (id int PRIMARY KEY)
CREATE TABLE employees (id int PRIMARY KEY, branch_id int NOT NULL REFERENCES branches, manager_id int)
INSERT INTO branches VALUES (1)
INSERT INTO employees VALUES (1, 1, 99)
ALTER TABLE employees ALTER branch_id DROP NOT NULL, ADD FOREIGN KEY (manager_id) REFERENCES employees
INSERT INTO employees VALUES (99, 1, 99)
ALTER TABLE employees ALTER branch_id DROP NOT NULL, ADD FOREIGN KEY (manager_id) REFERENCES employees
DELETE FROM employees WHERE id = 99
CREATE TABLE holders (id int PRIMARY KEY, branch_id int NOT NULL REFERENCES branches, main_card_id int)
CREATE TABLE cards (id int PRIMARY KEY, holder_id int NOT NULL REFERENCES holders)
INSERT INTO holders VALUES (1, 1, 99)
ALTER TABLE holders DROP CONSTRAINT holders_branch_id_fkey, ADD FOREIGN KEY (main_card_id) REFERENCES cards
ALTER TABLE holders DROP CONSTRAINT holders_branch_id_fkey, ADD FOREIGN KEY (main_card_id) REFERENCES cards; SELECT 1
INSERT INTO cards VALUES (99, 1)
ALTER TABLE holders DROP CONSTRAINT holders_branch_id_fkey, ADD FOREIGN KEY (main_card_id) REFERENCES cards
DELETE FROM cards
# A foreign key needs a declared unique index, although a clustering path has the same columns.
CREATE TABLE tellers (id int PRIMARY KEY, branch_id int NOT NULL REFERENCES branches)
CREATE TABLE logins (branch_id int, teller_id int)
ALTER TABLE logins ADD FOREIGN KEY (branch_id, teller_id) REFERENCES tellers (branch_id, id)
CREATE UNIQUE INDEX tellers_by_branch ON tellers (branch_id, id)
ALTER TABLE logins ADD FOREIGN KEY (branch_id, teller_id) REFERENCES tellers (branch_id, id)
DROP INDEX tellers_by_branch
ALTER TABLE tellers ALTER branch_id DROP NOT NULL
INSERT INTO tellers VALUES (1, 1)
INSERT INTO logins VALUES (1, 1)
# Different enum types cannot reference each other.
CREATE TYPE color AS ENUM ('red'); CREATE TYPE shape AS ENUM ('round'); CREATE TABLE colors (name color PRIMARY KEY)
CREATE TABLE shapes (name shape REFERENCES colors)
CREATE TABLE paints (name color REFERENCES colors)
