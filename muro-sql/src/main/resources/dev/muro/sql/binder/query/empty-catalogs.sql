-- The relations of pg_catalog that describe features which Muro lacks. Each has no rows.

CREATE TABLE pg_amop (oid oid, amopfamily oid);
CREATE TABLE pg_amproc (oid oid, amprocfamily oid);
CREATE TABLE pg_cast (oid oid, castsource oid, casttarget oid, castfunc oid, castcontext text, castmethod text);
CREATE TABLE pg_collation (oid oid, collname name, collnamespace oid, collowner oid, collencoding int4);
CREATE TABLE pg_conversion (oid oid, conname name, connamespace oid, conowner oid);
CREATE TABLE pg_event_trigger (oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled text, evttags text[]);
CREATE TABLE pg_foreign_data_wrapper (oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl text[], fdwoptions text[]);
CREATE TABLE pg_foreign_server (oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl text[], srvoptions text[]);
CREATE TABLE pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);
CREATE TABLE pg_init_privs (objoid oid, classoid oid, objsubid int4, privtype text, initprivs text[]);
CREATE TABLE pg_largeobject_metadata (oid oid, lomowner oid, lomacl text[]);
CREATE TABLE pg_matviews (schemaname name, matviewname name, matviewowner name, hasindexes bool, ispopulated bool, definition text);
CREATE TABLE pg_operator (oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind text, oprleft oid, oprright oid, oprresult oid, oprcode oid);
CREATE TABLE pg_opfamily (oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid);
CREATE TABLE pg_policies (schemaname name, tablename name, policyname name, permissive text, roles name[], cmd text, qual text, with_check text);
CREATE TABLE pg_policy (oid oid, polname name, polrelid oid, polcmd text, polpermissive bool, polroles oid[], polqual text, polwithcheck text);
CREATE TABLE pg_parameter_acl (oid oid, parname text, paracl text[]);
CREATE TABLE pg_rewrite (oid oid, rulename name, ev_class oid, ev_type text, ev_enabled text, is_instead bool);
CREATE TABLE pg_seclabels (objoid oid, classoid oid, objsubid int4, provider text, label text);
CREATE TABLE pg_shdescription (objoid oid, classoid oid, description text);
CREATE TABLE pg_shseclabel (objoid oid, classoid oid, provider text, label text);
CREATE TABLE pg_statistic_ext (oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4, stxkind text[]);
CREATE TABLE pg_transform (oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid);
CREATE TABLE pg_ts_config (oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid);
CREATE TABLE pg_ts_dict (oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption text);
CREATE TABLE pg_ts_parser (oid oid, prsname name, prsnamespace oid, prsstart oid, prstoken oid, prsend oid, prsheadline oid, prslextype oid);
CREATE TABLE pg_ts_template (oid oid, tmplname name, tmplnamespace oid, tmplinit oid, tmpllexize oid);
