SELECT * FROM accounts WHERE id < 3 ORDER BY id;
SELECT id FROM accounts WHERE regexp_replace(name, '(.)\1', '\1', 'g') = 'name c';
SELECT booked, amount, note FROM postings WHERE account_id = 2 ORDER BY booked DESC LIMIT 3;
SELECT count(*), sum(amount) FROM postings;
