CREATE SCHEMA north
CREATE TABLE north.accounts (id int PRIMARY KEY, iban text NOT NULL, code text, balance int)
CREATE UNIQUE INDEX accounts_iban ON north.accounts (iban)
CREATE UNIQUE INDEX accounts_code ON north.accounts (code)
CREATE INDEX accounts_balance ON north.accounts (balance)
CREATE TABLE north.notes (body text)
CREATE TABLE north.events (body text)
CREATE TABLE north.postings (day int, amount int) PARTITION BY RANGE (day)
CREATE TABLE north.january PARTITION OF north.postings FOR VALUES FROM (1) TO (32)
CREATE TABLE north.february PARTITION OF north.postings FOR VALUES FROM (32) TO (60)
CREATE VIEW north.balances AS SELECT balance FROM north.accounts
ALTER TABLE north.accounts REPLICA IDENTITY USING INDEX accounts_iban
ALTER TABLE north.january REPLICA IDENTITY FULL
ALTER TABLE north.events REPLICA IDENTITY FULL
CREATE PUBLICATION listed FOR TABLE north.accounts, ONLY north.postings, north.notes WITH (publish = 'insert, update')
CREATE PUBLICATION rooted FOR TABLES IN SCHEMA north WITH (publish_via_partition_root, publish = 'insert')
CREATE PUBLICATION idle
CREATE TABLE north.documents (id int PRIMARY KEY, title text, body text)
CREATE PUBLICATION narrow FOR TABLE north.documents (title, id)
# Probes
SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot FROM pg_publication ORDER BY 1
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3
SELECT relid::regclass::text, attrs, qual IS NULL FROM pg_get_publication_tables('listed') ORDER BY 1
SELECT relname, relreplident, pg_relation_is_publishable(oid), pg_get_replica_identity_index(oid)::text FROM pg_class WHERE relnamespace = 'north'::regnamespace AND relkind IN ('r', 'p', 'v') ORDER BY 1
SELECT indexrelid::regclass::text FROM pg_index WHERE indisreplident
UPDATE north.notes SET body = 'a'
DELETE FROM north.notes
UPDATE north.accounts SET balance = 1
UPDATE north.january SET amount = 1
UPDATE north.february SET amount = 1
UPDATE north.postings SET amount = 1
DROP INDEX north.accounts_iban; UPDATE north.accounts SET balance = 1
ALTER TABLE north.notes REPLICA IDENTITY FULL; UPDATE north.notes SET body = 'a'
ALTER TABLE north.accounts REPLICA IDENTITY NOTHING; INSERT INTO north.accounts VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET balance = 1
ALTER TABLE north.accounts ADD note text, REPLICA IDENTITY DEFAULT; SELECT pg_get_replica_identity_index('north.accounts')::text
ALTER TABLE north.accounts REPLICA IDENTITY USING INDEX accounts_code
ALTER TABLE north.accounts REPLICA IDENTITY USING INDEX accounts_balance
ALTER TABLE north.accounts REPLICA IDENTITY USING INDEX absent
ALTER TABLE north.notes REPLICA IDENTITY USING INDEX accounts_iban
ALTER PUBLICATION listed SET (publish = 'delete'); UPDATE north.notes SET body = 'a'; DELETE FROM north.notes
ALTER PUBLICATION listed SET (publish = 'merge')
ALTER PUBLICATION listed SET (absent = 1)
ALTER PUBLICATION listed ADD TABLE north.notes
ALTER PUBLICATION listed DROP TABLE north.events
ALTER PUBLICATION listed ADD TABLE north.balances
ALTER PUBLICATION listed ADD TABLE north.absent
ALTER PUBLICATION listed ADD TABLES IN SCHEMA absent
ALTER PUBLICATION absent ADD TABLE north.notes
ALTER PUBLICATION listed DROP TABLE north.postings; ALTER PUBLICATION idle SET TABLE north.january; SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3
ALTER PUBLICATION listed RENAME TO idle
ALTER PUBLICATION listed RENAME TO renamed; DROP PUBLICATION IF EXISTS listed, idle; SELECT pubname FROM pg_publication ORDER BY 1
ALTER TABLE north.events RENAME TO logs; ALTER TABLE north.notes RENAME TO memos; SELECT tablename, relreplident FROM pg_publication_tables JOIN pg_class ON relname = tablename ORDER BY 1
DROP TABLE north.notes; CREATE TABLE north.notes (body text); UPDATE north.notes SET body = 'a'
DROP TABLE north.events; CREATE TABLE north.events (body text); SELECT relreplident FROM pg_class WHERE relname = 'events'
ALTER TABLE north.postings DETACH PARTITION north.february; SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3
TRUNCATE north.notes; UPDATE north.notes SET body = 'a'
CREATE PUBLICATION listed
CREATE PUBLICATION everything FOR ALL TABLES; CREATE TEMP TABLE scratch (a int); UPDATE scratch SET a = 1; ALTER PUBLICATION everything ADD TABLE north.notes
CREATE TEMP TABLE scratch (a int); CREATE PUBLICATION other FOR TABLE scratch
CREATE ROLE clerk; SET LOCAL ROLE clerk; CREATE PUBLICATION other
CREATE ROLE clerk; SET LOCAL ROLE clerk; DROP PUBLICATION idle
CREATE ROLE clerk; ALTER PUBLICATION idle OWNER TO clerk; DROP ROLE clerk
CREATE ROLE clerk; ALTER PUBLICATION idle OWNER TO clerk; ALTER PUBLICATION idle RENAME TO other; SELECT pg_get_userbyid(pubowner) FROM pg_publication WHERE pubname = 'other'
CREATE ROLE clerk; GRANT USAGE ON SCHEMA north TO clerk; ALTER PUBLICATION idle OWNER TO clerk; SET LOCAL ROLE clerk; ALTER PUBLICATION idle ADD TABLE north.notes
CREATE ROLE clerk; ALTER PUBLICATION idle OWNER TO clerk; SET LOCAL ROLE clerk; ALTER PUBLICATION idle ADD TABLES IN SCHEMA north
SELECT prattrs, attrs FROM pg_publication_rel, pg_get_publication_tables('narrow') WHERE prattrs IS NOT NULL
ALTER PUBLICATION narrow SET TABLE north.documents (title); INSERT INTO north.documents VALUES (1); DELETE FROM north.documents
ALTER TABLE north.documents REPLICA IDENTITY FULL; UPDATE north.documents SET body = ''
ALTER PUBLICATION narrow SET TABLE north.documents (absent)
ALTER PUBLICATION narrow SET TABLE north.documents (id, id)
ALTER PUBLICATION narrow SET TABLE north.documents (id), north.documents
ALTER PUBLICATION narrow DROP TABLE north.documents (id)
ALTER PUBLICATION narrow ADD TABLE north.postings (day)
ALTER PUBLICATION narrow ADD TABLES IN SCHEMA north
ALTER PUBLICATION narrow ADD TABLE north.january (day); ALTER TABLE north.documents RENAME TO files; ALTER TABLE north.files RENAME title TO name; ALTER TABLE north.files DROP body; SELECT * FROM pg_publication_tables WHERE pubname = 'narrow' ORDER BY 3
ALTER TABLE north.documents DROP title
ALTER TABLE north.documents DROP title CASCADE; SELECT count(*) FROM pg_publication_tables WHERE pubname = 'narrow'
