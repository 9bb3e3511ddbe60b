package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import dev.muro.common.Span;
import dev.muro.schema.store.TemporaryObjects;
import dev.muro.types.SearchPath;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys that must reject the requests of a catalog once another has replaced it. */
public final class FencedSpans {
  private FencedSpans() {}

  /** Returns those that the session with {@code temporarySchema}, which may be null, can use. */
  public static List<Span> listForSession(
      Catalog before, Catalog after, @Nullable String temporarySchema) {
    Set<Span> spans = new LinkedHashSet<>(listForChange(before, after));
    for (TableDescriptor table : before.tables().values()) {
      String schema = Schemas.getSchema(before, table.name());
      if (SearchPath.isTemporarySchema(schema) && !schema.equals(temporarySchema)) {
        table.listSpans().forEach(spans::remove);
      }
    }
    return List.copyOf(spans);
  }

  /**
   * Returns the keys of changed tables and sequences, and of the tables whose writers check them.
   */
  public static List<Span> listForChange(Catalog before, Catalog after) {
    Set<Span> spans = new LinkedHashSet<>(Schemas.listHiddenSpans(before, after));
    for (TableDescriptor table : before.tables().values()) {
      if (!table.equals(after.tables().get(table.id()))) {
        spans.addAll(table.listSpans());
      }
    }
    for (TableDescriptor table : after.tables().values()) {
      if (!table.equals(before.tables().get(table.id()))) {
        Stream.concat(table.foreignKeys().stream(), Stream.ofNullable(table.parentKey()))
            .map(key -> before.tables().get(key.referencedTableId()))
            .filter(Objects::nonNull)
            .forEach(target -> spans.addAll(target.listSpans()));
      }
    }
    // A gateway that still has a view's old text learns of the change from the view's tables.
    // The only session that can name a temporary view knows of its change.
    listChangedViews(before, after).stream()
        .filter(view -> !Schemas.isTemporary(before, view.name()))
        .forEach(view -> spans.addAll(Views.listSpans(before, view)));
    TemporaryObjects.listAffectedTables(before, after)
        .forEach(table -> spans.addAll(table.listSpans()));
    listAlteredSequences(before, after)
        .forEach(sequence -> spans.add(Span.ofKey(sequence.getCounterKey())));
    return List.copyOf(spans);
  }

  /** Returns the sequences of {@code before} that derive other values in {@code after}. */
  private static List<SequenceDescriptor> listAlteredSequences(Catalog before, Catalog after) {
    Map<Long, SequenceDescriptor> retainedById =
        after.listObjects(SequenceDescriptor.class).stream()
            .collect(Collectors.toMap(SequenceDescriptor::getId, sequence -> sequence));
    return before.listObjects(SequenceDescriptor.class).stream()
        .filter(old -> !old.hasSameValuesAs(retainedById.getOrDefault(old.getId(), old)))
        .toList();
  }

  static List<ViewDescriptor> listChangedViews(Catalog before, Catalog after) {
    return before.views().values().stream()
        .filter(view -> !view.equals(after.views().get(view.name())))
        .toList();
  }
}
