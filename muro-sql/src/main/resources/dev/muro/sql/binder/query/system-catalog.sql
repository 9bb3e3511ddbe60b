-- PostgreSQL's system catalog, over the tables of BaseTable in the schema muro_catalog.
-- The binder inlines these views and functions.

CREATE VIEW pg_catalog.pg_namespace AS TABLE muro_catalog.schemas;

CREATE VIEW pg_catalog.pg_default_acl AS TABLE muro_catalog.default_grants;

CREATE VIEW pg_catalog.pg_class AS
  SELECT oid, relname, schema_oid relnamespace, reltype, 0::oid reloftype, relowner,
    relam, 0::oid reltablespace, 0 relpages,
    '-1'::real reltuples, 0::oid reltoastrelid, relhasindex, false relisshared, CASE WHEN schema_name LIKE 'pg\_temp%' THEN 't' ELSE 'p' END::"char" relpersistence, relkind, relnatts,
    relchecks, false relhasrules, relhastriggers, relkind = 'p' relhassubclass, false relrowsecurity, false relforcerowsecurity,
    coalesce((SELECT code FROM muro_catalog.replica_identities WHERE relid = oid), CASE WHEN relkind IN ('r', 'p') THEN 'd' ELSE 'n' END::"char") relreplident,
    relkind = 'r' AND definition IS NOT NULL relispartition, relacl, NULL::text[] reloptions,
    CASE relkind WHEN 'r' THEN definition END relpartbound,
    true relispopulated, 0 relfrozenxid, 0 relminmxid
  FROM muro_catalog.relations;

CREATE VIEW pg_catalog.pg_attribute AS
  SELECT attrelid, attname, atttypid, -1 attstattarget, attlen, attnum,
    CASE WHEN format_type(atttypid, NULL) LIKE '%[]' THEN 1 ELSE 0 END attndims, atttypmod,
    CASE attlen WHEN -1 THEN 'x' ELSE 'p' END::"char" attstorage, ''::"char" attcompression, attnotnull,
    default_text IS NOT NULL atthasdef, attidentity, attgenerated, atttypid = 0 attisdropped, true attislocal,
    0 attinhcount, 0::oid attcollation, attacl, NULL::text[] attoptions, 'i'::"char" attalign, NULL::text[] attfdwoptions,
    false atthasmissing, NULL::text attmissingval
  FROM muro_catalog.columns;

CREATE VIEW pg_catalog.pg_attrdef AS
  SELECT oid, adrelid, adnum, default_text adbin FROM muro_catalog.defaults JOIN muro_catalog.columns ON attrelid = adrelid AND attnum = adnum
  WHERE default_text IS NOT NULL;

CREATE VIEW pg_catalog.pg_index AS
  SELECT indexrelid, indrelid, cardinality(keys)::int2 indnatts, cardinality(options)::int2 indnkeyatts, indisunique,
    false indnullsnotdistinct, indisprimary, false indisexclusion, true indimmediate, false indisclustered, indisvalid,
    true indisready, true indislive, indexrelid IN (SELECT index_oid FROM muro_catalog.replica_identities) indisreplident,
    array_to_string(keys, ' ')::int2vector indkey,
    array_to_string(options, ' ')::int2vector indoption,
    array_to_string(classes, ' ')::oidvector indclass, indexprs, indpred
  FROM muro_catalog.indexes;

CREATE VIEW pg_catalog.pg_constraint AS
  SELECT oid, conname, coalesce((SELECT schema_oid FROM muro_catalog.relations r WHERE r.oid = conrelid),
    (SELECT schema_oid FROM muro_catalog.types t WHERE t.oid = contypid)) connamespace, contype, condeferrable, condeferred, convalidated, conrelid,
    contypid, conindid, 0::oid conparentid, confrelid,
    confupdtype, confdeltype, confdelsetcols,
    CASE contype WHEN 'f' THEN 's' ELSE ' ' END::"char" confmatchtype, true conislocal, conkey, confkey
  FROM muro_catalog.constraints;

CREATE VIEW pg_catalog.pg_type AS
  SELECT oid, typname, CASE WHEN is_user_type THEN schema_oid ELSE 11::oid END::oid typnamespace, typowner, typlen,
    CASE WHEN typbasetype <> 0 THEN 'd' WHEN typcategory IN ('E', 'C', 'P') THEN lower(typcategory) ELSE 'b' END::"char" typtype, typcategory, true typisdefined,
    ','::"char" typdelim, typrelid, typelem, typarray, CASE left(typname, 1) WHEN '_' THEN 750 ELSE 0 END::regproc typinput,
    typnotnull, typbasetype, typtypmod, 0 typndims, 0::oid typcollation, typdefault typdefaultbin, typdefault, NULL::text[] typacl,
    CASE typlen WHEN -1 THEN 'x' ELSE 'p' END::"char" typstorage
  FROM muro_catalog.types;

