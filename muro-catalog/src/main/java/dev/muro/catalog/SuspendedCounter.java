package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.List;

/**
 * A sequence's counter that issues no values, since a recovery may have left it below its column.
 */
public record SuspendedCounter(long counterId) implements SchemaObject {
  public static boolean isSuspended(Catalog catalog, SequenceDescriptor sequence) {
    return catalog
        .listObjects(SuspendedCounter.class)
        .contains(new SuspendedCounter(sequence.counterId()));
  }

  /** Fails with 55000 if {@code sequence} is suspended. */
  public static void checkNotSuspended(Catalog catalog, SequenceDescriptor sequence) {
    if (isSuspended(catalog, sequence)) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "sequence \"%s\" could repeat values after a recovery; finish muro recover, or call muro.raise_sequence"
              .formatted(sequence.name()));
    }
  }

  public Catalog addTo(Catalog catalog) {
    return SchemaObjects.replaceObjects(catalog, this::equals, List.of(this));
  }

  public Catalog removeFrom(Catalog catalog) {
    return SchemaObjects.replaceObjects(catalog, this::equals, List.of());
  }
}
