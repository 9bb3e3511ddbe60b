SELECT uuid_nil()
SELECT public.uuid_nil()
SELECT 'a'::text % 'b'
CREATE EXTENSION IF NOT EXISTS plpgsql WITH SCHEMA pg_catalog
CREATE EXTENSION "uuid-ossp" SCHEMA missing
CREATE EXTENSION IF NOT EXISTS "uuid-ossp" WITH SCHEMA public; SELECT uuid_nil()
CREATE EXTENSION IF NOT EXISTS "uuid-ossp"
CREATE EXTENSION "uuid-ossp"
CREATE EXTENSION pgcrypto; SELECT 1 / 0
SELECT digest('a', 'md5')
CREATE EXTENSION pgcrypto CASCADE
CREATE EXTENSION pg_trgm
COMMENT ON EXTENSION pg_trgm IS 'names'
SELECT extname, extnamespace FROM pg_extension ORDER BY 1
SELECT description FROM pg_extension e JOIN pg_description d ON d.objoid = e.oid AND d.classoid = 'pg_extension'::regclass WHERE extname = 'pg_trgm'
SELECT uuid_generate_v3(uuid_ns_dns(), 'ä.example'), public.uuid_generate_v5(uuid_ns_url(), {{x}}), uuid_ns_oid(), uuid_ns_x500()
SELECT substr(uuid_generate_v1()::text, 15, 3), substr(uuid_generate_v1mc()::text, 15, 1), uuid_generate_v4() = uuid_generate_v4(), public.gen_random_uuid() = pg_catalog.gen_random_uuid()
SELECT digest('ä', a), digest('\x00'::bytea, a), hmac('data', '', a), hmac('\x01'::bytea, repeat('k', 200)::bytea, a) FROM unnest('{md5,sha1,SHA224,sha-256,sha384,sha512,sha3-256}'::text[]) a
SELECT digest('a', 'crc')
SELECT length(gen_random_bytes(16)), left(gen_salt('bf'), 7), length(gen_salt('bf', 4))
SELECT gen_random_bytes(0)
SELECT gen_salt('bf', 3)
SELECT crypt(p, '$2a$04$abcdefghijklmnopqrstuv') FROM unnest(ARRAY['', 'pässword', repeat('x', 71), repeat('xy', 50)]) p
SELECT crypt('a', '$2a$04$short')
CREATE TABLE people (id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), name text, hash text)
CREATE UNIQUE INDEX ON people (digest(name, 'sha1'))
INSERT INTO people (name, hash) SELECT n, crypt(n, gen_salt('bf', 4)) FROM unnest('{Müller,MÜLLER-Lüdenscheid,Mueller,Miller,"o''Mill 2",""}'::text[]) n
COPY people (name) FROM STDIN <<< Moller<LF>
INSERT INTO people (name) VALUES ('Miller') ON CONFLICT DO NOTHING
SELECT name FROM people WHERE hash = crypt({{Miller}}, hash)
CREATE VIEW matches AS SELECT name, name <-> 'müller' distance FROM people WHERE name % 'müller'
SELECT * FROM matches ORDER BY distance, name
SELECT a.name, b.name, similarity(a.name, b.name), 7 % 4 FROM people a, people b
SET pg_trgm.similarity_threshold = 0.5
SELECT *, show_limit(), show_trgm('Cat, a_b!') FROM matches ORDER BY distance, name
RESET pg_trgm.similarity_threshold
SET search_path = ''
SELECT uuid_nil()
SELECT public.uuid_nil(), count(*) FROM public.matches
RESET search_path
DROP EXTENSION "uuid-ossp"
DROP EXTENSION pgcrypto
DROP EXTENSION pg_trgm
DROP VIEW matches
DROP TABLE people
DROP EXTENSION "uuid-ossp", pgcrypto, pg_trgm
DROP EXTENSION IF EXISTS pgcrypto
DROP EXTENSION pgcrypto
