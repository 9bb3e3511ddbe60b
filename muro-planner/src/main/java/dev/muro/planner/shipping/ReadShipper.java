package dev.muro.planner.shipping;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.exec.distributed.NodeServices;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.table.hint.KeyHints;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.WorkloadSample;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's side of read shipping. The query starts here. At its first round that would leave
 * the site, the whole query is sent to that group's leader instead. If no rows come back, for any
 * reason, the round is read as usual and the query goes on here. Thread-safe.
 */
public final class ReadShipper {
  /** Runs a plan on this node. */
  @FunctionalInterface
  public interface LocalExecution {
    /** Returns all rows, or null if they are too many to buffer. */
    @Nullable List<@Nullable Object[]> readRows(KvSnapshot snapshot, KeyHints hints);
  }

  /**
   * The period at which a waiting session checks for cancellation and for a new leader. It exceeds
   * most round trips, since each check wakes two threads.
   */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A request to a deposed leader gets this long to finish; after a transfer it still answers. */
  private static final long DEPOSED_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Larger plans and parameters would delay other foreground messages. */
  private static final int MAX_REQUEST_BYTES = 64 * 1024;

  private final NodeServices node;
  private final ShippingTransport transport;
  private final Supplier<Layout> layouts;
  private final SiteView localSite;

  /** Creates a shipper that routes by the current value of {@code layouts}. */
  public ReadShipper(NodeServices node, ShippingTransport transport, Supplier<Layout> layouts) {
    this.node = node;
    this.transport = transport;
    this.layouts = layouts;
    this.localSite = SiteView.of(node.topology(), node.nodeId());
  }

  /** Returns the rows of {@code plan} from another node, or else the result of {@code local}. */
  public @Nullable List<@Nullable Object[]> readRows(
      ShippablePlan plan,
      KvSnapshot snapshot,
      EvaluationContext evaluation,
      Runnable cancellationCheck,
      LocalExecution local) {
    RoutingSnapshot routing = new RoutingSnapshot(plan, snapshot, evaluation, cancellationCheck);
    try {
      List<@Nullable Object[]> rows = local.readRows(routing, routing.hints);
      routing.recordLocalOutcome();
      return rows;
    } catch (QueryShippedException shipped) {
      return decodeRows(shipped.encodedRows);
    }
  }

