package dev.muro.txn.server;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Cancellable;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.NodeServices;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The requests of one replica that wait for a condition, each at most for the hold time. */
public final class WaitList {
  private static final class Waiter {
    final Call call;
    final BooleanSupplier condition;
    final Runnable continuation;
    @Nullable Cancellable timer;

    Waiter(Call call, BooleanSupplier condition, Runnable continuation) {
      this.call = call;
      this.condition = condition;
      this.continuation = continuation;
    }
  }

  private final NodeServices node;
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  public WaitList(NodeServices node) {
    this.node = node;
  }

  /** Runs {@code continuation} once {@code condition} holds, which may be at once. */
  public void waitUntil(Call call, BooleanSupplier condition, Runnable continuation) {
    waitUntil(call, condition, () -> false, continuation);
  }

  /** As above; {@code stuck} supplies the flag of the Waiting answer if the hold time runs out. */
  public void waitUntil(
      Call call, BooleanSupplier condition, BooleanSupplier stuck, Runnable continuation) {
    if (condition.getAsBoolean()) {
      continuation.run();
      return;
    }
    Waiter waiter = new Waiter(call, condition, continuation);
    waiters.add(waiter);
    waiter.timer =
        node.schedule(
            call.getRemainingHoldNanos(node.getMonotonicNanos()),
            () -> {
              if (waiters.remove(waiter)) {
                call.sendReply(new Response.Waiting(stuck.getAsBoolean()));
              }
            });
  }

  /** Continues every waiter whose condition holds now. */
  public void wakeWaiters() {
    if (waiters.isEmpty()) {
      return;
    }
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.condition.getAsBoolean() && waiters.remove(waiter)) {
        requireNonNull(waiter.timer).cancel();
        waiter.continuation.run();
      }
    }
  }

  /** Answers every waiter with {@code response}. */
  void rejectWaiters(Response response) {
    List<Waiter> rejected = List.copyOf(waiters);
    waiters.clear();
    for (Waiter waiter : rejected) {
      requireNonNull(waiter.timer).cancel();
      waiter.call.sendReply(response);
    }
  }
}
