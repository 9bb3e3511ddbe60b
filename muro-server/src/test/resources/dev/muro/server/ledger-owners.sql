# Whose privileges and search path the stored code runs with.
CREATE ROLE vendor; CREATE ROLE clerk; CREATE SCHEMA vendor AUTHORIZATION vendor; CREATE SCHEMA clerk AUTHORIZATION clerk;
  GRANT USAGE ON SCHEMA vendor TO clerk; GRANT ALL ON SCHEMA clerk TO vendor;
  CREATE TABLE pins (pin text); INSERT INTO pins VALUES ('4711');
  CREATE TABLE branches (id int PRIMARY KEY); INSERT INTO branches SELECT generate_series(1, 20); GRANT ALL ON branches TO vendor, clerk
# A SECURITY DEFINER trigger function runs as its owner, for every kind of trigger.
SET ROLE vendor; CREATE TABLE notes (id int PRIMARY KEY, author text); GRANT ALL ON notes TO clerk;
  CREATE FUNCTION sign() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$
  BEGIN RAISE NOTICE '% % as % in %', TG_WHEN, TG_OP, current_user, current_schema; RETURN NEW; END $$;
  CREATE TRIGGER a BEFORE INSERT OR UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION sign();
  CREATE TRIGGER b AFTER INSERT OR DELETE OR TRUNCATE ON notes EXECUTE FUNCTION sign();
  CREATE CONSTRAINT TRIGGER c AFTER UPDATE ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION sign()
SET ROLE clerk; INSERT INTO vendor.notes VALUES (1)
COPY vendor.notes (id) FROM STDIN <<< 2<LF>
MERGE INTO vendor.notes USING (VALUES (1), (3)) s (n) ON id = n WHEN MATCHED THEN UPDATE SET author = 'x' WHEN NOT MATCHED THEN INSERT VALUES (n)
TRUNCATE vendor.notes
SET ROLE vendor; CREATE OR REPLACE FUNCTION sign() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN NEW.author := (TABLE pins); RETURN NEW; END $$
INSERT INTO notes VALUES (1) RETURNING author
CREATE OR REPLACE FUNCTION sign() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN ALTER ROLE vendor SUPERUSER; RETURN NEW; END $$
INSERT INTO notes VALUES (1)
RESET ROLE; ALTER TABLE vendor.notes RENAME TO memos; ALTER TABLE vendor.memos ADD title text
INSERT INTO vendor.memos VALUES (1)
DROP TABLE vendor.memos
# The triggers of a TRUNCATE in a SECURITY DEFINER routine run as its owner.
SET ROLE vendor; CREATE TABLE drafts (id int);
  CREATE FUNCTION report() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN RAISE NOTICE '% % % as %, depth %', TG_WHEN, TG_OP, TG_TABLE_NAME, current_user, pg_trigger_depth(); RETURN coalesce(NEW, OLD); END $$;
  CREATE TRIGGER a BEFORE TRUNCATE ON drafts EXECUTE FUNCTION report(); CREATE TRIGGER b AFTER TRUNCATE ON drafts EXECUTE FUNCTION report();
  CREATE PROCEDURE clear_drafts() SECURITY DEFINER LANGUAGE plpgsql AS $$
  BEGIN TRUNCATE vendor.drafts; INSERT INTO drafts VALUES (1); ALTER TABLE drafts ADD author text DEFAULT current_user CHECK (author = current_user);
  CREATE TABLE copies AS SELECT current_user AS creator, author FROM drafts; END $$
RESET ROLE; CALL vendor.clear_drafts()
SELECT *, (SELECT tableowner FROM pg_tables WHERE tablename = 'copies') FROM vendor.copies
# An action evaluates defaults, checks, domains and conditions as the owner of the table that it changes.
SET ROLE vendor; CREATE SEQUENCE numbers START 2; CREATE DOMAIN own_int AS int CHECK (current_user = 'vendor');
  CREATE FUNCTION choose_branch() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'default as %', current_user; RETURN 20; END $$;
  CREATE TABLE terminals (id int PRIMARY KEY CHECK (current_user = 'vendor'),
  branch int DEFAULT choose_branch() REFERENCES branches ON DELETE SET DEFAULT ON UPDATE CASCADE);
  INSERT INTO terminals SELECT i, i FROM generate_series(1, 9) i;
  CREATE TABLE printers (branch own_int REFERENCES branches ON DELETE SET NULL ON UPDATE CASCADE); INSERT INTO printers VALUES (1), (2);
  CREATE TRIGGER a BEFORE UPDATE ON terminals FOR EACH ROW WHEN (current_user = 'vendor' AND pg_trigger_depth() = 1) EXECUTE FUNCTION report();
  CREATE TRIGGER b AFTER UPDATE ON terminals FOR EACH ROW WHEN (current_user = 'vendor') EXECUTE FUNCTION report();
  CREATE TRIGGER c BEFORE UPDATE ON terminals WHEN (current_user = 'vendor') EXECUTE FUNCTION report();
  CREATE TRIGGER d AFTER UPDATE ON terminals WHEN (current_user = 'vendor') EXECUTE FUNCTION report()
