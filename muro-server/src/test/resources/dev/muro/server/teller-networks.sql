CREATE TABLE logins (address inet PRIMARY KEY, net cidr, hops inet[], CHECK (address <> '9.9.9.9'))
CREATE INDEX ON logins (net DESC)
INSERT INTO logins (address) SELECT unnest('{10.0.0.1,10.0.0.1/8,10.0.0.0/8,10.0.0.0/9,10.128.0.0/9,9.255.255.255,0.0.0.0/0,255.255.255.255,::,::1,::/0,::ffff:1.2.3.4,::1.2.3.4,::0.0.1.2,1:0:0:2:0:0:0:3,1:0:0:2:3:0:0:4,0:0:1:2:3:0:0:4/100,10:0:2:3:4:5:6:0,FE80::/10,2001:db8::1/64}'::inet[])
INSERT INTO logins VALUES ({{192.168.1.5/24}}, {{192.168.1}}, ARRAY['1.1.1.1'::inet, '2.0.0.0/8'::cidr]) RETURNING *
COPY logins FROM STDIN <<< 172.16.0.9<TAB>172.16/12<TAB>{::2}<LF>
INSERT INTO logins VALUES ('10.0.0.1/32')
INSERT INTO logins VALUES ('9.9.9.9')
UPDATE logins SET net = address WHERE net IS NULL
SELECT *, address::text, host(address), masklen(address), family(address), network(address), to_jsonb(net) FROM logins ORDER BY address
SELECT broadcast(address), netmask(net), hostmask(address), ~address, set_masklen(address, 7), set_masklen(net, 7), net::inet FROM logins ORDER BY address DESC
SELECT net FROM logins WHERE net >= '10.0.0.0/9' ORDER BY net DESC
SELECT net FROM logins WHERE net = '10.0.0.1'::cidr
SELECT net FROM logins WHERE net = '10.0.0.1/8'
SELECT address FROM logins WHERE address = {{::1}}
SELECT address FROM logins WHERE address << '10/8' ORDER BY 1
SELECT a.address << b.net, a.address <<= b.net, a.net >> b.address, a.net >>= b.net, a.net && b.net, a.address < b.net FROM logins a, logins b ORDER BY a.address, b.address
SELECT count(*) FROM logins a JOIN logins b ON a.address = b.net
SELECT net, count(*), min(address), max(net) FROM logins GROUP BY net ORDER BY net
SELECT inet '1.2.3.255/24' + 1, 2 + inet '::1', inet '1.2.3.0' - 1, inet '1.2.4.0' - inet '1.2.3.0', inet '1.2.3.4' & '255.255.0.0/16', inet '1.2.3.4' | '0.0.0.255'
SELECT inet '255.255.255.255' + 1
SELECT inet '::1' - inet '1.1.1.1'
SELECT inet 'f000::' - inet '::'
SELECT set_masklen(inet '1.1.1.1', 33)
SELECT data_type, udt_name FROM information_schema.columns WHERE table_name = 'logins' ORDER BY ordinal_position
SELECT '{10,128,192,224,225,240,10.1.2,128.1}'::cidr[], '{10.1/16,10/9,010.1.1.01}'::inet[]
SELECT inet ''
SELECT inet '1.2.3'
SELECT inet '1.2.3.256'
SELECT inet '1.2.3.4/33'
SELECT inet '10/16'
SELECT inet ' 1.2.3.4'
SELECT inet 'localhost'
SELECT inet '1::2::3'
SELECT inet '::1/129'
SELECT inet '::1%1'
SELECT inet '12345::'
SELECT cidr '10.0.0.1/8'
DROP TABLE logins
# The output of a single host has no prefix length, and its cast to text has one.
SELECT concat(ip), concat_ws(',', 'x', ip), ip::name, quote_literal(ip), quote_nullable(ip), format('%L', ip), concat(ip::cidr) FROM (VALUES ('10.0.0.1'::inet), ('10.0.0.1/24'), ('::1'), ('::1.2.3.4/32'), (NULL)) t (ip)
