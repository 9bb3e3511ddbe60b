\d
\dt
\di
\ds
\dv
\df
\dT
\d customers
\d accounts
\d postings
\d notes
\d balances
\d postings_account_id_day_idx
\d accounts_id_seq
\d missing
\l muro
COPY (SELECT * FROM customers ORDER BY id) TO STDOUT;
COPY (SELECT * FROM customers ORDER BY id) TO STDOUT (FORMAT csv, HEADER, DELIMITER ';');
COPY (SELECT * FROM notes ORDER BY 1) TO STDOUT CSV;
\copy postings (term, day) to stdout
COPY (INSERT INTO accounts (customer_id, balance) VALUES (3, 1) RETURNING id, status) TO STDOUT;
SELECT deposit(1, 2.5), nextval('batch_numbers'), to_regclass('missing'), 'public.accounts'::regclass, 'account_status'::regtype;
SELECT obj_description('accounts'::regclass, 'pg_class'), col_description('accounts'::regclass, 3);
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1;
SELECT table_name, ordinal_position, column_name, column_default, is_nullable, data_type, character_maximum_length, numeric_precision,
  numeric_scale, datetime_precision, udt_name, identity_generation FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2;
SELECT constraint_name, ordinal_position, constraint_type, column_name FROM information_schema.table_constraints
  JOIN information_schema.key_column_usage USING (constraint_schema, constraint_name) WHERE constraint_schema = 'public' ORDER BY 1, 2;
SELECT sequence_name, start_value, maximum_value, increment FROM information_schema.sequences ORDER BY 1;
SELECT indexname, indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1;
SELECT enumlabel FROM pg_enum ORDER BY enumsortorder;
BEGIN;
CREATE TABLE drafts (id int);
\dt drafts
ROLLBACK;
