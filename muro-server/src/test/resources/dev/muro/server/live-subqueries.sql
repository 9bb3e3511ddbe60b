# A written ARRAY(query) keeps all its rows under ANY and ALL.
SELECT 2 = ANY (ARRAY(SELECT generate_series(1, 3))), 2 <> ALL (ARRAY(SELECT generate_series(1, 3))), 2 = SOME ((ARRAY(SELECT generate_series(1, 3))))
SELECT g, g = ANY (ARRAY(SELECT nullif(h, 4) FROM generate_series(1, 5) h)), g <> ALL (ARRAY(SELECT h FROM generate_series(1, g + 1) h)) FROM generate_series(0, 6) g
SELECT g, g <> ANY (ARRAY(SELECT 2)), g = ALL (ARRAY(SELECT 2)), g > ALL (ARRAY(SELECT generate_series(1, 2))), g <> ANY (SELECT 2), g = ALL (SELECT 2), g < ANY (SELECT generate_series(1, 2)) FROM generate_series(1, 3) g
SELECT 'b' LIKE ANY (ARRAY(SELECT unnest('{a,b,c}'::text[]))), 'b' LIKE ANY (SELECT unnest('{a,b,c}'::text[])), 2 != ALL (SELECT generate_series(1, 3))
CREATE TABLE closable (id int PRIMARY KEY)
INSERT INTO closable SELECT generate_series(1, 10)
DELETE FROM closable WHERE id <> ALL (ARRAY(SELECT generate_series(1, 9)))
# Each run of this subquery looks up many keys, and must release their memory.
CREATE TABLE payees (id int PRIMARY KEY, holder text)
CREATE TABLE payments (payer_id int, id int, payee_id int, memo text, PRIMARY KEY (payer_id, id))
INSERT INTO payees SELECT g, 'holder ' || g FROM generate_series(1, 20000) g
INSERT INTO payments SELECT 1 + g % 10, g, 1 + g / 10 % 100, repeat(md5(g::text), 8) FROM generate_series(1, 3000) g
ANALYZE payees
ANALYZE payments
SELECT (SELECT payee.holder FROM payments p JOIN payees payee ON payee.id = p.payee_id WHERE p.payer_id = a.id ORDER BY p.id DESC LIMIT 1) FROM payees a WHERE a.id <= 10