CREATE VIEW pg_catalog.pg_opclass AS
  SELECT oid, opcmethod, opcname, opcnamespace, 10::oid opcowner, opcdefault FROM muro_catalog.operator_classes;

CREATE VIEW pg_catalog.pg_aggregate AS SELECT oid::regproc aggfnoid, aggkind, aggnumdirectargs FROM muro_catalog.aggregates;

CREATE VIEW pg_catalog.pg_enum AS TABLE muro_catalog.enum_labels;

CREATE VIEW pg_catalog.pg_sequence AS
  SELECT seqrelid, seqtypid, seqstart, seqincrement, seqmax, seqmin, seqcache, seqcycle FROM muro_catalog.sequences;

-- pg_restore --jobs orders indexes, constraints and triggers only by these rows.
CREATE VIEW pg_catalog.pg_depend AS
  SELECT 1259::oid classid, seqrelid objid, 0 objsubid, 1259::oid refclassid, owner_oid refobjid, owner_column refobjsubid,
    CASE WHEN is_identity THEN 'i' ELSE 'a' END::"char" deptype
  FROM muro_catalog.sequences WHERE owner_oid IS NOT NULL
  UNION ALL SELECT classid, objid, 0, refclassid, refobjid, 0, CASE refclassid WHEN 3079 THEN 'e' ELSE 'n' END::"char" FROM muro_catalog.dependencies
  UNION ALL SELECT 2606, oid, 0, 1259, conrelid, 0, 'a' FROM muro_catalog.constraints WHERE conrelid <> 0 AND contype <> 't'
  UNION ALL SELECT 2606, oid, 0, 1259, confrelid, 0, 'n' FROM muro_catalog.constraints WHERE contype = 'f'
  UNION ALL SELECT 2606, oid, 0, 1259, conindid, 0, 'n' FROM muro_catalog.constraints WHERE contype = 'f'
  UNION ALL SELECT 1259, conindid, 0, 2606, oid, 0, 'i' FROM muro_catalog.constraints WHERE contype IN ('p', 'u')
  UNION ALL SELECT 1259, indexrelid, 0, 1259, indrelid, 0, 'a' FROM muro_catalog.indexes
    WHERE indexrelid NOT IN (SELECT conindid FROM muro_catalog.constraints WHERE contype IN ('p', 'u'))
  UNION ALL SELECT 2620, oid, 0, 1259, tgrelid, 0, 'a' FROM muro_catalog.triggers
  UNION ALL SELECT 2620, oid, 0, 1255, tgfoid, 0, 'n' FROM muro_catalog.triggers;

CREATE VIEW pg_catalog.pg_language AS
  SELECT column1::oid oid, column2::name lanname, 10::oid lanowner, column3 lanispl, true lanpltrusted, 0::oid lanplcallfoid, 0::oid laninline,
    0::oid lanvalidator, NULL::text[] lanacl
  FROM (VALUES (12, 'internal', false), (14, 'sql', false), (13001, 'plpgsql', true)) v;

CREATE VIEW pg_catalog.pg_proc AS
  SELECT r.oid, proname, schema_oid pronamespace, proowner, l.oid prolang, prokind, prosecdef, proisstrict, proretset,
    provolatile, 'u'::"char" proparallel, cardinality(input_types)::int2 pronargs, prorettype,
    array_to_string(input_types, ' ')::oidvector proargtypes, proallargtypes, proargmodes, proargnames, prosrc, proacl,
    NULL::text probin, proconfig, 100::real procost, CASE WHEN proretset THEN 1000 ELSE 0 END::real prorows, false proleakproof,
    NULL::oid[] protrftypes, '-' prosupport
  FROM muro_catalog.routines r JOIN muro_catalog.routine_details d ON d.oid = r.oid JOIN pg_catalog.pg_language l USING (lanname);

CREATE VIEW pg_catalog.pg_description AS TABLE muro_catalog.comments;

CREATE VIEW pg_catalog.pg_settings AS TABLE muro_catalog.settings;

