package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DataRemoval;
import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Disk;
import dev.muro.replica.recovery.RecoveryPlan;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The schema's part of a recovery plan.
 *
 * @param encodedCatalog what each node caches before it starts
 * @param losses of the tables and sequences that may lack acknowledged commits
 * @param sharers the tables that keep their part of commits whose other part may be lost
 * @param earlierNames the tables and sequences that earlier recoveries have affected
 * @param earlierRemovals those in the loss windows of earlier recoveries
 * @param lacksRestoredBatches whether a restore that remains has written its records of batches in
 *     the system group's loss window, of this or an earlier recovery
 */
public record RecoveredSchema(
    Bytes encodedCatalog,
    List<RelationLoss> losses,
    List<Sharer> sharers,
    @AddedField List<String> earlierNames,
    @AddedField List<DataRemoval> earlierRemovals,
    @AddedField boolean lacksRestoredBatches) {
  RecoveredSchema(Bytes encodedCatalog, List<RelationLoss> losses, List<Sharer> sharers) {
    this(encodedCatalog, losses, sharers, List.of(), List.of(), false);
  }

  /**
   * A table or sequence that may lack the commits above {@code closedTimestamp}.
   *
   * @param damagedGroupCount how many of the {@code groupCount} groups with its rows may
   */
  public record RelationLoss(
      String name, long closedTimestamp, int damagedGroupCount, int groupCount) {}

  /** See {@link RecoveryPlan.Sharer}. The counts are those of the groups that store the table. */
  public record Sharer(String tableName, int undecidedCount) {}

  static final Codec<RecoveredSchema> CODEC = Codec.ofStored(RecoveredSchema.class);

  public static RecoveredSchema decodeFrom(RecoveryPlan plan) {
    return CODEC.decode(plan.details());
  }

  public Catalog decodeCatalog() {
    return StoredCatalog.decode(encodedCatalog).catalog();
  }

  RecoveredSchema inheritChecks(RecoveredSchema earlier) {
    return new RecoveredSchema(
        encodedCatalog,
        losses,
        sharers,
        List.copyOf(earlier.listCheckedNames()),
        earlier.listRemovalsInLossWindow(),
        lacksRestoredBatches || earlier.lacksRestoredBatches);
  }

  /** Returns the tables and sequences that this or an earlier recovery has affected. */
  public Set<String> listCheckedNames() {
    Set<String> names = new TreeSet<>(earlierNames);
    names.addAll(listAffectedNames());
    return names;
  }

  /** Returns the tables and sequences that may disagree with others. */
  public Set<String> listAffectedNames() {
    return Stream.concat(
            losses.stream().map(RelationLoss::name),
            sharers.stream().filter(sharer -> sharer.undecidedCount() > 0).map(Sharer::tableName))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the removals of data whose earlier copying into a table can be lost, oldest first. */
  public List<DataRemoval> listRemovalsInLossWindow() {
    Catalog catalog = decodeCatalog();
    long windowStart =
        losses.stream()
            .filter(loss -> catalog.findTable(loss.name()).isPresent())
            .mapToLong(RelationLoss::closedTimestamp)
            // The report of a table without a copy covers data of any age.
            .filter(timestamp -> timestamp > 0)
            .min()
            .orElse(Long.MAX_VALUE);
    return Stream.concat(
            earlierRemovals.stream(),
            catalog.listObjects(DataRemoval.class).stream()
                .filter(removal -> removal.timestamp() > windowStart))
        .distinct()
        .toList();
  }

  /** Replaces the catalog cache on {@code cacheDisk}. */
  public void writeCache(Disk cacheDisk) throws IOException {
    CatalogCache.replaceCatalog(cacheDisk, encodedCatalog);
  }
}
