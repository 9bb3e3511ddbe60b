package dev.muro.backup.repository;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A snapshot, and the manifests of the changes that follow it without a gap. */
public record RestoreChain(ManifestName snapshot, List<ManifestName> changes) {
  /** Selects from {@code allChanges}, which are sorted by their last timestamp. */
  static RestoreChain follow(ManifestName snapshot, List<ManifestName> allChanges) {
    List<ManifestName> changes = new ArrayList<>();
    long endTimestamp = snapshot.timestamp();
    for (ManifestName change : allChanges) {
      if (change.clusterId() == snapshot.clusterId()
          && change.afterTimestamp() <= endTimestamp
          && change.timestamp() > endTimestamp) {
        changes.add(change);
        endTimestamp = change.timestamp();
      }
    }
    return new RestoreChain(snapshot, changes);
  }

  /**
   * Returns the chain with the newest snapshot among those that cover {@code timestamp}, or fails
   * with 22023.
   */
  public static RestoreChain chooseChain(List<RestoreChain> chains, long timestamp) {
    return chains.reversed().stream()
        .filter(chain -> chain.coversTimestamp(timestamp))
        .findFirst()
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    chains.isEmpty()
                        ? "the location has no complete backup"
                        : "no backup covers %s; the newest covers %s"
                            .formatted(Instant.EPOCH.plusNanos(timestamp), chains.getLast())));
  }

  boolean coversTimestamp(long timestamp) {
    return snapshot.timestamp() <= timestamp && timestamp <= getLast().timestamp();
  }

  public ManifestName getLast() {
    return changes.isEmpty() ? snapshot : changes.getLast();
  }

  @Override
  public String toString() {
    return snapshot.getTime() + " to " + getLast().getTime();
  }
}
