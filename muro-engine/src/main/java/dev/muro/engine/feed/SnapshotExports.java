package dev.muro.engine.feed;

import dev.muro.common.ClusterFeature;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.types.ExportedSnapshot;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The identifiers of exported snapshots. Each names a timestamp, and the claim of the transaction
 * that protects it from schema changes and from the collection of versions. Thread-safe.
 */
public final class SnapshotExports {
  private static final int HEXADECIMAL = 16;
  private static final Pattern IDENTIFIER =
      Pattern.compile("([0-7][0-9A-F]{15})-([0-7][0-9A-F]{7})-([0-7][0-9A-F]{15})");

  /** An export, whose {@code end} must run when its transaction ends. */
  public record Export(ExportedSnapshot snapshot, Runnable end) {}

  private final FeedContext context;
  private final SessionClaims claims;

  SnapshotExports(FeedContext context, SessionClaims claims) {
    this.context = context;
    this.claims = claims;
  }

  /** Exports the open snapshot at {@code timestamp}. Blocks. */
  public Export exportSnapshot(long timestamp) {
    context.catalogs().getTopology().requireActive(ClusterFeature.LOGICAL_REPLICATION);
    long token = claims.addClaim();
    // The claim then also proves the timestamp.
    String id =
        "%016X-%08X-%016X"
            .formatted(timestamp, context.environment().nodeId().value(), token ^ timestamp);
    return new Export(new ExportedSnapshot(id, timestamp), () -> claims.removeClaim(token));
  }

  /**
   * Returns the timestamp of {@code id}, or fails unless the exporting transaction is still open.
   * Blocks.
   */
  public long findTimestamp(String id) {
    Matcher parts = IDENTIFIER.matcher(id);
    if (parts.matches()) {
      context.catalogs().getTopology().requireActive(ClusterFeature.LOGICAL_REPLICATION);
      long timestamp = Long.parseLong(parts.group(1), HEXADECIMAL);
      NodeId node = new NodeId(Integer.parseInt(parts.group(2), HEXADECIMAL));
      long token = Long.parseLong(parts.group(3), HEXADECIMAL) ^ timestamp;
      SessionClaims.State state = Futures.await(claims.queryClaim(node, token)).state();
      if (state == SessionClaims.State.HELD) {
        return timestamp;
      }
      if (state == SessionClaims.State.UNKNOWN) {
        throw new MuroException(
            SqlState.CANNOT_CONNECT_NOW,
            "cannot reach node %s, which has exported snapshot \"%s\"".formatted(node, id));
      }
    }
    throw new MuroException(
        SqlState.INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"%s\"".formatted(id));
  }

  /** Returns the catalog at {@code timestamp}. Blocks. */
  public StoredCatalog readCatalog(long timestamp) {
    return context.readCatalog(context.readCatalogVersion(timestamp), timestamp);
  }
}
