SELECT 'abc' ~ '^a.c$', 'ABC' ~* '[[:lower:]]+', 'a' !~ 'b', 'a b' ~ '\mb\M', E'a\n' ~ 'a$', 'a{' ~ 'a{', 'a]' ~ '[]x]', 'abc' SIMILAR TO '%(b|d)_', 'a.c' NOT SIMILAR TO 'a.', substring('foobar' from 'o(.)a'), 'ab' ~ ANY ('{x,b$}'), 'n1'::name ~ '1'
SELECT regexp_replace('a1b22', '(\d)+', '<\1\&\\>', 'g'), regexp_replace('aA', 'a', '$', 'i'), regexp_match('ab', '(a)(x)?'), regexp_split_to_array('a  b ', '\s+'), regexp_split_to_array('abc', ''), regexp_like('a', 'A', 'i'), regexp_count('abab', 'b'), regexp_substr('a12', '\d+')
SELECT regexp_matches('a1b2', '(\w)(\d)', 'g'), regexp_split_to_table('x,y,z', ','), string_to_table('p q', ' ')
SELECT 'a' ~ '('
SELECT regexp_match('a', 'a', 'g')
SELECT format('%s|%5s|%-5s|%I|%L|%L|%1$s|%%', 1.50, true, 'é', 'A b', 'it''s', NULL), quote_ident('user'), quote_ident('a1'), quote_literal('a\b'), quote_nullable(NULL), quote_literal(1), initcap('hi THERE-x1y'), translate('abca', 'ab', 'x'), overlay('abcdef' placing 'XY' from 2 for 3), to_hex(-1), bit_length('é'), num_nulls(1, NULL)
SELECT format('%s')
SELECT encode('a\000\\', 'escape'), encode('abcd', 'base64'), decode('YWJjZA==', 'base64'), encode(sha256('a'), 'hex'), decode('0aFF', 'hex'), 2 BETWEEN SYMMETRIC 3 AND 1
SELECT decode('YWJjZA=', 'base64')
SELECT decode('YQ==YWJj', 'base64'), decode('YWI=YQ==', 'base64')
SELECT 10000 ^ 0.25, power(100.00, 0.9999999999), 0.001 ^ 0.333333333333
SELECT x, exp(x), ln(x), log(x), log(2, x), power(x, 0.37), 1.05 ^ (x / 7) FROM unnest('{0.003,0.5,1,1.04,2.000,12.5,99}'::numeric[]) x
SELECT ln(0.0)
SELECT gcd(12, -18), lcm(4, 6), lcm(0, 0), factorial(20), min_scale(1.500), width_bucket(5.35, 0.024, 10.06, 5), width_bucket(-1::float8, 0, 1, 2), width_bucket(0, 10, 0, 5), degrees(pi()), cbrt(8), atan2(0, 1), acos(1)
SELECT id, age(at, day), age(day, '2024-02-29 13:00'), date_bin('7 hours', at, '2027-01-03'), justify_interval(at - day), justify_days(qty * interval '-11 days'), justify_hours(interval '1 day' - qty * interval '7 hours') FROM entries
SELECT make_time(1, 2, 3.5), make_timestamp(2027, 1, 2, 3, 4, 5), make_timestamptz(2027, 7, 2, 3, 4, 5, 'Europe/Zurich'), make_interval(1, 2, 3, 4, 5, 6, 7.5), timestamptz '2027-01-01+00' AT TIME ZONE interval '2 hours', isfinite(now())
SELECT to_char(at, 'YYYY-MM-DD"T"HH24:MI:SS.MS US TZ OF'), to_char(day, 'FMDay, FMDDth Month yy|DY mon|Q WW IW IYYY ID D DDD W J CC AD'), to_char(at::timestamp, 'HH12 am FMHH P.M. SSSS FF2') FROM entries WHERE id IN (1, 9)
SELECT to_char(interval '1 year 2 months 3 days 30:04:05', 'YYYY MM DD HH24:MI:SS'), to_char(time '13:14', 'HH:MI PM'), to_char(now(), '')
SELECT to_date('05 Dec 2000', 'DD Mon YYYY'), to_date('20270131', 'YYYYMMDD'), to_date('1.2.69', 'DD/MM/YY'), to_date('2027 060', 'YYYY DDD'), to_date('2027', 'YYYY-MM'), to_timestamp('March 3rd 2027 1:02:03.4 pm -02:30', 'Month DDth YYYY HH:MI:SS.MS AM TZH:TZM')
SELECT to_date('2027-02-30', 'YYYY-MM-DD')
SELECT to_date('x', 'MM')
SELECT x, to_char(x, '9,999.99'), to_char(x, 'FM9G999D99'), to_char(x, '0099') FROM unnest('{0,0.5,-0.001,-12,1234.567,99999}'::numeric[]) x
SELECT x, to_char(x, 'S990.00'), to_char(x, '999S'), to_char(x, '999.9MI'), to_char(x, 'FM990.00MI'), to_char(x, '999PR'), to_char(x, '"CHF "L999') FROM unnest('{0,0.5,-12,123.456}'::numeric[]) x
SELECT to_char(7, 'FM000'), to_char(1.25::float8, '9.99'), to_number('12,454.8-', '99G999D9S'), to_number('-1,234.50', '9,999.99'), to_number('$12', 'L999'), to_number('1.5', '999.99')
