package dev.muro.types;

/**
 * A value of regclass, regtype, regproc, regnamespace or an enum type. It compares as {@code oid}
 * and prints as {@code name}.
 */
public record NamedOid(long oid, String name) {
  /** Returns the value for an object whose name is not known, which prints as its number. */
  public static NamedOid ofUnnamed(long oid) {
    return new NamedOid(oid, oid == 0 ? "-" : Long.toString(oid));
  }

  /** Returns the value of {@code kind} for {@code oid}. Only types have names without a catalog. */
  public static NamedOid of(long oid, TypeKind kind) {
    return SqlType.findByOid((int) oid)
        .filter(_ -> kind == TypeKind.REGTYPE)
        .map(type -> new NamedOid(oid, type.toString()))
        .orElseGet(() -> ofUnnamed(oid));
  }
}