CREATE VIEW pg_catalog.pg_am (oid, amname, amhandler, amtype) AS VALUES (2::oid, 'heap'::name, 0::oid, 't'::"char"), (403, 'btree', 0, 'i'),
  (405, 'hash', 0, 'i'), (783, 'gist', 0, 'i'), (2742, 'gin', 0, 'i'), (3580, 'brin', 0, 'i');

CREATE VIEW pg_catalog.pg_tablespace AS
  SELECT column1::oid oid, column2::name spcname, 10::oid spcowner, NULL::text[] spcacl, NULL::text[] spcoptions
  FROM (VALUES (1663, 'pg_default'), (1664, 'pg_global')) v;

CREATE VIEW pg_catalog.pg_sequences AS
  SELECT schema_name schemaname, relname sequencename, pg_get_userbyid(relowner) sequenceowner, seqtypid::regtype data_type, seqstart start_value,
    seqmin min_value, seqmax max_value, seqincrement increment_by, seqcycle AS cycle, seqcache cache_size,
    CASE WHEN has_sequence_privilege(oid, 'SELECT, USAGE') THEN pg_sequence_last_value(oid::regclass) END last_value
  FROM muro_catalog.sequences JOIN muro_catalog.relations ON oid = seqrelid;

CREATE VIEW pg_catalog.pg_database AS
  SELECT 13002::oid oid, current_database() datname, owner_oid datdba, 6 AS encoding, 'c'::"char" datlocprovider, false datistemplate,
    true datallowconn, -1 datconnlimit, 'C.UTF-8' datcollate, 'C.UTF-8' datctype, NULL::text daticulocale, acl datacl,
    1663::oid dattablespace, 0 datfrozenxid, 0 datminmxid, NULL::text datcollversion
  FROM muro_catalog.owners WHERE kind = 'DATABASE';

CREATE VIEW pg_catalog.pg_roles AS
  SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, -1 rolconnlimit, '********' rolpassword,
    rolvaliduntil, rolbypassrls, CASE WHEN role_setting IS NOT NULL THEN ARRAY[role_setting] END rolconfig, oid
  FROM muro_catalog.roles;

CREATE VIEW pg_catalog.pg_user AS
  SELECT rolname usename, oid usesysid, rolcreatedb usecreatedb, rolsuper usesuper, rolreplication userepl, rolbypassrls usebypassrls,
    '********' passwd, rolvaliduntil valuntil, CASE WHEN role_setting IS NOT NULL THEN ARRAY[role_setting] END useconfig
  FROM muro_catalog.roles WHERE rolcanlogin;

-- The grantor of a membership is not stored, and appears as a dropped role does.
CREATE VIEW pg_catalog.pg_auth_members AS SELECT roleid, member, 0::oid grantor, admin_option FROM muro_catalog.members;

CREATE VIEW pg_catalog.pg_db_role_setting AS
  SELECT 0::oid setdatabase, oid setrole, ARRAY[role_setting] setconfig FROM muro_catalog.roles WHERE role_setting IS NOT NULL;

CREATE VIEW pg_catalog.pg_publication AS TABLE muro_catalog.publications;

CREATE VIEW pg_catalog.pg_publication_namespace AS TABLE muro_catalog.publication_schemas;

CREATE VIEW pg_catalog.pg_publication_rel AS SELECT oid, prpubid, prrelid, NULL::text prqual, array_to_string(attnums, ' ')::int2vector prattrs FROM muro_catalog.publication_relations;

CREATE VIEW pg_catalog.pg_publication_tables AS
  SELECT pubname, schema_name schemaname, relname tablename,
    (SELECT array_agg(attname ORDER BY attnum) FROM muro_catalog.columns WHERE attrelid = relid AND atttypid <> 0
      AND (attnums IS NULL OR attnum = ANY (attnums))) attnames, NULL::text rowfilter
  FROM muro_catalog.published_tables JOIN muro_catalog.relations ON oid = relid;

CREATE VIEW pg_catalog.pg_tables AS
  SELECT schema_name schemaname, relname tablename, pg_get_userbyid(relowner) tableowner, NULL::name tablespace, relhasindex hasindexes
  FROM muro_catalog.relations WHERE relkind IN ('r', 'p');

CREATE VIEW pg_catalog.pg_views AS
  SELECT schema_name schemaname, relname viewname, pg_get_userbyid(relowner) viewowner, definition FROM muro_catalog.relations WHERE relkind = 'v';

CREATE VIEW pg_catalog.pg_indexes AS
  SELECT t.schema_name schemaname, t.relname tablename, i.relname indexname, NULL::name tablespace, i.definition indexdef
  FROM muro_catalog.indexes JOIN muro_catalog.relations t ON t.oid = indrelid JOIN muro_catalog.relations i ON i.oid = indexrelid;