  private static List<@Nullable Object[]> decodeRows(Bytes encodedRows) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    BytesReader reader = new BytesReader(encodedRows);
    while (reader.hasRemaining()) {
      rows.add(RowCodec.readRow(reader));
    }
    return rows;
  }

  /** Ends the local execution of a query whose result has arrived from another node. */
  private static final class QueryShippedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient Bytes encodedRows;

    QueryShippedException(Bytes encodedRows) {
      super(null, null, false, false);
      this.encodedRows = encodedRows;
    }
  }

  /** Intercepts the reads of one execution. Confined to the session's thread. */
  private final class RoutingSnapshot extends ForwardingSnapshot {
    private final ShippablePlan plan;
    private final EvaluationContext evaluation;
    private final Runnable cancellationCheck;
    private final StatementHints hints = new StatementHints(node.hints(), Map.of());
    private final long startNanos = transport.getMonotonicNanos();

    /** The groups read so far. The target starts over, so its site must serve all of them. */
    private final List<GroupRoute> readGroups = new ArrayList<>(2);

    private boolean isDecided;
    private @Nullable NodeId target;

    /** Present if the plan's score suppressed shipping: the rounds tell whether that was right. */
    private @Nullable RecordingSnapshot recorder;

    RoutingSnapshot(
        ShippablePlan plan,
        KvSnapshot snapshot,
        EvaluationContext evaluation,
        Runnable cancellationCheck) {
      super(snapshot);
      this.plan = plan;
      this.evaluation = evaluation;
      this.cancellationCheck = cancellationCheck;
    }

    @Override
    public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
      // A global index is rarely in the site of its rows, and what it returns travels as a hint.
      if (!isDecided && !plan.isHintLookup(requests)) {
        routeRound(requests);
      }
      return (recorder == null ? delegate : recorder).read(requests);
    }

    void recordLocalOutcome() {
      if (recorder != null && target != null) {
        recordSaving(target, recorder.getRounds());
      }
    }

    private void routeRound(List<ReadRequest> requests) {
      Layout layout = layouts.get();
      GroupRoute remoteGroup = null;
      for (ReadRequest request : requests) {
        GroupRoute route =
            layout.locateKey(
                switch (request) {
                  case ReadRequest.Get get -> get.key();
                  case ReadRequest.Scan scan -> scan.span().start();
                });
        if (!localSite.servesGroup(route)) {
          remoteGroup = route;
        } else if (route.descriptor().readLeaseHolders().isEmpty()) {
          // No other site serves this group.
          isDecided = true;
          return;
        }
        if (readGroups.stream().noneMatch(group -> group.getGroupId().equals(route.getGroupId()))) {
          readGroups.add(route);
        }
      }
      if (remoteGroup == null) {
        return;
      }
      isDecided = true;
      SiteView targetSite = SiteView.of(node.topology(), remoteGroup.leader());
      if (!readGroups.stream().allMatch(targetSite::servesGroup)) {
        return;
      }
      target = remoteGroup.leader();
      if (plan.isShippingBeneficial()) {
        shipQuery(remoteGroup);
      } else {
        recorder = new RecordingSnapshot(delegate);
      }
    }

    /** Returns only if the query must go on here. */
    private void shipQuery(GroupRoute route) {
      NodeId leader = route.leader();
      long timeoutNanos = transport.computeTimeoutNanos(leader);
      ShippablePlan.Encoding encoding = plan.getEncoding();
      Bytes context = evaluation.withoutSettings().encode();
      long sentNanos = transport.getMonotonicNanos();
      // A query that has already waited for a group has no time to spare before 57P03 is due.
      if (sentNanos - startNanos > timeoutNanos
          || encoding.definition().length() + context.length() > MAX_REQUEST_BYTES) {
        return;
      }
      ShippedReadResponse response = new ShippedReadResponse.UnknownPlan();
      if (plan.getCachingNodes().contains(leader)) {
        ShippedRead request =
            new ShippedRead(encoding.digest(), null, context, hints.getUsedHints(), timeoutNanos);
        response = callLeader(route, request, sentNanos);
      }
      if (response instanceof ShippedReadResponse.UnknownPlan) {
        ShippedRead request =
            new ShippedRead(
                encoding.digest(),
                encoding.definition(),
                context,
                hints.getUsedHints(),
                timeoutNanos);
        response = callLeader(route, request, sentNanos);
      }
      if (response instanceof ShippedReadResponse.Rows rows) {
        plan.getCachingNodes().add(leader);
        rows.learnedHints().forEach(node.hints()::recordSuffix);
        node.kvClient().reportDelegatedReads(rows.rounds());
        recordSaving(leader, rows.rounds());
        if (delegate instanceof SiteCopyReads.MeasuredSnapshot measured) {
          measured.recordShipment(route, rows.rounds());
        }
        throw new QueryShippedException(rows.encodedRows());
      }
      // The node may have restarted with an empty cache.
      plan.getCachingNodes().remove(leader);
      plan.recordSaving(-1);
    }

    /** Returns null if no response arrives in time, or the group gets another leader. */
    private @Nullable ShippedReadResponse callLeader(
        GroupRoute route, ShippedRead request, long sentNanos) {
      CompletableFuture<ShippedReadResponse> response = transport.send(route.leader(), request);
      while (true) {
        CompletableFuture<Boolean> hasEnded = response.handle((_, _) -> true);
        transport.scheduleTask(POLL_INTERVAL_NANOS, () -> hasEnded.complete(false));
        if (Futures.await(hasEnded)) {
          return response.isCompletedExceptionally() ? null : response.join();
        }
        cancellationCheck.run();
        GroupRoute current = layouts.get().findGroup(route.getGroupId());
        boolean isDeposed = current == null || !current.leader().equals(route.leader());
        long elapsedNanos = transport.getMonotonicNanos() - sentNanos;
        if (elapsedNanos > request.timeoutNanos()
            || (isDeposed && elapsedNanos > DEPOSED_GRACE_NANOS)) {
          return null;
        }
      }
    }

    private void recordSaving(NodeId leader, List<WorkloadSample.ReadRound> rounds) {
      Layout layout = layouts.get();
      int shippedTripCount = 1 + SiteView.of(node.topology(), leader).countTrips(layout, rounds);
      plan.recordSaving(localSite.countTrips(layout, rounds) - shippedTripCount);
    }
  }
}
