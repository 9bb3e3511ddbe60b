package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A user-defined enum type. A value is a {@link NamedOid} of its sort key and its label.
 *
 * @param oid an even number; the array type has the next one
 * @param labels in ascending order
 */
public record EnumType(int oid, String name, List<NamedOid> labels) {
  /** Object identifiers from here on belong to enum types. */
  public static final int FIRST_OID = 1 << 30;

  private static final long SORT_KEY_GAP = 1L << 30;

  /** Returns the value of {@code label}, or fails with 22P02. */
  public NamedOid parseLabel(String label) {
    return findLabel(label)
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid input value for enum " + name + ": \"" + label + "\""));
  }

  public Optional<NamedOid> findLabel(String label) {
    return labels.stream().filter(value -> value.name().equals(label)).findFirst();
  }

  /** Returns {@code value} with its label, which an index key lacks. */
  NamedOid restoreLabel(NamedOid value) {
    return labels.stream().filter(label -> label.oid() == value.oid()).findFirst().orElse(value);
  }

  /**
   * Returns this type with {@code label} at {@code index}. The other labels keep their sort keys.
   */
  public EnumType addLabel(int index, String label) {
    if (findLabel(label).isPresent()) {
      throw new MuroException(
          SqlState.DUPLICATE_OBJECT, "enum label \"" + label + "\" already exists");
    }
    long sortKey = 0;
    if (index > 0 && index < labels.size()) {
      sortKey = Math.floorDiv(labels.get(index - 1).oid() + labels.get(index).oid(), 2);
      if (sortKey == labels.get(index - 1).oid()) {
        throw new MuroException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "enum "
                + name
                + " has no sort key left before label \""
                + labels.get(index).name()
                + "\"");
      }
    } else if (!labels.isEmpty()) {
      sortKey =
          index == 0
              ? labels.getFirst().oid() - SORT_KEY_GAP
              : labels.getLast().oid() + SORT_KEY_GAP;
    }
    List<NamedOid> extended = new ArrayList<>(labels);
    extended.add(index, new NamedOid(sortKey, label));
    return new EnumType(oid, name, List.copyOf(extended));
  }

  /** Returns whether {@code type} is this enum or its array, with whichever labels. */
  public boolean isUsedBy(SqlType type) {
    return type.enumType() != null && type.enumType().oid == oid;
  }
}
