package dev.muro.catalog;

import dev.muro.types.Identifiers;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Truncates identifiers to 63 bytes, except the longer names that a catalog has from releases up to
 * 0.3.0. Not thread-safe.
 */
public final class LongNames {
  /** Those releases truncated to this many UTF-16 code units. */
  private static final int MAX_STORED_LENGTH = 63;

  private final Catalog catalog;
  private @Nullable Set<String> storedNames;

  private final boolean truncatesByBytes;

  public LongNames(Catalog catalog) {
    this(catalog, true);
  }

  /**
   * Without {@code truncatesByBytes}, for text from those releases, aliases and variables stay long
   * too.
   */
  public LongNames(Catalog catalog, boolean truncatesByBytes) {
    this.catalog = catalog;
    this.truncatesByBytes = truncatesByBytes;
  }

  /** Returns the name that {@code identifier} denotes. */
  public String resolveIdentifier(String identifier) {
    String truncated = Identifiers.truncateName(identifier);
    if (truncated.length() == identifier.length()) {
      return identifier;
    }
    if (storedNames == null) {
      storedNames = collectNames();
    }
    int end = Math.min(identifier.length(), MAX_STORED_LENGTH);
    end -= Character.isHighSurrogate(identifier.charAt(end - 1)) ? 1 : 0;
    String longName = identifier.substring(0, end);
    return Stream.of(longName, identifier, truncated)
        .filter(storedNames::contains)
        .findFirst()
        .orElse(truncatesByBytes ? truncated : longName);
  }

  private Set<String> collectNames() {
    Set<String> names = new HashSet<>(catalog.views().keySet());
    for (TableDescriptor table : catalog.tables().values()) {
      names.add(table.name());
      names.addAll(table.listColumnNames());
      table.indexes().forEach(index -> names.add(index.name()));
      table.foreignKeys().forEach(key -> names.add(key.name()));
      table.checks().forEach(check -> names.add(check.name()));
    }
    for (ViewDescriptor view : Views.listDefinitions(catalog)) {
      names.addAll(view.columnNames());
      for (ViewDescriptor.AlteredTable table : view.alteredTables()) {
        names.add(table.originalName());
        names.addAll(table.originalColumnNames());
      }
    }
    for (RoutineDescriptor routine : catalog.listObjects(RoutineDescriptor.class)) {
      names.add(routine.name());
      routine.parameters().forEach(parameter -> names.add(parameter.name()));
    }
    catalog.listObjects(SequenceDescriptor.class).forEach(sequence -> names.add(sequence.name()));
    catalog.listObjects(EnumDescriptor.class).forEach(type -> names.add(type.name()));
    return names;
  }
}
