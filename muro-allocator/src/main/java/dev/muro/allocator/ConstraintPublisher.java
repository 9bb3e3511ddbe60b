package dev.muro.allocator;

import dev.muro.allocator.moves.AllocatorStore;
import dev.muro.allocator.policy.UncommittedConstraints;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.common.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps the {@link UncommittedConstraints} of one transaction in force. Thread-safe. */
public final class ConstraintPublisher {
  private final Environment environment;
  private final AllocatorStore store;
  private final AllocatorControl control;
  private final List<KeySpacePlacement> placements = new ArrayList<>();

  /** Each write follows this one, so that no renewal restores an older list. */
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  private long withdrawalCount;
  private long lastWriteNanos;

  ConstraintPublisher(Environment environment, AllocatorStore store, AllocatorControl control) {
    this.environment = environment;
    this.store = store;
    this.control = control;
  }

  /** Completes once the allocator follows the nonempty {@code added}. */
  public synchronized CompletableFuture<Void> addConstraints(List<KeySpacePlacement> added) {
    if (placements.isEmpty()) {
      scheduleRenewal(withdrawalCount);
    }
    placements.addAll(added);
    return writeConstraints().thenCompose(_ -> control.reloadPolicy());
  }

  /** Does not block. After a failure, the constraints expire. */
  public synchronized void withdrawConstraints() {
    if (!placements.isEmpty()) {
      UncommittedConstraints last = createRecord();
      placements.clear();
      withdrawalCount++;
      var _ =
          enqueueWrite(() -> store.deleteUncommittedConstraints(last))
              .thenCompose(_ -> control.reloadPolicy());
    }
  }

  private void scheduleRenewal(long expectedWithdrawalCount) {
    environment
        .loop()
        .execute(
            () ->
                environment
                    .loop()
                    .schedule(
                        UncommittedConstraints.RENEWAL_INTERVAL.toNanos(),
                        () -> renewConstraints(expectedWithdrawalCount)));
  }

  private synchronized void renewConstraints(long expectedWithdrawalCount) {
    if (withdrawalCount == expectedWithdrawalCount) {
      if (lastWrite.isDone()) {
        var _ = writeConstraints();
      }
      scheduleRenewal(withdrawalCount);
    }
  }

  private CompletableFuture<Void> writeConstraints() {
    lastWriteNanos = environment.clock().getMonotonicNanos();
    UncommittedConstraints constraints = createRecord();
    return enqueueWrite(() -> store.writeUncommittedConstraints(constraints));
  }

  private UncommittedConstraints createRecord() {
    return new UncommittedConstraints(
        environment.nodeId(), lastWriteNanos, List.copyOf(placements));
  }

  private CompletableFuture<Void> enqueueWrite(Supplier<CompletableFuture<Void>> write) {
    lastWrite =
        lastWrite.handle((_, _) -> true).thenComposeAsync(_ -> write.get(), environment.loop());
    return lastWrite;
  }
}