CREATE VIEW pg_catalog.pg_extension AS
  SELECT 13003::oid oid, 'plpgsql'::name extname, 10::oid extowner, 11::oid extnamespace, false extrelocatable, '1.0' extversion,
    NULL::oid[] extconfig, NULL::text[] extcondition
  UNION ALL SELECT oid, extname, 10, 2200, true, extversion, NULL, NULL FROM muro_catalog.extensions;

CREATE VIEW pg_catalog.pg_available_extensions AS
  SELECT name, default_version, extversion installed_version, comment
  FROM (VALUES ('plpgsql'::name, '1.0', 'PL/pgSQL procedural language'), ('pgcrypto', '1.3', 'cryptographic functions'),
    ('pg_trgm', '1.6', 'text similarity measurement and index searching based on trigrams'),
    ('uuid-ossp', '1.1', 'generate universally unique identifiers (UUIDs)')) e (name, default_version, comment)
  LEFT JOIN pg_catalog.pg_extension ON extname = name;

CREATE VIEW pg_catalog.pg_available_extension_versions AS
  SELECT name, default_version version, installed_version IS NOT NULL installed, true superuser, true trusted,
    name <> 'plpgsql' relocatable, CASE name WHEN 'plpgsql' THEN 'pg_catalog'::name END "schema", NULL::name[] requires, comment
  FROM pg_catalog.pg_available_extensions;

-- Libraries use these two to find names. They have no counters.

CREATE VIEW pg_catalog.pg_statio_all_tables AS
  SELECT oid relid, schema_name schemaname, relname FROM muro_catalog.relations WHERE relkind IN ('r', 'p');

CREATE VIEW pg_catalog.pg_stat_user_indexes AS
  SELECT indrelid relid, indexrelid, t.schema_name schemaname, t.relname, i.relname indexrelname
  FROM muro_catalog.indexes JOIN muro_catalog.relations t ON t.oid = indrelid JOIN muro_catalog.relations i ON i.oid = indexrelid;

-- The catalogs of features that Muro lacks are empty.

CREATE VIEW pg_catalog.pg_inherits AS SELECT inhrelid, inhparent, 1 inhseqno, false inhdetachpending FROM muro_catalog.partitions;
CREATE VIEW pg_catalog.pg_partitioned_table AS
  SELECT oid partrelid, 'r'::"char" partstrat, 1::int2 partnatts, '{}'::oid[] partclass FROM muro_catalog.relations WHERE relkind = 'p';
CREATE VIEW pg_catalog.pg_range AS SELECT 0::oid rngtypid, 0::oid rngsubtype, 0::oid rngmultitypid WHERE false;
CREATE VIEW pg_catalog.pg_trigger AS
  SELECT oid, tgrelid, 0::oid tgparentid, tgname, tgfoid, tgtype, tgenabled, false tgisinternal, 0::oid tgconstrrelid,
    0::oid tgconstrindid, tgconstraint, tgdeferrable, tginitdeferred, tgnargs, array_to_string(update_columns, ' ')::int2vector tgattr,
    tgargs, tgqual, NULL::name tgoldtable, NULL::name tgnewtable
  FROM muro_catalog.triggers;

-- Unlike regproc, a call needs no schema for an overloaded name.
CREATE VIEW muro_catalog.trigger_calls AS
  SELECT t.*, CASE WHEN pg_function_is_visible(tgfoid) THEN quote_ident(proname) ELSE tgfoid::regproc::text END function_name
  FROM muro_catalog.triggers t JOIN muro_catalog.routines r ON r.oid = tgfoid;

CREATE VIEW information_schema.triggers AS
  SELECT current_database() trigger_catalog, nspname trigger_schema, tgname trigger_name, event::varchar event_manipulation,
    current_database() event_object_catalog, nspname event_object_schema, relname event_object_table,
    (rank() OVER (PARTITION BY tgrelid, event, tgtype & 3 ORDER BY tgname))::int action_order, tgqual::varchar action_condition,
    ('EXECUTE FUNCTION ' || function_name || arguments)::varchar action_statement,
    CASE tgtype & 1 WHEN 1 THEN 'ROW' ELSE 'STATEMENT' END::varchar action_orientation,
    CASE tgtype & 2 WHEN 2 THEN 'BEFORE' ELSE 'AFTER' END::varchar action_timing,
    NULL::name action_reference_old_table, NULL::name action_reference_new_table, NULL::name action_reference_old_row,
    NULL::name action_reference_new_row, NULL::timestamptz created
  FROM muro_catalog.trigger_calls JOIN pg_catalog.pg_class c ON c.oid = tgrelid JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
    JOIN (VALUES (4, 'INSERT'), (8, 'DELETE'), (16, 'UPDATE')) e (mask, event) ON tgtype & mask <> 0
  WHERE (pg_has_role(relowner, 'USAGE') OR has_table_privilege(c.oid, 'INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')
    OR has_any_column_privilege(c.oid, 'INSERT, UPDATE, REFERENCES'));

