SET client_min_messages = warning
CREATE SCHEMA vault; CREATE TABLE vault.books (id int PRIMARY KEY); CREATE SEQUENCE vault.numbers; CREATE TABLE books (id int PRIMARY KEY, balance int);
  CREATE FUNCTION warn() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING '%', TG_TABLE_SCHEMA; RETURN NULL; END $$;
  CREATE CONSTRAINT TRIGGER late AFTER INSERT ON books DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION warn();
  CREATE CONSTRAINT TRIGGER late AFTER INSERT ON vault.books DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION warn()
# A constraint's name is resolved in one schema.
DO $$ BEGIN INSERT INTO books VALUES (1, 0); INSERT INTO vault.books VALUES (1); SET CONSTRAINTS vault.late IMMEDIATE; RAISE WARNING 'between'; SET CONSTRAINTS ALL IMMEDIATE; END $$
DO $$ BEGIN INSERT INTO vault.books VALUES (2); INSERT INTO books VALUES (2, 0); SET CONSTRAINTS late IMMEDIATE; RAISE WARNING 'between'; SET CONSTRAINTS ALL IMMEDIATE; END $$
DO $$ BEGIN SET CONSTRAINTS vault.missing IMMEDIATE; END $$
# An update fails for a row that violates an unvalidated check in another column.
ALTER TABLE books ADD CHECK (id > 1) NOT VALID
UPDATE books SET balance = 5 WHERE id = 1
UPDATE books SET balance = balance + 1 WHERE id = 1
UPDATE books SET balance = balance + 1 WHERE id = 2
# A privilege on an object is void without USAGE on its schema.
CREATE ROLE clerk; GRANT ALL ON vault.books, vault.numbers TO clerk; CREATE SCHEMA desk AUTHORIZATION clerk; CREATE TABLE vault.drafts (id int);
  ALTER TABLE vault.drafts OWNER TO clerk; CREATE VIEW ids AS TABLE vault.books; GRANT SELECT ON ids TO clerk; SET ROLE clerk
TRUNCATE vault.books
SELECT nextval('vault.numbers')
CREATE VIEW desk.ids AS TABLE vault.books
CREATE FUNCTION desk.count_books() RETURNS bigint RETURN (SELECT count(*) FROM vault.books)
CREATE TABLE desk.notes (book int REFERENCES vault.books)
CREATE TRIGGER early BEFORE INSERT ON vault.books EXECUTE FUNCTION warn()
ALTER TABLE vault.drafts ADD note text
DROP TABLE vault.drafts
CREATE VIEW desk.ids AS TABLE ids; TABLE desk.ids
MERGE INTO books USING ids ON true WHEN MATCHED THEN DELETE
RESET ROLE; DROP VIEW ids CASCADE; DROP TABLE books, vault.books, vault.drafts; DROP SEQUENCE vault.numbers; DROP SCHEMA vault, desk; DROP FUNCTION warn; DROP ROLE clerk