SET ROLE clerk; DELETE FROM branches WHERE id = 1
UPDATE branches SET id = 102 WHERE id = 2
MERGE INTO branches USING (VALUES (3)) s (n) ON id = n WHEN MATCHED THEN DELETE
SET ROLE vendor; CREATE OR REPLACE FUNCTION choose_branch() RETURNS int LANGUAGE plpgsql AS $$ BEGIN ALTER ROLE vendor SUPERUSER; RETURN 20; END $$
RESET ROLE; DELETE FROM branches WHERE id = 4
ALTER TABLE vendor.terminals ALTER branch SET DEFAULT nextval('vendor.numbers') + 15
SET ROLE clerk; DELETE FROM branches WHERE id = 4
RESET ROLE; REVOKE ALL ON SEQUENCE vendor.numbers FROM vendor
DELETE FROM branches WHERE id = 5
# The owner needs the privileges of the action, even if it finds no row.
CREATE FUNCTION pay_out() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO public.pins VALUES (1) RETURNING 20';
  REVOKE ALL ON FUNCTION pay_out FROM PUBLIC; ALTER TABLE vendor.terminals ALTER branch SET DEFAULT pay_out()
DELETE FROM branches WHERE id = 5
GRANT EXECUTE ON FUNCTION pay_out TO vendor
SET ROLE clerk; DELETE FROM branches WHERE id = 5
RESET ROLE; REVOKE UPDATE ON vendor.terminals FROM vendor
DELETE FROM branches WHERE id = 15
GRANT UPDATE (branch) ON vendor.terminals TO vendor; REVOKE SELECT ON vendor.terminals FROM vendor
UPDATE branches SET id = 106 WHERE id = 6
GRANT SELECT (branch) ON vendor.terminals TO vendor
UPDATE branches SET id = 106 WHERE id = 6
CREATE TABLE vendor.keys (branch int REFERENCES branches ON DELETE CASCADE); ALTER TABLE vendor.keys OWNER TO vendor; REVOKE DELETE ON vendor.keys FROM vendor
DELETE FROM branches WHERE id = 15
SELECT *, (SELECT count(*) FROM pins), (SELECT rolsuper FROM pg_roles WHERE rolname = 'vendor') FROM vendor.terminals
# In every search path, $user is current_user.
CREATE TABLE limits AS SELECT 1 AS amount; GRANT SELECT ON limits TO PUBLIC; SET ROLE clerk; CREATE TABLE limits AS SELECT 2.5 AS amount; GRANT SELECT ON limits TO PUBLIC;
  SET ROLE vendor; CREATE TABLE limits AS SELECT 'three'::text AS amount; GRANT SELECT ON limits TO PUBLIC;
  CREATE FUNCTION as_caller() RETURNS text LANGUAGE plpgsql AS $$ DECLARE v limits.amount%TYPE; BEGIN SELECT amount INTO v FROM limits; RETURN v || current_schema; END $$;
  CREATE FUNCTION as_owner() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT amount || vendor.as_caller() FROM limits';
  CREATE FUNCTION with_path() RETURNS text SET search_path FROM CURRENT LANGUAGE sql AS 'SELECT amount || vendor.as_caller() || vendor.as_owner() FROM limits';
  CREATE FUNCTION with_both() RETURNS text SECURITY DEFINER SET search_path = "$user" LANGUAGE sql AS 'SELECT amount || ''limits''::regclass::text FROM limits';
  CREATE FUNCTION set_path() RETURNS text SECURITY DEFINER SET search_path = public LANGUAGE plpgsql AS $$
  BEGIN PERFORM set_config('search_path', '"$user"', true); RETURN (TABLE limits); END $$
SET ROLE clerk; SELECT vendor.as_caller(), vendor.as_owner(), vendor.with_path(), vendor.with_both(), vendor.set_path()
RESET ROLE; SELECT vendor.as_caller(), vendor.as_owner(), vendor.with_path(), vendor.with_both(), vendor.set_path()
SET client_min_messages = warning; DROP SCHEMA vendor, clerk CASCADE; DROP FUNCTION pay_out; DROP TABLE pins, branches, limits; DROP ROLE vendor, clerk; RESET client_min_messages
