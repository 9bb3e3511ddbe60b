package dev.muro.txn.server.read;

import dev.muro.common.resource.Event;
import dev.muro.net.TrafficClass;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.ParentKeys;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.routing.ReadGuards;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Places guards in the {@link GuardTable}s of this node, and ends those of silent gateways. */
public final class GuardService implements ReadGuards {
  /** The writers wait this long for a gateway that has failed, as they do for a mirror. */
  private static final long ANSWER_TIMEOUT_NANOS = Timeouts.MIRROR_LEASE_NANOS;

  /** The guards of one block at this node. */
  final class Owner {
    private final TransactionId block;
    private final long startNanos = node.getMonotonicNanos();

    /** Guarded by this object's monitor, which the node loop takes only to release them. */
    private final List<GuardTable.Guard> guards = new ArrayList<>(1);

    private volatile boolean isReleased;

    /** Null until a release is requested. Only the node loop uses the set. */
    private volatile @Nullable Set<Runnable> releaseListeners;

    private Owner(TransactionId block) {
      this.block = block;
    }

    private synchronized boolean tryRetain(GuardTable.Guard guard) {
      return !isReleased && guards.add(guard);
    }

    private void releaseGuards() {
      synchronized (this) {
        guards.forEach(guard -> guard.table.removeGuard(guard));
        guards.clear();
        isReleased = true;
      }
      if (releaseListeners != null) {
        node.execute(this::notifyListeners);
      }
    }

    private void notifyListeners() {
      Set<Runnable> listeners = releaseListeners;
      releaseListeners = null;
      if (listeners != null) {
        listeners.forEach(Runnable::run);
      }
    }

    /**
     * Makes the block end its guards within one round. Confined to the node loop, where {@code
     * listener} runs afterwards, in a later task.
     */
    void requestRelease(Runnable listener) {
      Set<Runnable> earlier = releaseListeners;
      Set<Runnable> listeners = earlier == null ? new LinkedHashSet<>() : earlier;
      listeners.add(listener);
      releaseListeners = listeners;
      if (isReleased) {
        node.execute(this::notifyListeners);
      } else if (earlier == null) {
        node.getControls().metrics().countEvent(Event.GUARD_WAITS);
        askGateway();
      }
    }

    /** The answer carries the gateway's clock, so that later writes are above the snapshot. */
    private void askGateway() {
      node.sendRequest(
          block.gateway(),
          new Request.AwaitGuardRelease(block),
          TrafficClass.FOREGROUND,
          ANSWER_TIMEOUT_NANOS + node.getRoundTripNanos(block.gateway()),
          response -> {
            if (response instanceof Response.Waiting && !isReleased) {
              askGateway();
            } else {
              owners.remove(block, this);
              releaseGuards();
            }
          });
    }
  }

  private final NodeServices node;
  private final DirectReads permits;
  private final Map<TransactionId, Owner> owners = new ConcurrentHashMap<>();

  public GuardService(NodeServices node, DirectReads permits) {
    this.node = node;
    this.permits = permits;
  }

  @Override
  public Outcome addGuards(TransactionId block, List<ReadRequest> reads) {
    Owner owner = null;
    DirectReads.PermittedSpan span = null;
    GuardTable.Guard guard = null;
    for (ReadRequest read : reads) {
      KeyRange range = KeyRange.ofRead(read);
      DirectReads.PermittedSpan previous = span;
      span = span != null && span.containsRange(range) ? span : permits.findSpan(range, false);
      if (span == null) {
        return Outcome.REFUSED;
      }
      if (previous != null && guard != null && !previous.permit().equals(span.permit())) {
        Outcome outcome = placeGuard(guard, previous);
        if (outcome != Outcome.GRANTED) {
          return outcome;
        }
        guard = null;
      }
      owner = owner == null ? owners.computeIfAbsent(block, Owner::new) : owner;
      guard = guard == null ? new GuardTable.Guard(owner, span.permit().getGuards()) : guard;
      addKeys(read, span, guard);
    }
    return guard == null || span == null ? Outcome.GRANTED : placeGuard(guard, span);
  }

  /** No tail is served unless one permit covers all its keys. */
  private static void addKeys(
      ReadRequest read, DirectReads.PermittedSpan span, GuardTable.Guard guard) {
    guard.ranges.add(KeyRange.ofRead(read));
    DirectReadPermit.Terms terms = span.findTerms();
    if (read instanceof ReadRequest.Scan scan && scan.tail() != null && terms != null) {
      ParentKeys parent = new ParentKeys(scan.tail(), scan.span().start());
      if (span.permit().coversTail(terms, parent)) {
        guard.parents.add(parent);
      }
    }
  }

  private Outcome placeGuard(GuardTable.Guard guard, DirectReads.PermittedSpan span) {
    if (!guard.table.tryAddGuard(guard)) {
      return Outcome.BUSY;
    }
    // A revocation or a drain that these checks miss finds the guard.
    DirectReadPermit.Terms terms = span.findTerms();
    if (terms != null
        && terms.lease().getAsBoolean()
        && guard.table.acceptsGuards()
        && guard.owner.tryRetain(guard)) {
      return Outcome.GRANTED;
    }
    guard.table.removeGuard(guard);
    return Outcome.REFUSED;
  }

  @Override
  public Outcome serveRequest(Request.AddGuards request) {
    node.getClock().observeOffLoop(request.released().timestamp());
    request.released().blocks().forEach(this::releaseGuards);
    return addGuards(request.block(), request.reads());
  }

  @Override
  public void releaseGuards(TransactionId block) {
    Owner owner = owners.remove(block);
    if (owner != null) {
      owner.releaseGuards();
    }
  }

  /** Asks about the guards whose release may have been lost. Confined to the node loop. */
  public void runTick() {
    long nowNanos = node.getMonotonicNanos();
    for (Owner owner : owners.values()) {
      if (nowNanos - owner.startNanos >= Timeouts.TICK_NANOS && owner.releaseListeners == null) {
        owner.releaseListeners = new LinkedHashSet<>();
        owner.askGateway();
      }
    }
  }
}
