package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A user-defined enum type. A value is a {@link NamedOid} of its sort key and its label.
 *
 * @param oid an even number; the array type has the next one
 * @param labels in ascending order
 */
public record EnumType(int oid, String name, List<NamedOid> labels) {
  /** Object identifiers from here on belong to enum types. */
  public static final int FIRST_OID = 1 << 30;

  /** The keys of 1,000 labels that are this far apart still add without overflow. */
  private static final long SORT_KEY_GAP = 1L << 50;

  /** A run of labels that are each added beside the previous one takes this part of its gap. */
  private static final long RUN_GAP_DIVISOR = 1024;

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
    return labels.stream()
        .filter(label -> NamedOid.ORDER.compare(label, value) == 0)
        .findFirst()
        .orElse(value);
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
    if (!labels.isEmpty()) {
      sortKey =
          index == 0
              ? labels.getFirst().oid() - SORT_KEY_GAP
              : labels.getLast().oid() + SORT_KEY_GAP;
    }
    List<NamedOid> extended = new ArrayList<>(labels);
    extended.add(
        index,
        (index > 0 && index < labels.size())
            ? createValueBefore(index, label)
            : new NamedOid(sortKey, label));
    return new EnumType(oid, name, List.copyOf(extended));
  }

  /** The key that closes a gap gets a fraction, which leaves room on both its sides. */
  private NamedOid createValueBefore(int index, String label) {
    NamedOid lower = labels.get(index - 1);
    NamedOid upper = labels.get(index);
    if (getGapBefore(index) > 1) {
      long key = chooseKeyBefore(index);
      return new NamedOid(
          key, label, (key == lower.oid() + 1 || key == upper.oid() - 1) ? "1" : "");
    }
    boolean extendsLower =
        lower.oid() == upper.oid() && upper.fraction().startsWith(lower.fraction());
    if (!lower.fraction().isEmpty() && !extendsLower) {
      return new NamedOid(lower.oid(), label, lower.fraction() + "1");
    }
    // Only an earlier release can have stored adjacent keys without a fraction.
    if (upper.fraction().isEmpty()) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "enum " + name + " has no sort key left before label \"" + upper.name() + "\"");
    }
    return new NamedOid(upper.oid(), label, upper.fraction().replaceFirst("1$", "01"));
  }

  /** Halves the gap before {@code index}, unless one of its ends has kept moving inwards. */
  private long chooseKeyBefore(int index) {
    long gap = getGapBefore(index);
    boolean isLowerEndFixed = getGapBefore(index - 1) / RUN_GAP_DIVISOR >= gap;
    boolean isUpperEndFixed = getGapBefore(index + 1) / RUN_GAP_DIVISOR >= gap;
    if (isLowerEndFixed == isUpperEndFixed) {
      return labels.get(index - 1).oid() + gap / 2;
    }
    long step = Math.max(1, gap / RUN_GAP_DIVISOR);
    return isLowerEndFixed ? labels.get(index).oid() - step : labels.get(index - 1).oid() + step;
  }

  /** The first and the last label count as having the widest gap on their outer side. */
  private long getGapBefore(int index) {
    return (index == 0 || index == labels.size())
        ? IntStream.range(1, labels.size()).mapToLong(this::getGapBefore).max().orElseThrow()
        : labels.get(index).oid() - labels.get(index - 1).oid();
  }

  /** Returns whether {@code type} is or contains this enum or its array, with whichever labels. */
  public boolean isUsedBy(SqlType type) {
    if (type.rowType() != null) {
      return type.getFields().stream().anyMatch(field -> isUsedBy(field.type()));
    }
    return (type.enumType() != null && type.enumType().oid == oid)
        || (type.domain() != null
            && type.domain().listUsedTypes().stream().anyMatch(this::isUsedBy));
  }
}
