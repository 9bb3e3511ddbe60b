package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DumpedPlacement;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.BytesReader;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Allocates key spaces outside the catalog, for a transaction that may not hold the catalog's lock
 * until its commit. Nothing clears them, so only that commit may write to them. All methods block.
 */
public final class KeySpaceReserver {
  private final CatalogStore store;

  /** The identifier after the last reserved one, or 0. */
  private int endId;

  public KeySpaceReserver(CatalogStore store) {
    this.store = store;
  }

  /**
   * Returns {@code edit} of {@code catalog} with reserved key spaces instead of those that its
   * earlier result {@code draft} has allocated.
   */
  public RewriteTarget repeatEdit(
      Catalog catalog, RewriteTarget draft, Function<Catalog, RewriteTarget> edit) {
    int count = draft.catalog().nextKeySpaceId() - catalog.nextKeySpaceId();
    if (count == 0) {
      return draft;
    }
    int firstId = store.reserveKeySpaces(count, null);
    endId = firstId + count;
    RewriteTarget target = edit.apply(catalog.raiseNextKeySpaceId(firstId));
    Catalog result = target.catalog();
    if (result.nextKeySpaceId() != endId) {
      throw new MuroException(
          SqlState.INTERNAL_ERROR,
          "a schema change allocated key spaces up to %d, expected %d"
              .formatted(result.nextKeySpaceId(), endId));
    }
    return new RewriteTarget(
        new Catalog(
            result.version(),
            catalog.nextKeySpaceId(),
            result.tables(),
            result.views(),
            result.objects()),
        target.fillValues());
  }

  /**
   * Returns whether {@code edited} changes a table with a placement constraint. The allocator
   * leaves the group of its uncommitted key spaces alone only if those are not reserved.
   */
  public boolean changesConstrainedTable(Catalog catalog, Catalog edited) {
    return edited.tables().values().stream()
        .filter(table -> !table.equals(catalog.tables().get(table.id())))
        .anyMatch(
            table ->
                DumpedPlacement.findIn(table).isPresent()
                    || TablePlacement.findEffective(edited, table)
                        .filter(placement -> !placement.allowedSites().isEmpty())
                        .isPresent());
  }

  /** Returns the key spaces that {@code changed} has allocated since {@code base}. */
  public static List<Span> listUnreservedSpans(Catalog base, Catalog changed) {
    return IntStream.range(base.nextKeySpaceId(), changed.nextKeySpaceId())
        .mapToObj(StorageKeys::createSpan)
        .toList();
  }

  /** Returns whether a restore has reset the counter, which could then repeat these key spaces. */
  public boolean hasLostReservations() {
    return endId > 0
        && store
            .readFresh(SystemKeys.RESERVED_KEY_SPACES)
            .value()
            .filter(stored -> new BytesReader(stored).readInt() >= endId)
            .isEmpty();
  }
}
