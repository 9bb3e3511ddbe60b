\ir 0.3.0-logged.sql
INSERT INTO mandates (account_id) VALUES (25);
INSERT INTO events VALUES ('closed');
