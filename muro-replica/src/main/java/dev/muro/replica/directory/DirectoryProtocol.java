package dev.muro.replica.directory;

import dev.muro.common.GroupId;
import dev.muro.replica.GroupRoute;
import java.util.List;

/** The messages between directories, and the directory's durable cache. */
final class DirectoryProtocol {
  private DirectoryProtocol() {}

  sealed interface Request {}

  /** A leader's news. */
  record Announce(List<GroupRoute> routes) implements Request {}

  /** Asks only for the receiver's digest, so that anti-entropy is cheap when nothing differs. */
  record GetDigest() implements Request {}

  /** Asks for every route that is newer than {@code knownVersions}. */
  record Fetch(List<RouteVersion> knownVersions) implements Request {}

  record RouteVersion(GroupId groupId, long generation, long leaderTerm) {
    static RouteVersion of(GroupRoute route) {
      return new RouteVersion(
          route.getGroupId(), route.descriptor().generation(), route.leaderTerm());
    }
  }

  /**
   * {@code digest} is a hash of the versions of all routes that the responder knows. Only the
   * answer to a {@link Fetch} has the {@code pendingMoves} of its replicas.
   */
  record Response(long digest, List<GroupRoute> routes, List<PendingMove> pendingMoves) {}

  record Cache(List<GroupRoute> routes) {}
}
