package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Maps the type names of PostgreSQL's dialect to kinds. */
final class TypeNames {
  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of(
          ("timetz,time with time zone,jsonpath,xml,money,bit,varbit,bit varying,"
                  + "macaddr,point,line,box,polygon,circle,tsvector,tsquery,"
                  + "serial,bigserial,smallserial,int4range,int8range,numrange,"
                  + "tsrange,tstzrange,daterange,int4multirange,int8multirange,nummultirange,"
                  + "tsmultirange,tstzmultirange,datemultirange,macaddr8,lseg,path,tid,xid,cid,"
                  + "aclitem,pg_lsn,pg_snapshot,txid_snapshot,refcursor,regprocedure,regoper,"
                  + "regoperator,regcollation,regrole,regconfig,regdictionary,cstring,event_trigger,"
                  + "anyarray,anyelement,anynonarray,anyenum,anyrange,anycompatible,"
                  + "anycompatiblearray,record,unknown,gtsvector,pg_brin_bloom_summary,pg_ddl_command,"
                  + "pg_brin_minmax_multi_summary,pg_dependencies,pg_mcv_list,pg_ndistinct,pg_node_tree")
              .split(",", -1));

  private TypeNames() {}

  static TypeKind resolveKind(String name) {
    TypeKind kind = findKind(name);
    if (kind == null) {
      throw createUndefinedError(name);
    }
    return kind;
  }

  static @Nullable TypeKind findKind(String name) {
    return switch (name) {
      case "bool", "boolean" -> TypeKind.BOOLEAN;
      case "int2", "smallint" -> TypeKind.INT2;
      case "int4", "int", "integer" -> TypeKind.INT4;
      case "int8", "bigint", "xid8" -> TypeKind.INT8;
      case "numeric", "decimal", "dec" -> TypeKind.NUMERIC;
      case "float8", "float", "double precision" -> TypeKind.FLOAT8;
      case "text" -> TypeKind.TEXT;
      case "varchar", "character varying", "char varying" -> TypeKind.VARCHAR;
      case "bpchar" -> TypeKind.CHAR;
      case "date" -> TypeKind.DATE;
      case "timestamp", "timestamp without time zone" -> TypeKind.TIMESTAMP;
      case "timestamptz", "timestamp with time zone" -> TypeKind.TIMESTAMPTZ;
      case "interval" -> TypeKind.INTERVAL;
      case "uuid" -> TypeKind.UUID;
      case "bytea" -> TypeKind.BYTEA;
      case "real" -> TypeKind.FLOAT4;
      case "character" -> TypeKind.CHAR;
      case "time without time zone" -> TypeKind.TIME;
      default ->
          Arrays.stream(TypeKind.values())
              .filter(
                  kind ->
                      kind.getCatalogName().equals(name)
                          && !kind.isPseudoType()
                          && !kind.hasEnumType()
                          && !kind.hasRowType()
                          && kind != TypeKind.UNKNOWN)
              .findFirst()
              .orElse(null);
    };
  }

  static boolean isUnsupported(String name) {
    return UNSUPPORTED_NAMES.contains(name);
  }

  private static MuroException createUndefinedError(String name) {
    return isUnsupported(name)
        ? new MuroException(SqlState.FEATURE_NOT_SUPPORTED, "type " + name + " is not supported")
        : new MuroException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
  }
}
