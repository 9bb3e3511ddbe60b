CREATE TABLE members (a int, b int, c int, deleted bool DEFAULT false, state text DEFAULT 'new'); INSERT INTO members VALUES (1, 1, 1)
CREATE UNIQUE INDEX ON members (a) WHERE NOT deleted; CREATE UNIQUE INDEX ON members (b) WHERE state IN ('new', 'open')
CREATE UNIQUE INDEX ON members (c) WHERE NOT state = 'closed'
INSERT INTO members VALUES (1) ON CONFLICT (a) WHERE deleted = false DO NOTHING
INSERT INTO members VALUES (1) ON CONFLICT (a) WHERE true <> deleted DO NOTHING
INSERT INTO members VALUES (1) ON CONFLICT (a) WHERE deleted = true DO NOTHING
INSERT INTO members (b) VALUES (1) ON CONFLICT (b) WHERE state IN ('open', 'new') DO NOTHING
INSERT INTO members (b) VALUES (1) ON CONFLICT (b) WHERE state = 'open' OR 'new' = state DO NOTHING
INSERT INTO members (b) VALUES (1) ON CONFLICT (b) WHERE state IN ('open', 'closed') DO NOTHING
INSERT INTO members (c) VALUES (1) ON CONFLICT (c) WHERE state <> 'closed' DO NOTHING
DROP TABLE members
