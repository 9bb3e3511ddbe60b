package dev.muro.catalog.postgres;

import static java.util.Objects.requireNonNull;

import dev.muro.types.TypeKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An operator class that CREATE INDEX accepts or implies for the index method {@code method}. */
record OperatorClass(String method, String name, boolean isDefault) {
  private static final long FIRST_OID = 10_000;
  private static final Map<String, Long> METHOD_OIDS =
      Map.of("btree", 403L, "hash", 405L, "gist", 783L, "gin", 2742L, "brin", 3580L);
  private static final Pattern CLASS_NAME = Pattern.compile("\\w+_ops");

  /** By OID minus {@link #FIRST_OID}. */
  static final List<OperatorClass> ALL = listClasses();

  private static List<OperatorClass> listClasses() {
    Set<OperatorClass> classes = new LinkedHashSet<>();
    for (String method : List.of("btree", "hash", "brin")) {
      for (TypeKind kind : TypeKind.values()) {
        if (kind.isComparable() && (!kind.isPseudoType() || kind.hasRowType())) {
          classes.add(getDefault(method, kind));
        }
      }
      Stream.of("varchar_ops", "text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops")
          .filter(_ -> !method.equals("brin"))
          .forEach(name -> classes.add(new OperatorClass(method, name, false)));
    }
    classes.add(getDefault("gin", TypeKind.JSONB));
    classes.add(getDefault("gin", TypeKind.INT4_ARRAY));
    classes.add(new OperatorClass("gin", "jsonb_path_ops", false));
    classes.add(new OperatorClass("gin", "gin_trgm_ops", false));
    classes.add(new OperatorClass("gist", "gist_trgm_ops", false));
    return List.copyOf(classes);
  }

  /** Returns the class of a key of {@code kind} that has {@code keyClause} in its definition. */
  static OperatorClass ofKey(String method, TypeKind kind, String keyClause) {
    Matcher name = CLASS_NAME.matcher(keyClause);
    return name.find() && !method.equals("brin")
        ? new OperatorClass(method, name.group(), false)
        : getDefault(method, kind);
  }

  private static OperatorClass getDefault(String method, TypeKind kind) {
    String typeName =
        switch (kind) {
          case VARCHAR -> "text";
          case CIDR -> "inet";
          case ENUM -> "enum";
          // An index on json, from an earlier release, compares as jsonb.
          case JSON -> "jsonb";
          case COMPOSITE, RECORD -> "record";
          case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> "oid";
          default -> kind.isArray() ? "array" : kind.getCatalogName();
        };
    return new OperatorClass(
        method, typeName + (method.equals("brin") ? "_minmax_ops" : "_ops"), true);
  }

  static long getMethodOid(String method) {
    return requireNonNull(METHOD_OIDS.get(method), method);
  }

  long getOid() {
    return FIRST_OID + ALL.indexOf(this);
  }

  /** Returns whether the extension pg_trgm provides it. */
  boolean usesTrigrams() {
    return name.endsWith("_trgm_ops");
  }

  Object[] createRow() {
    return new Object[] {
      getOid(),
      name,
      getMethodOid(method),
      usesTrigrams() ? CatalogRows.PUBLIC_SCHEMA_OID : 11L,
      isDefault
    };
  }
}