CREATE VIEW information_schema.schemata AS
  SELECT current_database() catalog_name, nspname schema_name, pg_get_userbyid(nspowner) schema_owner FROM pg_catalog.pg_namespace
  WHERE pg_has_role(nspowner, 'USAGE') OR has_schema_privilege(oid, 'CREATE, USAGE');

CREATE VIEW information_schema.tables AS
  SELECT current_database() table_catalog, schema_name table_schema, relname table_name,
    CASE relkind WHEN 'v' THEN 'VIEW' ELSE 'BASE TABLE' END::varchar table_type
  FROM muro_catalog.relations WHERE relkind IN ('r', 'p', 'v') AND (pg_has_role(relowner, 'USAGE') OR has_table_privilege(oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')
    OR has_any_column_privilege(oid, 'SELECT, INSERT, UPDATE, REFERENCES'));

CREATE VIEW information_schema.table_privileges AS
  SELECT pg_get_userbyid(grantor) grantor, coalesce(pg_get_userbyid(grantee), 'PUBLIC') grantee, current_database() table_catalog,
    schema_name table_schema, object_name::name table_name, privilege::varchar privilege_type,
    CASE WHEN is_grantable THEN 'YES' ELSE 'NO' END::varchar(3) is_grantable,
    CASE privilege WHEN 'SELECT' THEN 'YES' ELSE 'NO' END::varchar(3) with_hierarchy
  FROM muro_catalog.grants
  WHERE kind = 'TABLE' AND attnum = 0 AND (grantee = 0 OR pg_has_role(grantor, 'USAGE') OR pg_has_role(grantee, 'USAGE'));

CREATE VIEW information_schema.role_table_grants AS
  SELECT * FROM information_schema.table_privileges WHERE grantee <> 'PUBLIC' OR pg_has_role(grantor, 'USAGE');

CREATE VIEW information_schema.views AS
  SELECT current_database() table_catalog, schema_name table_schema, relname table_name,
    CASE WHEN pg_has_role(relowner, 'USAGE') THEN definition END::varchar view_definition
  FROM muro_catalog.relations WHERE relkind = 'v' AND (pg_has_role(relowner, 'USAGE') OR has_table_privilege(oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')
    OR has_any_column_privilege(oid, 'SELECT, INSERT, UPDATE, REFERENCES'));

CREATE VIEW information_schema.columns AS
  SELECT current_database() table_catalog, r.schema_name table_schema, relname table_name, attname column_name,
    attnum::int ordinal_position, CASE attgenerated WHEN '' THEN default_text END::varchar column_default, CASE WHEN attnotnull OR domain_not_null THEN 'NO' ELSE 'YES' END::varchar(3) is_nullable,
    CASE typcategory WHEN 'A' THEN 'ARRAY' WHEN 'E' THEN 'USER-DEFINED' WHEN 'C' THEN 'USER-DEFINED'
         ELSE format_type(base_type_oid, NULL) END::varchar data_type,
    CASE WHEN typname IN ('varchar', 'bpchar') THEN nullif(base_type_modifier, -1) - 4 END character_maximum_length,
    CASE WHEN typname IN ('int2', 'int4', 'int8') THEN 8 * attlen WHEN typname = 'numeric' THEN (nullif(base_type_modifier, -1) - 4) / 65536
      WHEN typname = 'float4' THEN 24 WHEN typname = 'float8' THEN 53 END numeric_precision,
    CASE WHEN typname IN ('int2', 'int4', 'int8') THEN 0 WHEN typname = 'numeric' THEN (nullif(base_type_modifier, -1) - 4) % 65536 END numeric_scale,
    CASE WHEN typname = 'date' THEN 0 WHEN typcategory = 'T' THEN 6 WHEN typcategory = 'D' THEN coalesce(nullif(base_type_modifier, -1), 6) END datetime_precision,
    domain_schema, domain_name, CASE WHEN is_user_type THEN t.schema_name ELSE 'pg_catalog' END::name udt_schema, typname udt_name,
    CASE attidentity WHEN '' THEN 'NO' ELSE 'YES' END::varchar(3) is_identity,
    CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END::varchar identity_generation,
    seqstart::varchar identity_start, seqincrement::varchar identity_increment, seqmax::varchar identity_maximum,
    seqmin::varchar identity_minimum, CASE WHEN seqcycle THEN 'YES' ELSE 'NO' END::varchar(3) identity_cycle,
    CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END::varchar is_generated,
    CASE attgenerated WHEN 's' THEN default_text END::varchar generation_expression, NULL::name character_set_name, NULL::name collation_name
  FROM muro_catalog.columns JOIN muro_catalog.relations r ON r.oid = attrelid JOIN muro_catalog.types t ON t.oid = base_type_oid
  LEFT JOIN (SELECT oid, schema_name domain_schema, typname domain_name, typnotnull domain_not_null FROM muro_catalog.types) d ON d.oid = domain_oid
  LEFT JOIN muro_catalog.sequences s ON s.is_identity AND s.owner_oid = attrelid AND s.owner_column = attnum
  WHERE relkind IN ('r', 'p', 'v') AND (pg_has_role(relowner, 'USAGE') OR has_column_privilege(r.oid, attnum, 'SELECT, INSERT, UPDATE, REFERENCES'));

CREATE VIEW information_schema.domains AS
  SELECT current_database() domain_catalog, schema_name domain_schema, typname domain_name,
    CASE WHEN typbasetype >= 16384 THEN 'USER-DEFINED' ELSE format_type(typbasetype, NULL) END::varchar data_type,
    typdefault::varchar domain_default
  FROM muro_catalog.types WHERE typbasetype <> 0;

CREATE VIEW information_schema.table_constraints AS
  SELECT current_database() constraint_catalog, schema_name constraint_schema, conname constraint_name,
    current_database() table_catalog, schema_name table_schema, relname table_name,
    CASE contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END::varchar constraint_type,
    CASE WHEN condeferrable THEN 'YES' ELSE 'NO' END::varchar(3) is_deferrable,
    CASE WHEN condeferred THEN 'YES' ELSE 'NO' END::varchar(3) initially_deferred
  FROM (SELECT conname, contype, conrelid, condeferrable, condeferred FROM muro_catalog.constraints
    UNION ALL SELECT format('2200_%s_%s_not_null', attrelid, attnum)::name, 'c', attrelid, false, false FROM muro_catalog.columns WHERE attnotnull) c
  JOIN muro_catalog.relations r ON r.oid = conrelid WHERE relkind IN ('r', 'p') AND (pg_has_role(relowner, 'USAGE') OR has_table_privilege(r.oid, 'INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')
    OR has_any_column_privilege(r.oid, 'INSERT, UPDATE, REFERENCES'));

CREATE VIEW information_schema.referential_constraints AS
  SELECT current_database() constraint_catalog, r.schema_name constraint_schema, c.conname constraint_name,
    CASE WHEN u.conname IS NOT NULL THEN current_database() END unique_constraint_catalog,
    CASE WHEN u.conname IS NOT NULL THEN t.schema_name END unique_constraint_schema, u.conname unique_constraint_name,
    'NONE'::varchar match_option,
    (ARRAY['NO ACTION', 'RESTRICT', 'CASCADE', 'SET NULL', 'SET DEFAULT'])[strpos('arcnd', c.confupdtype::text)]::varchar update_rule,
    (ARRAY['NO ACTION', 'RESTRICT', 'CASCADE', 'SET NULL', 'SET DEFAULT'])[strpos('arcnd', c.confdeltype::text)]::varchar delete_rule
  FROM muro_catalog.constraints c JOIN muro_catalog.relations r ON r.oid = c.conrelid JOIN muro_catalog.relations t ON t.oid = c.confrelid
  LEFT JOIN muro_catalog.constraints u ON u.conindid = c.conindid AND u.contype IN ('p', 'u')
  WHERE c.contype = 'f' AND (pg_has_role(r.relowner, 'USAGE') OR has_table_privilege(r.oid, 'INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')
    OR has_any_column_privilege(r.oid, 'INSERT, UPDATE, REFERENCES'));

CREATE VIEW information_schema.key_column_usage AS
  SELECT current_database() constraint_catalog, schema_name constraint_schema, conname constraint_name,
    current_database() table_catalog, schema_name table_schema, relname table_name, attname column_name,
    array_position(conkey, attnum) ordinal_position
  FROM muro_catalog.constraints JOIN muro_catalog.relations r ON r.oid = conrelid JOIN muro_catalog.columns ON attrelid = conrelid
  WHERE contype <> 'c' AND attnum = ANY (conkey) AND (pg_has_role(relowner, 'USAGE') OR has_column_privilege(r.oid, attnum, 'SELECT, INSERT, UPDATE, REFERENCES'));

CREATE VIEW information_schema.constraint_column_usage AS
  SELECT current_database() table_catalog, t.schema_name table_schema, t.relname table_name, attname column_name,
    current_database() constraint_catalog, r.schema_name constraint_schema, conname constraint_name
  FROM muro_catalog.constraints JOIN muro_catalog.relations r ON r.oid = conrelid
  JOIN muro_catalog.relations t ON t.oid = CASE contype WHEN 'f' THEN confrelid ELSE conrelid END JOIN muro_catalog.columns ON attrelid = t.oid
  WHERE attnum = ANY (coalesce(confkey, conkey)) AND pg_has_role(t.relowner, 'USAGE');

CREATE VIEW information_schema.sequences AS
  SELECT current_database() sequence_catalog, schema_name sequence_schema, relname sequence_name,
    format_type(seqtypid, NULL)::varchar data_type, CASE seqtypid WHEN 21 THEN 16 WHEN 23 THEN 32 ELSE 64 END numeric_precision,
    2 numeric_precision_radix, 0 numeric_scale, seqstart::varchar start_value, seqmin::varchar minimum_value,
    seqmax::varchar maximum_value, seqincrement::varchar increment, CASE WHEN seqcycle THEN 'YES' ELSE 'NO' END::varchar(3) cycle_option
  FROM muro_catalog.sequences JOIN muro_catalog.relations ON oid = seqrelid WHERE NOT is_identity
    AND (pg_has_role(relowner, 'USAGE') OR has_sequence_privilege(seqrelid, 'SELECT, UPDATE, USAGE'));

CREATE VIEW information_schema.routines AS
  SELECT current_database() routine_catalog, schema_name routine_schema, proname routine_name,
    CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END::varchar routine_type,
    CASE WHEN pg_has_role(proowner, 'USAGE') THEN prosrc END::varchar routine_definition
  FROM muro_catalog.routines WHERE pg_has_role(proowner, 'USAGE') OR has_function_privilege(oid, 'EXECUTE');

CREATE FUNCTION obj_description(_oid oid, _catalog name = NULL) RETURNS text
  RETURN (SELECT description FROM muro_catalog.comments WHERE objoid = _oid AND objsubid = 0);
CREATE FUNCTION col_description(_oid oid, _column int) RETURNS text
  RETURN (SELECT description FROM muro_catalog.comments WHERE objoid = _oid AND objsubid = _column);
CREATE FUNCTION pg_get_expr(_text text, _oid oid, _pretty bool = false) RETURNS text RETURN _text;
CREATE FUNCTION pg_get_viewdef(_oid regclass, _pretty bool = false) RETURNS text
  RETURN (SELECT definition FROM muro_catalog.relations WHERE oid = _oid AND relkind = 'v');
CREATE FUNCTION pg_get_indexdef(_oid oid, _column int = 0, _pretty bool = false) RETURNS text
  RETURN CASE _column WHEN 0 THEN (SELECT definition FROM muro_catalog.relations WHERE oid = _oid AND relkind = 'i')
    ELSE (SELECT coalesce(column_texts[_column], '') FROM muro_catalog.indexes WHERE indexrelid = _oid) END;
CREATE FUNCTION pg_get_constraintdef(_oid oid, _pretty bool = false) RETURNS text
  RETURN regexp_replace((SELECT definition FROM muro_catalog.constraints WHERE oid = _oid),
    '^CHECK \(\((.*)\)\)$', CASE WHEN _pretty THEN 'CHECK (\1)' ELSE 'CHECK ((\1))' END);
CREATE FUNCTION pg_get_function_arguments(_oid oid) RETURNS text RETURN (SELECT arguments FROM muro_catalog.routines WHERE oid = _oid);
CREATE FUNCTION pg_get_function_result(_oid oid) RETURNS text RETURN (SELECT result FROM muro_catalog.routines WHERE oid = _oid);
CREATE FUNCTION pg_get_function_identity_arguments(_oid oid) RETURNS text
  RETURN (SELECT identity_arguments FROM muro_catalog.routine_details WHERE oid = _oid);
CREATE FUNCTION pg_get_function_sqlbody(_oid oid) RETURNS text RETURN (SELECT sql_body FROM muro_catalog.routine_details WHERE oid = _oid);
CREATE FUNCTION acldefault(_kind text, _owner oid) RETURNS text[]
  RETURN string_to_array(format(CASE _kind WHEN 'r' THEN '%1$s=arwdDxt/%1$s' WHEN 's' THEN '%1$s=rwU/%1$s' WHEN 'n' THEN '%1$s=UC/%1$s'
      WHEN 'f' THEN E'=X/%1$s\n%1$s=X/%1$s' WHEN 'd' THEN E'=Tc/%1$s\n%1$s=CTc/%1$s' ELSE E'=U/%1$s\n%1$s=U/%1$s' END,
    (SELECT CASE WHEN rolname ~ '^\w*$' THEN rolname::text ELSE quote_ident(rolname) END FROM muro_catalog.roles WHERE oid = _owner)), E'\n');
CREATE FUNCTION pg_get_userbyid(_oid oid) RETURNS name RETURN (SELECT rolname FROM muro_catalog.roles WHERE oid = _oid);
CREATE FUNCTION pg_encoding_to_char(_encoding int) RETURNS name RETURN CASE _encoding WHEN 6 THEN 'UTF8' END;
CREATE FUNCTION pg_get_keywords(OUT word text) RETURN unnest(ARRAY(TABLE muro_catalog.keywords));

-- The text of an OID is qualified unless the search path finds its object.
-- There are no statistics objects.

CREATE FUNCTION pg_table_is_visible(_oid oid) RETURNS bool RETURN _oid::regclass::text ~ '^("[^"]*"|[^."])*$';
CREATE FUNCTION pg_type_is_visible(_oid oid) RETURNS bool RETURN _oid::regtype::text ~ '^("[^"]*"|[^."])*$';
CREATE FUNCTION pg_collation_is_visible(_oid oid) RETURNS bool RETURN true;
-- Only a function with the same name and argument types hides another.
CREATE FUNCTION pg_function_is_visible(_oid oid) RETURNS bool
  RETURN (SELECT is_visible FROM (
      SELECT oid, coalesce(path_index = min(path_index) OVER (PARTITION BY proname, input_types), false) is_visible
      FROM (SELECT oid, proname, input_types, array_position(current_schemas(true), schema_name) path_index FROM muro_catalog.routines) r) v
    WHERE oid = _oid);
CREATE FUNCTION pg_get_triggerdef(_oid oid, _pretty bool = false) RETURNS text
  RETURN (SELECT event_clause || CASE WHEN _pretty THEN tgrelid::regclass::text ELSE quote_ident(nspname) || '.' || quote_ident(relname) END
      || firing_clause || function_name || arguments
    FROM muro_catalog.trigger_calls t JOIN pg_catalog.pg_class c ON c.oid = tgrelid JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
    WHERE t.oid = _oid);
CREATE FUNCTION pg_get_statisticsobjdef_columns(_oid oid) RETURNS text RETURN NULL;
CREATE FUNCTION pg_relation_is_publishable(_oid regclass) RETURNS bool
  RETURN (SELECT relkind IN ('r', 'p') AND schema_name NOT LIKE 'pg\_%' FROM muro_catalog.relations WHERE oid = _oid);
CREATE FUNCTION pg_get_replica_identity_index(_oid regclass) RETURNS regclass
  RETURN (SELECT indexrelid::regclass FROM muro_catalog.indexes LEFT JOIN muro_catalog.replica_identities ON relid = indrelid
    WHERE indrelid = _oid AND coalesce(index_oid = indexrelid, indisprimary));
CREATE FUNCTION pg_partition_ancestors(_oid regclass, OUT relid regclass) RETURN unnest(
  CASE WHEN EXISTS (SELECT FROM muro_catalog.partitions WHERE inhrelid = _oid)
    THEN ARRAY[_oid, (SELECT inhparent::regclass FROM muro_catalog.partitions WHERE inhrelid = _oid)]
    WHEN EXISTS (SELECT FROM muro_catalog.relations WHERE oid = _oid AND relkind = 'p') THEN ARRAY[_oid] END);
CREATE FUNCTION pg_get_partkeydef(_oid oid) RETURNS text
  RETURN (SELECT definition FROM muro_catalog.relations WHERE oid = _oid AND relkind = 'p');
CREATE FUNCTION shobj_description(_oid oid, _catalog name) RETURNS text RETURN NULL;
CREATE FUNCTION pg_tablespace_location(_oid oid) RETURNS text RETURN '';
