package dev.muro.types;

import dev.muro.common.AddedField;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A value of regclass, regtype, regproc, regnamespace or an enum type. It compares as {@code oid}
 * and prints as {@code name}.
 *
 * @param fraction binary digits that end in 1, and order the enum labels that share {@code oid}.
 *     Either all or none of the values with one {@code oid} have it, so no key is another's prefix
 */
public record NamedOid(long oid, String name, @AddedField String fraction) {
  public static final Comparator<NamedOid> ORDER =
      Comparator.comparingLong(NamedOid::oid).thenComparing(NamedOid::fraction);

  public NamedOid(long oid, String name) {
    this(oid, name, "");
  }

  /** Returns the value for an object whose name is not known, which prints as its number. */
  public static NamedOid ofUnnamed(long oid) {
    return new NamedOid(oid, oid == 0 ? "-" : Long.toString(oid));
  }

  /** Returns the value of {@code kind} for {@code oid}. Only types have names without a catalog. */
  public static NamedOid of(long oid, TypeKind kind) {
    return SqlType.findByOid((int) oid)
        .or(
            () ->
                Arrays.stream(TypeKind.values())
                    .filter(candidate -> candidate.getOid() == oid)
                    .findFirst()
                    .map(SqlType::of))
        .filter(_ -> kind == TypeKind.REGTYPE)
        .map(type -> new NamedOid(oid, type.toString()))
        .orElseGet(() -> ofUnnamed(oid));
  }
}
