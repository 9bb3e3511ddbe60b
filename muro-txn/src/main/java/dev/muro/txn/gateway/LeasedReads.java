package dev.muro.txn.gateway;

import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The reads and presence checks of a read-write transaction that a read lease in this site serves.
 * Each is valid up to a timestamp, so its group need not take part in a commit at or below that.
 * Confined to the node loop.
 */
record LeasedReads(NodeServices node, long schemaVersion, boolean confirmsReads) {
  /** More ranges than this are validated at the leader, which need not send their rows. */
  private static final int MAX_VALIDATED_RANGE_COUNT = 256;

  LeasedReads(GatewayContext gateway, long schemaVersion) {
    this(gateway.node(), schemaVersion, gateway.deadline().confirmsReads());
  }

  /** Returns the node of this site that may have a lease on {@code route}, or null. */
  @Nullable NodeId findHolder(@Nullable GroupRoute route) {
    if (route == null
        || confirmsReads
        || route.descriptor().readLeaseHolders().isEmpty()
        || route.getGroupId().equals(GroupDescriptor.SYSTEM_GROUP)) {
      return null;
    }
    return node.isInSameSite(route.leader())
        ? route.leader()
        : CopyChooser.chooseLeaseHolder(node, route);
  }

  /**
   * Returns whether {@code round} needs another site. A lease serves it only if it {@code
   * usesLeases}.
   */
  boolean needsOtherSite(ReadRound round, boolean usesLeases) {
    return KeyRange.ofReads(round.requests()).stream()
        .map(range -> node.getLayout().locateKey(range.start()))
        .anyMatch(
            route ->
                !node.isInSameSite(route.leader())
                    && (round.exclusive() || !usesLeases || findHolder(route) == null));
  }

  /** Makes one attempt at {@code holder}. The result is empty if only the leader can answer. */
  CompletableFuture<Optional<Response.LockedRows>> readRows(
      NodeId holder, GroupId group, List<ReadRequest> reads) {
    CompletableFuture<Optional<Response.LockedRows>> result = new CompletableFuture<>();
    node.sendRequest(
        holder,
        new Request.LeasedRead(group, schemaVersion, reads),
        TrafficClass.FOREGROUND,
        Timeouts.LEASED_READ_NANOS,
        response ->
            result.complete(
                response instanceof Response.LockedRows rows
                    ? Optional.of(rows)
                    : Optional.empty()));
    return result;
  }

  /**
   * Removes from {@code parts} those that a lease validates.
   *
   * @return the timestamp up to which all removed parts are valid, or Long.MAX_VALUE
   */
  CompletableFuture<Long> removeValidParts(Map<GroupId, CommitPart> parts) {
    List<CompletableFuture<Long>> timestamps = new ArrayList<>();
    new LinkedHashMap<>(parts)
        .forEach(
            (group, part) ->
                timestamps.add(
                    validatePart(group, part)
                        .thenApply(
                            timestamp -> {
                              timestamp.ifPresent(_ -> parts.remove(group));
                              return timestamp.orElse(Long.MAX_VALUE);
                            })));
    return Futures.collectAll(timestamps)
        .thenApply(all -> all.stream().reduce(Long.MAX_VALUE, Math::min));
  }

  private CompletableFuture<Optional<Long>> validatePart(GroupId group, CommitPart part) {
    NodeId holder = part.writes().isEmpty() ? findHolder(node.getLayout().findGroup(group)) : null;
    if (holder == null
        || part.conditions().size() + part.reads().size() > MAX_VALIDATED_RANGE_COUNT
        || part.reads().stream().anyMatch(read -> read.stamp().isLocked())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long validTimestamp =
        part.reads().stream()
            .mapToLong(read -> read.stamp().timestamp())
            .min()
            .orElse(Long.MAX_VALUE);
    if (part.conditions().isEmpty()
        && validTimestamp - node.getClock().getTimestamp() > Timeouts.LEASED_READ_NANOS / 2) {
      return CompletableFuture.completedFuture(Optional.of(validTimestamp));
    }
    return readRows(holder, group, part.listReadRanges().stream().map(LeasedReads::toRead).toList())
        .thenApply(
            answer ->
                answer
                    .filter(rows -> rows.newestTimestamp() <= validTimestamp)
                    .filter(
                        rows ->
                            rows.results().stream().allMatch(result -> result.resumeSpan() == null))
                    .filter(rows -> meetsConditions(part.conditions(), rows.results()))
                    .map(rows -> rows.stamp().timestamp()));
  }

  private static ReadRequest toRead(KeyRange range) {
    return range.end() == null
        ? new ReadRequest.Get(range.start())
        : new ReadRequest.Scan(range.toSpan(), false, Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  private static boolean meetsConditions(List<Condition> conditions, List<ReadResult> results) {
    return IntStream.range(0, conditions.size())
        .allMatch(
            index -> conditions.get(index).present() == (results.get(index).getValue() != null));
  }
}
