package dev.muro.txn.routing;

import dev.muro.common.GroupId;
import dev.muro.replica.Layout;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Response;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The groups that this node leads, as the threads of its sessions see them. Thread-safe. */
public final class LocalLeaders {
  /** A leader in one term. */
  @FunctionalInterface
  public interface Leader {
    /** Implements {@link LocalLeaders#prepareCommit}. Thread-safe. */
    @Nullable PreparedCommit prepareCommit(CommitPart whole);
  }

  /** A commit whose rows are read and evaluated. One thread at a time may use it. */
  public interface PreparedCommit {
    GroupId getGroupId();

    /** Returns whether some rows still need {@link #readFromDisk}. */
    boolean needsDisk();

    /** Reads the remaining rows. Blocks. */
    void readFromDisk();

    /** Returns whether the loop will soon wake for a send, before which no commit leaves anyway. */
    boolean isSendPending();

    /**
     * Appends the commit if it needs no wait and passes its checks, and later passes {@code
     * Committed} or {@code Unknown} to {@code reply}. Otherwise it returns false and has no effect.
     * Confined to the node loop.
     */
    boolean tryAppend(CommitId id, long schemaVersion, Consumer<Response> reply);
  }

  private final Map<GroupId, Leader> leaders = new ConcurrentHashMap<>();

  public void addLeader(GroupId group, Leader leader) {
    leaders.put(group, leader);
  }

  public void removeLeader(GroupId group) {
    leaders.remove(group);
  }

  /**
   * Reads and evaluates the rows of {@code whole} on the calling thread. Returns null unless it is
   * a small commit without reads, all of whose keys belong to one group that this node leads.
   */
  public @Nullable PreparedCommit prepareCommit(Layout layout, CommitPart whole) {
    if (leaders.isEmpty() || whole.writes().isEmpty()) {
      return null;
    }
    Leader leader = leaders.get(layout.locateKey(whole.writes().getFirst().key()).getGroupId());
    return leader == null ? null : leader.prepareCommit(whole);
  }
}
