package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.EnumTypes;
import dev.muro.catalog.InvalidIndexes;
import dev.muro.catalog.LostParents;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.StoredDomains;
import dev.muro.catalog.StoredLiterals;
import dev.muro.catalog.StoredRows;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import dev.muro.sql.binder.ddl.ReturnBodyBinder;
import dev.muro.sql.binder.ddl.ValuesStars;
import dev.muro.sql.binder.ddl.ViewBinder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A catalog as the system group and each node's cache store it.
 *
 * @param minimumTimestamp at least the commit timestamp of the newest index backfill, and in a
 *     cache also of this version. A snapshot below it could find an index incomplete or a truncated
 *     table empty too early
 * @param rewrites the running jobs and the most recently finished ones, least recently changed
 *     first
 * @param handledLosses not empty if a forced recovery of release 0.4.0 has made secondary indexes
 *     invalid
 */
public record StoredCatalog(
    Catalog catalog,
    long minimumTimestamp,
    List<RewriteJob> rewrites,
    @AddedField List<HandledLoss> handledLosses) {
  /** Only releases up to 0.4.0 read its fields. */
  record HandledLoss(GroupId groupId, int lossCount) {}

  public static final StoredCatalog EMPTY =
      new StoredCatalog(Catalog.EMPTY, 0, List.of(), List.of());

  private static final int MAX_FINISHED_REWRITES = 32;
  private static final long DECODED_SIZE_FACTOR = 2;

  private static final int FORMAT_VERSION = 4;
  private static final int RELEASE_0_4_FORMAT_VERSION = 3;
  private static final Codec<StoredCatalog> CODEC = Codec.ofStored(StoredCatalog.class);

  public static StoredCatalog decode(Bytes bytes) {
    // Prepared statements and transactions can keep each version reachable.
    HeapGuard.PROCESS.recordAllocation(DECODED_SIZE_FACTOR * bytes.length());
    BytesReader reader = new BytesReader(bytes);
    int formatVersion = reader.readVarInt();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "catalog format version "
              + formatVersion
              + " is unknown, expected 1 to "
              + FORMAT_VERSION);
    }
    StoredCatalog stored = CODEC.read(reader);
    // Releases up to 0.3.0 stored no validity, and none of them has written a catalog with a loss.
    Catalog catalog =
        formatVersion <= RELEASE_0_4_FORMAT_VERSION && stored.handledLosses().isEmpty()
            ? InvalidIndexes.validateReleaseIndependentIndexes(stored.catalog())
            : stored.catalog();
    catalog =
        StoredDomains.restoreDefinitions(
            StoredLiterals.resolveLiterals(EnumTypes.restoreLabels(catalog)));
    if (formatVersion <= RELEASE_0_4_FORMAT_VERSION) {
      catalog =
          ReturnBodyBinder.bindStoredBodies(
              InvalidIndexes.invalidateIndexesOfChangedFunctions(catalog));
    }
    catalog = LostParents.addPlaceholders(StoredRows.adaptConditions(catalog));
    return stored.withCatalog(ViewBinder.correctRowColumns(ValuesStars.migrateRoutines(catalog)));
  }

  Bytes encode() {
    BytesWriter writer = new BytesWriter().writeVarInt(FORMAT_VERSION);
    CODEC.write(
        writer, withCatalog(EnumTypes.omitRepeatedLabels(StoredDomains.omitDefinitions(catalog))));
    Bytes encoded = writer.toBytes();
    // This stands for the version that its node has computed, and never decodes.
    HeapGuard.PROCESS.recordAllocation(encoded.length());
    return encoded;
  }

  public StoredCatalog raiseMinimumTimestamp(long timestamp) {
    return new StoredCatalog(
        catalog, Math.max(minimumTimestamp, timestamp), rewrites, handledLosses);
  }

  public StoredCatalog withCatalog(Catalog newCatalog) {
    return new StoredCatalog(newCatalog, minimumTimestamp, rewrites, handledLosses);
  }

  /**
   * Returns an equal catalog that reuses the unchanged tables of {@code previous}, since prepared
   * statements keep the versions that they were bound to reachable.
   */
  StoredCatalog shareTablesWith(Catalog previous) {
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(catalog.tables());
    previous.tables().forEach((id, table) -> tables.replace(id, table, table));
    return withCatalog(catalog.withTables(Collections.unmodifiableMap(tables)));
  }

  public @Nullable RewriteJob findRewrite(long rewriteId) {
    return rewrites.stream().filter(job -> job.id() == rewriteId).findFirst().orElse(null);
  }

  /** Adds {@code job}, or replaces its earlier state. */
  public StoredCatalog withRewrite(RewriteJob job) {
    List<RewriteJob> jobs = new ArrayList<>(rewrites);
    jobs.removeIf(other -> other.id() == job.id());
    jobs.add(job);
    List<RewriteJob> finished = jobs.stream().filter(RewriteJob::isFinished).toList();
    jobs.removeAll(finished.subList(0, Math.max(0, finished.size() - MAX_FINISHED_REWRITES)));
    return new StoredCatalog(catalog, minimumTimestamp, List.copyOf(jobs), handledLosses);
  }
}
