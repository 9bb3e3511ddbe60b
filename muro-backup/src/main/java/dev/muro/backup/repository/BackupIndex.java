package dev.muro.backup.repository;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The names of a location's unexpired manifests, each list oldest first. */
public record BackupIndex(
    List<ManifestName> snapshots, List<ManifestName> changes, List<ManifestName> receipts) {

  /** Proof that a manifest is missing: without it, {@code evidence} cannot be restored in full. */
  public record Gap(ManifestName evidence, String description) {}

  /** Lists the objects in the reverse order of their writing, so a running job causes no gap. */
  static BackupIndex readIndex(LocationObjects objects) {
    List<ManifestName> receipts = objects.listManifests(ManifestName.RECEIPT_DIRECTORY);
    BackupIndex index = readManifestNames(objects, receipts, Long.MAX_VALUE);
    if (index.changes.isEmpty() || index.listGaps().isEmpty()) {
      return index;
    }
    // A listing can omit an object that is written meanwhile, and yet have the next one.
    return readManifestNames(objects, receipts, index.changes.getLast().timestamp());
  }

  private static BackupIndex readManifestNames(
      LocationObjects objects, List<ManifestName> receipts, long maxChangeTimestamp) {
    List<ManifestName> changes =
        objects.listManifests(ManifestName.CHANGE_DIRECTORY).stream()
            .filter(name -> name.timestamp() <= maxChangeTimestamp)
            .toList();
    BackupIndex stored =
        new BackupIndex(objects.listManifests(ManifestName.SNAPSHOT_DIRECTORY), changes, receipts);
    ExpiryHorizons horizons = ExpiryHorizons.readHorizons(objects);
    return stored.selectNames(name -> !horizons.isExpired(name));
  }

  public BackupIndex selectCluster(long clusterId) {
    return selectNames(name -> name.clusterId() == clusterId);
  }

  private BackupIndex selectNames(Predicate<ManifestName> isSelected) {
    return new BackupIndex(
        snapshots.stream().filter(isSelected).toList(),
        changes.stream().filter(isSelected).toList(),
        receipts.stream().filter(isSelected).toList());
  }

  Stream<ManifestName> streamNames() {
    return Stream.of(snapshots, changes, receipts).flatMap(List::stream);
  }

  public List<Long> listClusterIds() {
    return streamNames().map(ManifestName::clusterId).distinct().toList();
  }

  /** Returns each snapshot with the changes that continue it, oldest first. */
  public List<RestoreChain> listChains() {
    return snapshots.stream().map(snapshot -> RestoreChain.follow(snapshot, changes)).toList();
  }

  /** Returns the gaps, oldest first. A missing manifest leaves one for each that depends on it. */
  public List<Gap> listGaps() {
    return listClusterIds().stream()
        .flatMap(clusterId -> selectCluster(clusterId).streamGapsOfCluster())
        .sorted(Comparator.comparingLong(gap -> gap.evidence().timestamp()))
        .toList();
  }

  private Stream<Gap> streamGapsOfCluster() {
    List<RestoreChain> chains = listChains();
    return Stream.concat(changes.stream(), receipts.stream())
        .distinct()
        .filter(name -> name.isSnapshot() ? !snapshots.contains(name) : !isCovered(name, chains))
        .map(name -> new Gap(name, describeGap(name, chains)));
  }

  /** The round during which the oldest snapshot was taken has no predecessor. */
  private static boolean isCovered(ManifestName change, List<RestoreChain> chains) {
    return chains.stream().anyMatch(chain -> chain.coversTimestamp(change.timestamp()))
        && (change.afterTimestamp() < chains.getFirst().snapshot().timestamp()
            || chains.stream().anyMatch(chain -> chain.coversTimestamp(change.afterTimestamp())));
  }

  private static String describeGap(ManifestName evidence, List<RestoreChain> chains) {
    if (evidence.isSnapshot()) {
      return "the snapshot manifest %s of %s is missing".formatted(evidence, evidence.getTime());
    }
    return chains.stream()
        .map(RestoreChain::getLast)
        .filter(last -> last.timestamp() <= evidence.afterTimestamp())
        .max(Comparator.comparingLong(ManifestName::timestamp))
        .map(
            last ->
                "the archive of cluster %016x lacks a manifest after %s"
                    .formatted(last.clusterId(), last.getTime()))
        .orElse(
            "the first changes of cluster %016x have no snapshot".formatted(evidence.clusterId()));
  }
}
