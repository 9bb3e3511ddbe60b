package dev.muro.replica.recovery;

import dev.muro.raft.log.Fork;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.directory.GossipDirectory;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.storage.StoreReader;
import java.io.IOException;
import java.util.List;

/**
 * Recognizes an unfinished {@code recover --force} of releases up to 0.4.0. Those reconciled the
 * routes of the abandoned history afterwards, which this release cannot.
 */
public final class ForcedRecoveryCheck {
  private ForcedRecoveryCheck() {}

  /** Fails if a forced group in {@code store} still contradicts the stored routes. */
  public static void requireFinished(StoreReader store) throws IOException {
    List<GroupRoute> routes = GossipDirectory.readCachedRoutes(store);
    List<StoredReplica> replicas = StoredReplica.readAll(store);
    for (GroupRoute route : routes) {
      GroupDescriptor listed = route.descriptor();
      if (Fork.wasForcedBetween(0, route.leaderTerm())
          && (routes.stream()
                  .anyMatch(
                      other ->
                          !other.equals(route) && other.descriptor().overlapsSpans(listed.spans()))
              || replicas.stream()
                  .anyMatch(replica -> contradictsRoute(replica.descriptor(), listed)))) {
        throw new IOException(
            "the forced recovery of group %d is unfinished; finish it with the earlier release on a copy from before the upgrade, or stop this node and name it with --absent"
                .formatted(listed.groupId().value()));
      }
    }
  }

  private static boolean contradictsRoute(GroupDescriptor stored, GroupDescriptor listed) {
    return stored.groupId().equals(listed.groupId())
        && !stored.spans().isEmpty()
        && (listed.spans().isEmpty()
            || (stored.generation() == listed.generation() && !stored.equals(listed)));
  }
}
