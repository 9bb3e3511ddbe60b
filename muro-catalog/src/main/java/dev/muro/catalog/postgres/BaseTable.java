package dev.muro.catalog.postgres;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.types.SqlType;
import java.util.Arrays;
import java.util.List;

/**
 * The tables over which the views of {@code pg_catalog} and {@code information_schema} are defined.
 */
public enum BaseTable {
  RELATIONS(
      "oid oid, relname name, relkind char, reltype oid, relnatts int2, relchecks int2, relhasindex bool, relhastriggers bool, definition text, relowner oid, relacl text[], relam oid"),
  COLUMNS(
      "attrelid oid, attnum int2, attname name, atttypid oid, atttypmod int4, attlen int2, attnotnull bool, attidentity char, default_text text, attacl text[], base_type_oid oid, base_type_modifier int4, domain_oid oid, attgenerated char"),
  INDEXES(
      "indexrelid oid, indrelid oid, indisunique bool, indisprimary bool, keys int2[], options int2[], indexprs text, indpred text, indisvalid bool, classes oid[], column_texts text[]"),
  CONSTRAINTS(
      "oid oid, conname name, contype char, conrelid oid, conkey int2[], definition text, conindid oid, confrelid oid, confkey int2[], confupdtype char, confdeltype char, confdelsetcols int2[], condeferrable bool, condeferred bool, convalidated bool, contypid oid"),
  SEQUENCES(
      "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle bool, owner_oid oid, owner_column int4, is_identity bool"),
  TYPES(
      "oid oid, typname name, typlen int2, typelem oid, typarray oid, typcategory char, is_user_type bool, typowner oid, typbasetype oid, typtypmod int4, typnotnull bool, typdefault text, typrelid oid"),
  EXTENSIONS("oid oid, extname name, extversion text"),
  ENUM_LABELS("oid oid, enumtypid oid, enumsortorder float4, enumlabel name"),
  ROUTINES(
      "oid oid, proname name, prokind char, lanname name, prorettype oid, proretset bool, provolatile char, proisstrict bool, prosecdef bool, input_types oid[], proallargtypes oid[], proargmodes char[], proargnames text[], prosrc text, arguments text, result text, proowner oid, proacl text[]"),
  TRIGGERS(
      "oid oid, tgrelid oid, tgname name, tgfoid oid, tgtype int2, tgenabled char, tgconstraint oid, tgdeferrable bool, tginitdeferred bool, tgnargs int2, update_columns int2[], tgargs bytea, tgqual text, event_clause text, firing_clause text, arguments text"),
  COMMENTS("objoid oid, classoid oid, objsubid int4, description text"),
  ROLES(
      "oid oid, rolname name, rolsuper bool, rolcreaterole bool, rolinherit bool, rolcanlogin bool, rolcreatedb bool, rolreplication bool, rolbypassrls bool, rolvaliduntil timestamptz, role_setting text"),
  MEMBERS("roleid oid, member oid, admin_option bool"),
  OWNERS("kind text, owner_oid oid, acl text[]"),
  GRANTS(
      "kind text, object_name text, attnum int2, grantor oid, grantee oid, privilege text, is_grantable bool"),
  SCHEMAS("oid oid, nspname name, nspowner oid, nspacl text[]"),
  DEPENDENCIES("classid oid, objid oid, refclassid oid, refobjid oid"),
  DEFAULTS("oid oid, adrelid oid, adnum int2"),
  DEFAULT_GRANTS(
      "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl text[]"),
  ROUTINE_DETAILS("oid oid, identity_arguments text, sql_body text, proconfig text[]"),
  OPERATOR_CLASSES("oid oid, opcname name, opcmethod oid, opcnamespace oid, opcdefault bool"),
  SETTINGS("name text, setting text"),
  KEYWORDS("word text"),
  AGGREGATES("oid oid, aggkind char, aggnumdirectargs int2"),
  PARTITIONS("inhrelid oid, inhparent oid"),
  PUBLICATIONS(
      "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, pubdelete bool, pubtruncate bool, pubviaroot bool"),
  PUBLICATION_RELATIONS("oid oid, prpubid oid, prrelid oid, attnums int2[]"),
  PUBLICATION_SCHEMAS("oid oid, pnpubid oid, pnnspid oid"),
  PUBLISHED_TABLES("pubname name, relid oid, attnums int2[]"),
  REPLICA_IDENTITIES("relid oid, code char, index_oid oid");

  private final String columns;

  BaseTable(String columns) {
    this.columns = columns;
  }

  /** Returns whether the second column is a name whose schema is in two further columns. */
  boolean hasSchemaColumns() {
    return this == RELATIONS || this == TYPES || this == ROUTINES || this == GRANTS;
  }

  public int getColumnIndex(String name) {
    return listColumns().stream().map(ColumnDescriptor::name).toList().indexOf(name);
  }

  public List<ColumnDescriptor> listColumns() {
    return Arrays.stream(
            (hasSchemaColumns() ? columns + ", schema_oid oid, schema_name name" : columns)
                .split(", ", -1))
        .map(column -> column.split(" ", -1))
        .map(
            words ->
                new ColumnDescriptor(
                    words[0], SqlType.resolveName(words[1], List.of()), false, null, false))
        .toList();
  }
}
