package dev.muro.schema.lease;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DataRemoval;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.catalog.ObjectComment;
import dev.muro.catalog.RelationOid;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.schema.store.StoredCatalog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * For each table, the {@link StoredCatalog#minimumTimestamp} of the first catalog in which this
 * node saw its present definition. Immutable.
 *
 * @param viewTimestamp the same for the present set of views
 * @param routineTimestamps the same by name, for the routines that were changed, added or dropped
 *     after the oldest table's timestamp
 */
public record TableTimestamps(
    Map<Integer, Entry> entries, long viewTimestamp, Map<String, Long> routineTimestamps) {
  public static final TableTimestamps NONE = new TableTimestamps(Map.of(), 0, Map.of());

  /** Beyond this, the change of a routine counts as one of all tables. */
  private static final int MAX_ROUTINE_COUNT = 1024;

  private record Entry(TableDescriptor table, long timestamp) {}

  /** The timestamps as of the catalog {@code version}. */
  record Stored(
      long version,
      Map<Integer, Long> tableTimestamps,
      long viewTimestamp,
      Map<String, Long> routineTimestamps) {
    static final Codec<Stored> CODEC = Codec.ofStored(Stored.class);
  }

  /** Encodes these timestamps, which are those of the catalog {@code version}. */
  public Bytes encode(long version) {
    Map<Integer, Long> timestamps = new TreeMap<>();
    entries.forEach((id, entry) -> timestamps.put(id, entry.timestamp()));
    return Stored.CODEC.encode(new Stored(version, timestamps, viewTimestamp, routineTimestamps));
  }

  /**
   * Returns these timestamps of {@code schema}, lowered to those of {@code encoded} unless they are
   * of an earlier catalog. A definition that a later catalog has had since before {@code schema} is
   * also that of {@code schema}.
   */
  public TableTimestamps restoreFrom(Bytes encoded, StoredCatalog schema) {
    Stored stored = Stored.CODEC.decode(encoded);
    if (stored.version() < schema.catalog().version()) {
      return this;
    }
    Map<Integer, Entry> restored = new HashMap<>();
    entries.forEach(
        (id, entry) -> {
          long timestamp = stored.tableTimestamps().getOrDefault(id, Long.MAX_VALUE);
          restored.put(id, new Entry(entry.table(), Math.min(entry.timestamp(), timestamp)));
        });
    return new TableTimestamps(
        restored,
        Math.min(viewTimestamp, stored.viewTimestamp()),
        new TreeMap<>(stored.routineTimestamps()));
  }

  /** Returns the timestamps after the change from {@code previous} to {@code next}. */
  public TableTimestamps advanceTo(Catalog previous, StoredCatalog next) {
    Map<String, Long> routines = new TreeMap<>(routineTimestamps);
    streamChangedRoutines(previous, next.catalog())
        .forEach(routine -> routines.put(routine.name(), next.minimumTimestamp()));
    // A query of any table can use a type or a grant, whose change must be in its snapshot.
    boolean keepsOtherObjects =
        routines.size() <= MAX_ROUTINE_COUNT
            && listOtherObjects(next.catalog()).equals(listOtherObjects(previous))
            && keepsPrivileges(previous, next.catalog());
    TableTimestamps valid = keepsOtherObjects ? this : NONE;
    Map<Integer, Entry> advanced = new HashMap<>();
    next.catalog()
        .tables()
        .forEach(
            (id, table) -> advanced.put(id, new Entry(table, valid.findTimestamp(next, table))));
    long oldestTimestamp =
        advanced.values().stream().mapToLong(Entry::timestamp).min().orElse(Long.MAX_VALUE);
    routines.values().removeIf(timestamp -> timestamp <= oldestTimestamp);
    return new TableTimestamps(
        advanced,
        next.catalog().views().equals(previous.views()) ? viewTimestamp : next.minimumTimestamp(),
        routines);
  }

  private static Stream<RoutineDescriptor> streamChangedRoutines(Catalog previous, Catalog next) {
    List<RoutineDescriptor> before = previous.listObjects(RoutineDescriptor.class);
    List<RoutineDescriptor> after = next.listObjects(RoutineDescriptor.class);
    if (before.equals(after)) {
      return Stream.empty();
    }
    Set<RoutineDescriptor> common = new HashSet<>(before);
    common.retainAll(new HashSet<>(after));
    return Stream.concat(before.stream(), after.stream())
        .filter(routine -> !common.contains(routine));
  }

  /** Ignores the grants of the relations and routines that only one of the catalogs has. */
  private static boolean keepsPrivileges(Catalog previous, Catalog next) {
    AccessControl before = AccessControl.of(previous);
    AccessControl after = AccessControl.of(next);
    return before.roles().equals(after.roles())
        && Stream.concat(before.acls().keySet().stream(), after.acls().keySet().stream())
            .filter(object -> !Objects.equals(before.acls().get(object), after.acls().get(object)))
            .noneMatch(object -> mayContain(previous, object) && mayContain(next, object));
  }

  private static boolean mayContain(Catalog catalog, SecuredObject object) {
    return switch (object.kind()) {
      case TABLE, SEQUENCE -> catalog.containsName(object.name());
      case FUNCTION ->
          catalog.listObjects(RoutineDescriptor.class).stream()
              .map(SecuredObject::of)
              .anyMatch(object::equals);
      default -> true;
    };
  }

  private static List<?> listOtherObjects(Catalog catalog) {
    return catalog.objects().stream()
        .filter(
            object ->
                !(object instanceof SequenceDescriptor
                    || object instanceof RoutineDescriptor
                    || object instanceof SchemaObject.Access
                    || object instanceof ObjectComment
                    || object instanceof RelationOid
                    || object instanceof DataRemoval
                    || object instanceof KeySpacePlacement
                    || object instanceof RowRewrite))
        .toList();
  }

  /** Returns the lowest timestamp at which {@code table} of {@code schema} can be read. */
  public long findTimestamp(StoredCatalog schema, TableDescriptor table) {
    Entry entry = entries.get(table.id());
    return entry != null && entry.table().equals(table)
        ? Math.min(entry.timestamp(), schema.minimumTimestamp())
        : schema.minimumTimestamp();
  }
}
