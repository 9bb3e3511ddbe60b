package dev.muro.engine.feed;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Publication;
import dev.muro.catalog.RowRemoval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What must be read to find the changes of published rows from one schema to another, which is the
 * same except at the timestamp of a schema change.
 *
 * <p>A change in a transaction can give rows new key spaces, as a bulk load or a conversion does.
 * All rows of the replaced slices then count as deleted or inserted, and {@link TransactionBuilder}
 * drops the pairs that are equal. TRUNCATE and the removal of slices leave a {@link RowRemoval}, so
 * that their rows are not read.
 */
final class SchemaTransition {
  private final PublishedSchema before;
  private final PublishedSchema after;
  private final List<SliceSource> sources = new ArrayList<>();
  private final Set<Long> truncatedOids = new HashSet<>();
  private final Set<Long> clearedOids = new HashSet<>();
  private final Map<Long, PublishedSchema.Slice> newSlicesByLeafOid = new HashMap<>();

  SchemaTransition(PublishedSchema before, PublishedSchema after) {
    this.before = before;
    this.after = after;
    Set<RowRemoval> oldRemovals = Set.copyOf(before.getCatalog().listObjects(RowRemoval.class));
    for (RowRemoval removal : after.getCatalog().listObjects(RowRemoval.class)) {
      if (!oldRemovals.contains(removal)) {
        clearedOids.add(removal.relationOid());
        if (removal.isTruncation()) {
          truncatedOids.add(removal.relationOid());
        }
      }
    }
    after.getSlices().forEach(slice -> newSlicesByLeafOid.put(slice.leafOid(), slice));
    Map<List<Integer>, PublishedSchema.Slice> oldSlices = mapOldSlices();
    for (PublishedSchema.Slice slice : after.getSlices()) {
      PublishedSchema.Slice old = oldSlices.get(slice.listKeySpaces());
      boolean isKept = old != null && old.hasSameParts(slice);
      addSource(isKept ? oldSlices.remove(slice.listKeySpaces()) : null, slice);
    }
    for (PublishedSchema.Slice old : oldSlices.values()) {
      if (!clearedOids.contains(old.leafOid()) && !clearedOids.contains(old.tableOid())) {
        addSource(old, null);
      }
    }
  }

  /**
   * An online rewrite switches to a form that is already complete, so that form also describes the
   * rows before the switch.
   */
  private Map<List<Integer>, PublishedSchema.Slice> mapOldSlices() {
    Set<Long> switchedOids = new HashSet<>();
    for (PublishedSchema.Slice old : before.getSlices()) {
      PublishedSchema.Slice counterpart = newSlicesByLeafOid.get(old.leafOid());
      if (old.table().isBeingRewritten() && counterpart != null) {
        // No other change is allowed on a table during its rewrite.
        switchedOids.add(old.tableOid());
      }
    }
    Map<List<Integer>, PublishedSchema.Slice> slices = new LinkedHashMap<>();
    Stream.concat(
            before.getSlices().stream().filter(old -> !switchedOids.contains(old.tableOid())),
            after.getSlices().stream().filter(slice -> switchedOids.contains(slice.tableOid())))
        .forEach(slice -> slices.put(slice.listKeySpaces(), slice));
    return slices;
  }

  private void addSource(
      PublishedSchema.@Nullable Slice old, PublishedSchema.@Nullable Slice current) {
    SliceSource.Decoder oldDecoder = createDecoder(old);
    SliceSource.Decoder newDecoder = createDecoder(current);
    if (oldDecoder != null || newDecoder != null) {
      List<Integer> keySpaceIds = requireNonNull(current == null ? old : current).listKeySpaces();
      sources.add(new SliceSource(keySpaceIds, oldDecoder, newDecoder));
    }
  }

  private SliceSource.@Nullable Decoder createDecoder(PublishedSchema.@Nullable Slice slice) {
    PublishedSchema.Target target = slice == null ? null : after.findTarget(slice.leafOid());
    if (slice == null || target == null) {
      return null;
    }
    long tableOid = requireNonNull(newSlicesByLeafOid.get(slice.leafOid())).tableOid();
    return new SliceSource.Decoder(slice, target, tableOid != slice.tableOid());
  }

  PublishedSchema getSchema() {
    return after;
  }

  List<SliceSource> getSources() {
    return sources;
  }

  /** As in PostgreSQL, the truncation of a partition is not sent under its table's name. */
  List<Relation> listTruncatedRelations() {
    Set<Relation> relations = new LinkedHashSet<>();
    for (PublishedSchema.Slice slice :
        truncatedOids.isEmpty() ? List.<PublishedSchema.Slice>of() : after.getSlices()) {
      PublishedSchema.Target target = after.findTarget(slice.leafOid());
      if (target != null
          && target.operations().contains(Publication.Operation.TRUNCATE)
          && (truncatedOids.contains(slice.tableOid())
              || truncatedOids.contains(target.relation().oid()))) {
        relations.add(target.relation());
      }
    }
    return List.copyOf(relations);
  }
}
