CREATE TYPE status AS ENUM ('pending', 'active', 'closed')
CREATE TYPE public.side AS ENUM ('debit', 'credit')
CREATE TYPE status AS ENUM ()
CREATE TABLE loans (id int PRIMARY KEY, state status NOT NULL DEFAULT 'pending', side public.side, history status[], CHECK (state <> 'closed' OR id > 1), UNIQUE (side, state))
CREATE TABLE terms (state status PRIMARY KEY, days int)
CREATE INDEX ON loans (state)
CREATE UNIQUE INDEX ON terms (days) WHERE state <> 'closed'
INSERT INTO loans VALUES (1, DEFAULT, 'credit', '{active,pending}'), ({{2}}, {{closed}}, {{debit}}, ARRAY['closed']::status[]) RETURNING id, state::text, history::text
COPY loans (id, state) FROM STDIN <<< 3<TAB>active<LF>
COPY loans (id, state) FROM STDIN <<< 4<TAB>open<LF>
INSERT INTO loans SELECT i, (ARRAY['pending', 'active', 'closed'])[1 + i % 3]::status FROM generate_series(10, 3000) i
INSERT INTO terms VALUES ('active', 1), ('pending', 2)
ANALYZE loans, terms
INSERT INTO loans VALUES (4, 'open')
INSERT INTO loans VALUES (4, {{open}})
INSERT INTO loans VALUES (4, 'active'::text)
INSERT INTO loans VALUES (4, 'debit'::side)
INSERT INTO loans VALUES (4, 'pending', 'credit')
UPDATE loans SET state = 'closed' WHERE id = 1
UPDATE terms SET days = days * 1 WHERE state = {{active}}
SELECT id FROM loans WHERE state = side
SELECT id FROM loans WHERE state = 'active'::text
SELECT state::side::text FROM loans
ALTER TYPE status ADD VALUE 'frozen' BEFORE 'closed'
ALTER TYPE status ADD VALUE 'draft' BEFORE 'pending'
ALTER TYPE status ADD VALUE 'draft'
ALTER TYPE status ADD VALUE IF NOT EXISTS 'draft'
ALTER TYPE status ADD VALUE 'x' AFTER 'missing'
UPDATE loans SET state = CASE WHEN id = 10 THEN 'draft' ELSE 'frozen'::status END WHERE id IN (10, 11)
SELECT l.state::text, count(*), max(days) FROM loans l LEFT JOIN terms USING (state) GROUP BY l.state ORDER BY l.state DESC /* ordered */
SELECT state::text FROM loans WHERE state = 'frozen'
INSERT INTO terms VALUES ('draft', 1) ON CONFLICT (days) WHERE state <> 'closed' DO NOTHING
SELECT state::text FROM loans ORDER BY loans.state LIMIT 2 /* ordered */
SELECT count(*) FILTER (WHERE state > 'active'), count(*) FILTER (WHERE state IN ('draft', 'frozen')), min(state)::text, max(side)::text, count(DISTINCT state) FROM loans
SELECT id, state = ANY (history), greatest(state, 'active')::text, coalesce(side, 'debit') || '!', to_jsonb(state), pg_typeof(history)::text, history[1]::text, nullif(state, 'active')::text FROM loans WHERE id < 4
SELECT array_agg(DISTINCT state)::text FROM loans WHERE state = ANY ({{{draft,closed} }})
SELECT u::text FROM loans, unnest(history) u WHERE u > 'pending'
CREATE FUNCTION flip(s side) RETURNS side LANGUAGE plpgsql AS $$ DECLARE r side := 'debit'; BEGIN IF s = r THEN RETURN 'credit'; END IF; RETURN r; END $$
SELECT flip('debit')::text, flip(flip('debit'))::text
COMMENT ON TYPE side IS 'of a posting'
DROP TYPE status
DROP TABLE loans, terms
DROP TYPE side
DROP FUNCTION flip
DROP TYPE IF EXISTS status, side, missing
SELECT 'debit'::side
