# Existing rows get the default of ADD COLUMN, and later rows that of SET DEFAULT.
CREATE TABLE members (id int PRIMARY KEY)
INSERT INTO members VALUES (1), (2)
ALTER TABLE members ADD pays_fee boolean NOT NULL DEFAULT false, ALTER pays_fee SET DEFAULT true
ALTER TABLE members ALTER bonus SET DEFAULT 50, ADD bonus int
CREATE SEQUENCE tickets
ALTER TABLE members ADD ticket bigint DEFAULT CASE WHEN nextval('tickets') > 1 THEN 9 END, ALTER ticket SET DEFAULT 0
ALTER TABLE members ADD tier int DEFAULT 1, ALTER tier SET DEFAULT 2; INSERT INTO members VALUES (3)
TABLE members
# Clauses that drop run first.
ALTER TABLE members ALTER tier SET NOT NULL, ALTER tier DROP NOT NULL, ALTER tier SET DEFAULT 7, ALTER tier DROP DEFAULT
INSERT INTO members VALUES (4) RETURNING tier
UPDATE members SET tier = NULL WHERE id = 4
ALTER TABLE members ADD rank int DEFAULT 1, ALTER rank DROP DEFAULT
# A rewrite does not evaluate the checks that its table already has.
CREATE TABLE offers (id int PRIMARY KEY, expires_at timestamptz CHECK (expires_at::date > '2027-01-01'))
INSERT INTO offers VALUES (1, '2027-01-02 01:00+00')
SET timezone = 'America/New_York'
CREATE INDEX ON offers (expires_at)
ALTER TABLE offers ADD rate int DEFAULT 3
SET timezone = 'UTC'
# A renamed table frees the names of its hidden indexes.
CREATE TABLE audit_log (message text)
ALTER TABLE audit_log RENAME TO audit_log_2026
CREATE TABLE audit_log (message text)
# A sequence is not dropped under a default or a view.
CREATE TABLE invoices (id serial)
CREATE TABLE credit_notes (id int DEFAULT nextval('invoices_id_seq'), ticket int DEFAULT nextval('tickets'))
DROP TABLE invoices
SET client_min_messages = warning
DROP TABLE invoices CASCADE
DROP SEQUENCE tickets
DROP SEQUENCE tickets CASCADE
INSERT INTO credit_notes DEFAULT VALUES RETURNING *
# Generated names have at most 63 bytes, and the constraints of a table have distinct names.
CREATE TABLE standing_order_instructions_of_members (customer_account_number_at_head_office serial, bénéficiaire int, UNIQUE (bénéficiaire, customer_account_number_at_head_office))
CREATE INDEX ON standing_order_instructions_of_members (customer_account_number_at_head_office)
CREATE INDEX ON standing_order_instructions_of_members (customer_account_number_at_head_office, bénéficiaire)
SELECT relname::text FROM pg_class WHERE relname LIKE 'standing%'
ALTER TABLE members ADD CONSTRAINT one_id UNIQUE (id)
ALTER TABLE members ADD CONSTRAINT one_id CHECK (id > 0)
