package dev.muro.txn.gateway;

import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.InterruptibleFuture;
import dev.muro.txn.api.DeltaDeclinedException;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.LocalLeaders;
import dev.muro.txn.state.SortedWrites;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes one commit from its transaction's thread to the node loop, and its outcome back. */
final class CommitSubmission implements DirectCommits.Listener {
  /** A delta that a commit has declined. */
  record Decline(Write delta, DeltaDeclinedException failure) {}

  private final GatewayContext gateway;
  private final LockingSession session;
  private final WriteBuffer buffer;
  private final CommitPart part;
  private final @Nullable SpilledWrites spill;
  private final CompletableFuture<Long> result;
  private LocalLeaders.@Nullable PreparedCommit prepared;
  private volatile @Nullable Decline decline;

  /** Takes the writes of {@code buffer}, except those in {@code spill}. */
  CommitSubmission(
      GatewayContext gateway,
      LockingSession session,
      WriteBuffer buffer,
      @Nullable SpilledWrites spill) {
    this.gateway = gateway;
    this.session = session;
    this.buffer = buffer;
    this.spill = spill;
    part = buffer.toCommitPart();
    result = new InterruptibleFuture<>(_ -> session.cancel());
  }

  /** Reads the rows on this thread if this node leads them. The transaction must have no reads. */
  void prefetchRows() {
    if (spill == null) {
      prepared = gateway.node().getLocalLeaders().prepareCommit(gateway.node().getLayout(), part);
    }
  }

  /** Returns the commit timestamp, and then closes the buffer. */
  CompletableFuture<Long> submit(long schemaVersion) {
    if (prepared == null) {
      gateway.node().execute(this::onDeclined);
    } else {
      // The draw would otherwise run on the node loop.
      var _ = session.getRecorder();
      gateway.directCommits().submitCommit(prepared, schemaVersion, session::isCancelled, this);
    }
    return result;
  }

  /** Thread-safe. */
  @Nullable Decline getDecline() {
    return decline;
  }

  @Override
  public void onCommitted(long timestamp) {
    session.getRecorder().recordReferences(part.writes(), part.conditions());
    session.getRecorder().reportSample(part.writes(), false);
    buffer.close();
    result.complete(timestamp);
  }

  @Override
  public void onDeclined() {
    finishWith(session.commit(part.writes(), part.conditions(), spill));
  }

  @Override
  public void onUnknown(GroupId group, CommitId id) {
    finishWith(session.resumeCommit(part, group, id));
  }

  private void finishWith(CompletableFuture<Long> outcome) {
    GatewayContext.forwardResult(
        outcome.whenComplete(
            (_, failure) -> {
              if (failure != null
                  && Futures.unwrap(failure) instanceof DeltaDeclinedException declined) {
                SortedWrites.selectRange(part.writes(), KeyRange.ofKey(declined.getKey()))
                    .forEach(delta -> decline = new Decline(delta, declined));
              }
              buffer.close();
            }),
        result);
  }
}
