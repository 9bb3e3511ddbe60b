package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.StallBudget;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The caller's side of a read-write transaction: its buffer, merged into the results of reads. */
final class Transaction implements KvTransaction {
  private final GatewayContext gateway;
  private final ValueTransformer transformer;
  private final LockingSession session;
  private final WriteBuffer buffer = new WriteBuffer();
  private final AtomicBoolean ended = new AtomicBoolean();

  /** Whether the session was used, and so has state on the node loop. */
  private volatile boolean started;

  Transaction(
      GatewayContext gateway,
      ValueTransformer transformer,
      long schemaVersion,
      @Nullable Transaction previousAttempt) {
    this.transformer = transformer;
    // The client does not see a replay, so its statement's deadline runs on.
    this.gateway = previousAttempt == null ? gateway : previousAttempt.gateway;
    long priority = previousAttempt == null ? 0 : previousAttempt.session.getPriority();
    session = new LockingSession(this.gateway, schemaVersion, priority);
  }

  StallBudget getBudget() {
    return gateway.budget();
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    return readThroughBuffer(requests, false);
  }

  @Override
  public CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests) {
    return readThroughBuffer(requests, true);
  }

  @Override
  public void put(Bytes key, Bytes value) {
    buffer.addWrite(key, value);
  }

  @Override
  public void delete(Bytes key) {
    buffer.addWrite(key, null);
  }

  @Override
  public void putIfAbsent(Bytes key, Bytes value) {
    buffer.addInsert(key, value);
  }

  @Override
  public void putAbsent(Bytes key, Bytes value) {
    buffer.addAbsentWrite(key, value);
  }

  @Override
  public void requirePresent(Bytes key) {
    buffer.addCondition(key, true);
  }

  @Override
  public boolean transformAtCommit(Bytes key, Bytes operation) {
    return buffer.addTransform(key, operation);
  }

  @Override
  public boolean addDeltaAtCommit(Bytes key, Bytes delta) {
    return buffer.addDelta(key, delta);
  }

  @Override
  public CompletableFuture<Boolean> reserveDelta(Bytes key, Bytes delta) {
    if (!buffer.acceptsOperation(key)) {
      return CompletableFuture.completedFuture(false);
    }
    return reservePart(
        new CommitPart(List.of(new Write(key, delta, Write.Kind.DELTA)), List.of(), List.of()),
        () -> buffer.addDelta(key, delta));
  }

  @Override
  public CompletableFuture<Boolean> lockPresence(List<Bytes> keys) {
    Set<Condition> unchecked = new LinkedHashSet<>();
    for (Bytes key : keys) {
      // A condition or operation that is left to the commit makes the transaction fail by itself.
      Boolean known = buffer.findPresence(key);
      if (known == null) {
        unchecked.add(new Condition(key, true, null));
      } else if (!known) {
        return CompletableFuture.completedFuture(false);
      }
    }
    return unchecked.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : reservePart(
            new CommitPart(List.of(), List.copyOf(unchecked), List.of()),
            () -> unchecked.forEach(condition -> buffer.addCondition(condition.key(), true)));
  }

  private CompletableFuture<Boolean> reservePart(CommitPart part, Runnable onReserved) {
    started = true;
    if (ended.get()) {
      return CompletableFuture.failedFuture(LockingSession.createCancellation());
    }
    return gateway.submit(
        () ->
            session
                .reservePart(part)
                .thenApply(
                    reserved -> {
                      if (reserved) {
                        onReserved.run();
                      }
                      return reserved;
                    }));
  }

  @Override
  public void setSchemaVersion(long version) {
    session.setSchemaVersion(version);
  }

  @Override
  public CompletableFuture<Void> confirmReads() {
    return session.hasUnconfirmedReads()
        ? gateway.submit(session::confirmReads)
        : CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Long> commit() {
    if (ended.getAndSet(true)) {
      return CompletableFuture.failedFuture(LockingSession.createCancellation());
    }
    CommitPart part = buffer.toCommitPart();
    return gateway.submit(() -> session.commit(part.writes(), part.conditions()));
  }

  @Override
  public void rollback() {
    if (!ended.getAndSet(true) && started) {
      gateway.node().execute(session::rollback);
    }
  }

  private CompletableFuture<List<ReadResult>> readThroughBuffer(
      List<ReadRequest> requests, boolean exclusive) {
    started = true;
    if (ended.get()) {
      return CompletableFuture.failedFuture(LockingSession.createCancellation());
    }
    List<ReadRequest> all = List.copyOf(requests);
    List<Bytes> transformedKeys = buffer.listTransformedKeys(all);
    if (!transformedKeys.isEmpty()) {
      return gateway.submit(
          () ->
              applyOperations(transformedKeys).thenCompose(_ -> readThroughBuffer(all, exclusive)));
    }
    List<ReadRequest> remote = new ArrayList<>(all.size());
    List<List<Write>> overrides = new ArrayList<>(all.size());
    for (ReadRequest request : all) {
      Write own = request instanceof ReadRequest.Get get ? buffer.findWrite(get.key()) : null;
      if (own != null) {
        overrides.add(List.of(own));
      } else {
        remote.add(request);
        overrides.add(
            request instanceof ReadRequest.Scan scan ? buffer.listWrites(scan.span()) : List.of());
      }
    }
    if (remote.isEmpty()) {
      return CompletableFuture.completedFuture(mergeResults(all, overrides, List.of()));
    }
    return gateway.submit(
        () ->
            session
                .read(remote, exclusive)
                .thenApply(results -> mergeResults(all, overrides, results)));
  }

  /** Makes ordinary writes of the operations on {@code keys}. Confined to the node loop. */
  private CompletableFuture<Void> applyOperations(List<Bytes> keys) {
    return session
        .read(keys.stream().<ReadRequest>map(ReadRequest.Get::new).toList(), true)
        .thenAccept(
            results -> {
              for (int i = 0; i < keys.size(); i++) {
                buffer.applyOperation(keys.get(i), results.get(i).getValue(), transformer);
              }
            });
  }

  private static List<ReadResult> mergeResults(
      List<ReadRequest> requests, List<List<Write>> overrides, List<ReadResult> remoteResults) {
    Iterator<ReadResult> remote = remoteResults.iterator();
    List<ReadResult> results = new ArrayList<>(requests.size());
    for (int i = 0; i < requests.size(); i++) {
      List<Write> own = overrides.get(i);
      results.add(
          switch (requests.get(i)) {
            case ReadRequest.Get get ->
                own.isEmpty()
                    ? remote.next()
                    : ReadResult.ofValue(get.key(), own.getFirst().value());
            case ReadRequest.Scan scan -> SortedWrites.overlayScan(scan, remote.next(), own);
          });
    }
    return results;
  }
}
