package dev.muro.backup;

import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.backup.repository.Manifest;
import dev.muro.backup.repository.ManifestName;
import dev.muro.backup.repository.RestoreChain;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Translates the placement constraints of a backup to the target's sites of the same names. */
final class RestoredConstraints {
  /** Describes each constraint that the last restore has omitted or changed. */
  record Warnings(List<String> messages) {
    static final Codec<Warnings> CODEC = Codec.ofStored(Warnings.class);
  }

  private final ClusterTopology topology;
  private final Map<SiteId, String> sourceSiteNames = new HashMap<>();

  /** By the timestamp of each catalog. */
  private final NavigableMap<Long, Collection<KeySpacePlacement>> history = new TreeMap<>();

  private List<Span> uncommittedSpans =
      List.of(
          new Span(
              StorageKeys.createSpan(Catalog.FIRST_RESERVED_KEY_SPACE).start(),
              StorageKeys.createSpan(SequenceDescriptor.FIRST_KEY_SPACE).start()));

  /** Reads the catalogs of {@code chain} up to {@code timestamp}. Blocks. */
  RestoredConstraints(
      ClusterTopology topology, BackupRepository repository, RestoreChain chain, long timestamp) {
    this.topology = topology;
    readCatalogs(repository, chain.snapshot(), timestamp);
    for (ManifestName change : chain.changes()) {
      if (change.afterTimestamp() < timestamp) {
        readCatalogs(repository, change, timestamp);
      }
    }
  }

  private void readCatalogs(BackupRepository repository, ManifestName name, long timestamp) {
    Manifest manifest = repository.readManifest(name);
    sourceSiteNames.putAll(manifest.siteNames());
    for (DataFile file : repository.listFiles(manifest)) {
      if (file.span().contains(SystemKeys.CATALOG)) {
        repository.readVersions(
            file,
            version -> {
              if (version.key().equals(SystemKeys.CATALOG)
                  && version.value() != null
                  && version.timestamp() <= timestamp) {
                Catalog catalog = StoredCatalog.decode(version.value()).catalog();
                history.put(
                    version.timestamp(), KeySpacePlacement.mapConstraints(catalog).values());
                uncommittedSpans =
                    SpanSets.subtract(
                        uncommittedSpans,
                        SpanSets.normalize(
                            catalog.tables().values().stream()
                                .flatMap(table -> table.listSpans().stream())
                                .toList()));
              }
            });
      }
    }
  }

  /**
   * Returns the reserved key spaces that no catalog has. Their rows are those of open or undone
   * bulk loads, whose allowed sites the backup lacks, so the restore must not write them.
   */
  List<Span> listUncommittedSpans() {
    return uncommittedSpans;
  }

  /** Returns the last allowed sites of each key space that the restore writes, if it has any. */
  List<KeySpacePlacement> listKeySpaceConstraints() {
    Map<Integer, KeySpacePlacement> newest = new TreeMap<>();
    history.values().stream()
        .flatMap(Collection::stream)
        .forEach(placement -> newest.put(placement.keySpaceId(), placement));
    return newest.values().stream()
        .flatMap(placement -> translateConstraint(placement).stream())
        .toList();
  }

  /** Returns {@code catalog} with the constraints that the target can satisfy. */
  Catalog translateCatalog(Catalog catalog) {
    List<SchemaObject> constraints = new ArrayList<>();
    catalog
        .listObjects(TablePlacement.class)
        .forEach(placement -> translateConstraint(placement).ifPresent(constraints::add));
    // The restore clears the rows of dropped tables, and keeps the chunks of batches.
    catalog.listObjects(KeySpacePlacement.class).stream()
        .filter(placement -> placement.keySpaceId() >= KeySpacePlacement.FIRST_CHUNK_KEY_SPACE)
        .forEach(placement -> translateConstraint(placement).ifPresent(constraints::add));
    return SchemaObjects.replaceObjects(
        catalog,
        object -> object instanceof TablePlacement || object instanceof KeySpacePlacement,
        constraints);
  }

  /** Describes the constraints of {@code catalog} that {@link #translateCatalog} changes. */
  Warnings describeChanges(Catalog catalog) {
    List<String> messages = new ArrayList<>();
    for (TablePlacement source : catalog.listObjects(TablePlacement.class)) {
      TablePlacement target = translateConstraint(source).orElse(null);
      if (target == null
          || target.minCopyCount() < source.minCopyCount()
          || target.allowedSites().size() < source.allowedSites().size()) {
        messages.add(
            "the placement constraint of table \"%s\" (min_copies=%d, allowed_sites=%s) is %s, since %s; see muro.set_constraint"
                .formatted(
                    source.tableName(),
                    source.minCopyCount(),
                    source.allowedSites().stream()
                        .map(site -> sourceSiteNames.getOrDefault(site, "?"))
                        .toList(),
                    target == null ? "not restored" : "reduced to the available sites",
                    sourceSiteNames.keySet().containsAll(source.allowedSites())
                        ? "this cluster lacks sites"
                        : "the backup's release stored no names of sites"));
      }
    }
    return new Warnings(messages);
  }

  private Optional<KeySpacePlacement> translateConstraint(KeySpacePlacement source) {
    return translateConstraint(new TablePlacement("", source.minCopyCount(), source.allowedSites()))
        .filter(target -> !target.allowedSites().isEmpty())
        .map(
            target ->
                new KeySpacePlacement(
                    source.keySpaceId(), target.minCopyCount(), target.allowedSites()));
  }

  private Optional<TablePlacement> translateConstraint(TablePlacement source) {
    return TablePlacement.resolveSiteNames(
        source.tableName(),
        source.minCopyCount(),
        source.allowedSites().stream()
            .map(site -> sourceSiteNames.getOrDefault(site, "?"))
            .toList(),
        topology);
  }
}
