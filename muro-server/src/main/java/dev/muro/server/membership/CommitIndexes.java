package dev.muro.server.membership;

import dev.muro.common.CorruptDataException;
import dev.muro.common.GroupId;
import dev.muro.net.netty.FileDisk;
import dev.muro.raft.host.RaftOptions;
import dev.muro.raft.log.OfflineLog;
import dev.muro.replica.host.lifecycle.StoredReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads how far each group is committed in the files of a node that does not run Raft. */
public final class CommitIndexes {
  private static final Logger LOG = LoggerFactory.getLogger(CommitIndexes.class);

  private CommitIndexes() {}

  /** Returns the higher index of the store and the log, or null if both are corrupt. Blocking. */
  public static @Nullable Map<GroupId, Long> readIndexes(
      Callable<List<StoredReplica>> replicaReader, Path logDirectory) {
    List<StoredReplica> replicas = readUnlessCorrupt(replicaReader);
    Map<GroupId, Long> logged = readUnlessCorrupt(() -> readLog(logDirectory));
    if (replicas == null) {
      return logged;
    }
    Map<GroupId, Long> indexes = new HashMap<>(logged == null ? Map.of() : logged);
    replicas.forEach(
        replica -> indexes.merge(replica.getGroupId(), replica.getPosition().index(), Math::max));
    return indexes;
  }

  private static Map<GroupId, Long> readLog(Path directory) throws IOException {
    try (OfflineLog log =
        new OfflineLog(
            new FileDisk(directory),
            RaftOptions.DEFAULT.segmentBytes(),
            new SecureRandom().nextLong())) {
      return log.getCommitIndexes();
    }
  }

  private static <T> @Nullable T readUnlessCorrupt(Callable<T> reader) {
    try {
      return reader.call();
    } catch (Exception e) {
      if (!CorruptDataException.isCauseOf(e)) {
        throw new IllegalStateException("cannot read the commit indexes: " + e.getMessage(), e);
      }
      LOG.warn("a corrupt file hides commit indexes: {}", e.getMessage());
      return null;
    }
  }
}
