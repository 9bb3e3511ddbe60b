package dev.muro.txn.server.commit;

import dev.muro.common.GroupId;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Store;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.LocalLeaders;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.server.read.DirectReadPermit;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets the sessions of a leader's node prepare their commits, so that its loop reads no row. */
public final class LocalCommits implements LocalLeaders.Leader {
  private final GroupContext group;
  private final GroupId groupId;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final CommitService commits;
  private final Store store;

  public LocalCommits(GroupContext group, LeaderGate gate, LeaderLog log, CommitService commits) {
    this.group = group;
    this.gate = gate;
    this.log = log;
    this.commits = commits;
    groupId = group.getGroupId();
    store = group.replica().getStore();
  }

  @Override
  public LocalLeaders.@Nullable PreparedCommit prepareCommit(CommitPart whole) {
    DirectReadPermit.Terms terms = gate.getPermitTerms();
    SmallCommit commit = terms == null ? null : SmallCommit.tryCreate(whole);
    if (terms == null
        || commit == null
        || !commit.beginPrefetch(terms.descriptor(), gate.getPendingWrites().getTable())) {
      return null;
    }
    try {
      commit.prefetchRows(store.getNonBlockingReader(), group.transformer());
      return new PrefetchedCommit(whole, commit, /* needsDisk= */ false);
    } catch (ColdReadException _) {
      return new PrefetchedCommit(whole, commit, /* needsDisk= */ true);
    }
  }

  private final class PrefetchedCommit implements LocalLeaders.PreparedCommit {
    private final CommitPart part;
    private final SmallCommit commit;
    private final boolean needsDisk;

    PrefetchedCommit(CommitPart part, SmallCommit commit, boolean needsDisk) {
      this.part = part;
      this.commit = commit;
      this.needsDisk = needsDisk;
    }

    @Override
    public GroupId getGroupId() {
      return groupId;
    }

    @Override
    public boolean needsDisk() {
      return needsDisk;
    }

    @Override
    public void readFromDisk() {
      commit.prefetchRows(store, group.transformer());
    }

    @Override
    public boolean isSendPending() {
      return log.awaitsUrgentSend();
    }

    @Override
    public boolean tryAppend(CommitId id, long schemaVersion, Consumer<Response> reply) {
      Request.Commit request =
          new Request.Commit(
              groupId,
              schemaVersion,
              id,
              /* priority= */ id.startTimestamp(),
              Contender.NO_TIMEOUT,
              /* readTimestamp= */ 0,
              /* maxTimestamp= */ Long.MAX_VALUE,
              /* participants= */ List.of(),
              part,
              /* staged= */ null);
      return commits.tryCommitAtOnce(
          request, commit, new Call(reply, group.node().getMonotonicNanos()));
    }
  }
}
