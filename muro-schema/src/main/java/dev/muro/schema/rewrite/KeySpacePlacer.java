package dev.muro.schema.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the new, empty key spaces of a rewrite into the replica groups of the rows that will fill
 * them, so that the backfill and later transactions stay within one group. The rewrite is correct
 * wherever they lie, so this gives up on a group that keeps failing.
 */
final class KeySpacePlacer {
  private static final Logger LOG = LoggerFactory.getLogger(KeySpacePlacer.class);
  static final int MAX_ATTEMPTS = 6;
  static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  /** The splits of one group in one round. They run one at a time, for a few round trips each. */
  private static final int MAX_SPLIT_COUNT = 16;

  private final RewriteContext context;
  private final long rewriteId;

  /** For each new key space, the existing one whose group boundaries it takes. */
  private final Map<Integer, Integer> sources = new LinkedHashMap<>();

  KeySpacePlacer(RewriteContext context, Catalog catalog, RewriteJob job) {
    this.context = context;
    this.rewriteId = job.id();
    Catalog switched = Rewrites.switchForms(catalog, job.id());
    for (TableDescriptor table : Rewrites.listTables(catalog, job.id())) {
      Shadow shadow = requireNonNull(table.shadow());
      TableDescriptor familyMember = shadow.changesPath() ? shadow.table() : table;
      while (familyMember != null && !catalog.tables().containsKey(familyMember.id())) {
        familyMember = switched.findParent(familyMember);
      }
      for (int keySpaceId : shadow.table().listKeySpaces()) {
        Integer source =
            table.listKeySpaces().contains(keySpaceId)
                ? null
                : findSource(table, keySpaceId, familyMember);
        if (source != null) {
          sources.put(keySpaceId, source);
        }
      }
    }
  }

  /** Blocks. */
  void placeKeySpaces() {
    int roundCount = MAX_ATTEMPTS;
    for (int count = context.directory().getLayout().getRoutes().size();
        count > MAX_SPLIT_COUNT;
        count = Math.ceilDiv(count, MAX_SPLIT_COUNT)) {
      roundCount++;
    }
    for (int round = 0; round < roundCount && !isCancelled(); round++) {
      Layout layout = context.directory().getLayout();
      List<CompletableFuture<Boolean>> moves = new ArrayList<>();
      findMisplacedSpans(layout)
          .forEach(
              (owner, spansByTarget) -> moves.addAll(startMoves(layout, owner, spansByTarget)));
      if (moves.isEmpty()) {
        return;
      }
      if (Futures.await(Futures.collectAll(moves)).contains(false)) {
        context.sleepFor(RETRY_INTERVAL);
      }
    }
  }

  /**
   * Moves the spans of {@code ownerId} to their targets. Those of many targets travel together to
   * the nodes of the first, where the next round divides them.
   */
  private List<CompletableFuture<Boolean>> startMoves(
      Layout layout, GroupId ownerId, Map<GroupId, List<Span>> spansByTarget) {
    GroupAdmin admin = context.admin();
    GroupRoute owner = requireNonNull(layout.findGroup(ownerId));
    List<CompletableFuture<Boolean>> moves = new ArrayList<>();
    CompletableFuture<?> previousSplit = CompletableFuture.completedFuture(true);
    for (List<GroupId> targetIds :
        spansByTarget.keySet().stream()
            .gather(Gatherers.windowFixed(Math.ceilDiv(spansByTarget.size(), MAX_SPLIT_COUNT)))
            .toList()) {
      GroupRoute target = requireNonNull(layout.findGroup(targetIds.getFirst()));
      List<Span> spans =
          SpanSets.normalize(
              targetIds.stream().map(spansByTarget::get).flatMap(List::stream).toList());
      CompletableFuture<GroupAdmin.SplitResult> split =
          previousSplit.thenCompose(_ -> splitSpans(admin, owner, spans, target));
      previousSplit = split.handle((_, _) -> true);
      moves.add(finishMove(admin, split, target, List.of(), /* merges= */ targetIds.size() == 1));
    }
    return moves;
  }

  /** Returns the key space beside which {@code keySpaceId} belongs, or null if there is none. */
  private static @Nullable Integer findSource(
      TableDescriptor table, int keySpaceId, @Nullable TableDescriptor familyMember) {
    Shadow shadow = requireNonNull(table.shadow());
    for (IndexDescriptor index : shadow.table().indexes()) {
      if (index.kind() == IndexDescriptor.Kind.GLOBAL
          && shadow.table().listKeySpaces(index).contains(keySpaceId)) {
        return table.indexes().stream()
            .filter(
                old -> old.kind() == IndexDescriptor.Kind.GLOBAL && old.name().equals(index.name()))
            .map(IndexDescriptor::keySpaceId)
            .findFirst()
            .orElse(null);
      }
    }
    TableLayout old = table.layout();
    TableLayout layout = shadow.table().layout();
    // The newest slice takes the inserts, so it starts beside the keys that they also write.
    int olderSliceCount = layout.slices().size() - (layout.isSliced() ? 1 : 0);
    for (TableLayout.Slice slice :
        layout.slices().subList(0, shadow.changesPath() ? 0 : olderSliceCount)) {
      if (slice.keySpaceIds().contains(keySpaceId)) {
        int column = shadow.table().listStoredColumns(keySpaceId).getFirst();
        BitSet columns = new BitSet();
        columns.set(column);
        int oldSlice =
            old.sliceColumn() == layout.sliceColumn() ? old.findSlice(slice.lowerBound()) : 0;
        return old.getKeySpaceId(oldSlice, old.listGroups(columns).getLast());
      }
    }
    return familyMember == null ? null : familyMember.id();
  }

  /** Returns the spans by their present owner, and then by the group that should own them. */
  private Map<GroupId, Map<GroupId, List<Span>>> findMisplacedSpans(Layout layout) {
    Map<GroupId, Map<GroupId, List<Span>>> misplaced = new LinkedHashMap<>();
    sources.forEach(
        (keySpaceId, source) -> {
          for (Layout.Segment target : layout.partitionSpan(StorageKeys.createSpan(source))) {
            for (Layout.Segment present :
                layout.partitionSpan(StorageKeys.translateSpan(target.span(), keySpaceId))) {
              if (!present.route().getGroupId().equals(target.route().getGroupId())) {
                misplaced
                    .computeIfAbsent(present.route().getGroupId(), _ -> new LinkedHashMap<>())
                    .computeIfAbsent(target.route().getGroupId(), _ -> new ArrayList<>())
                    .add(present.span());
              }
            }
          }
        });
    return misplaced;
  }

  /**
   * Blocks for the split, since a group runs one at a time, and returns the rest of the move. It
   * does not wait for {@code absentVoters}.
   */
  static CompletableFuture<Boolean> moveSpans(
      GroupAdmin admin,
      GroupRoute owner,
      List<Span> spans,
      GroupRoute target,
      List<NodeId> absentVoters) {
    CompletableFuture<GroupAdmin.SplitResult> split = splitSpans(admin, owner, spans, target);
    Futures.await(split.handle((_, _) -> true));
    return finishMove(admin, split, target, absentVoters, /* merges= */ true);
  }

  private static CompletableFuture<GroupAdmin.SplitResult> splitSpans(
      GroupAdmin admin, GroupRoute owner, List<Span> spans, GroupRoute target) {
    return admin.split(
        owner.getGroupId(),
        GroupAdmin.ANY_GENERATION,
        spans,
        /* provisional= */ !owner.descriptor().hasVoters(target.descriptor().voters()));
  }

  /** Moves the new group of {@code split} to the nodes of {@code target}; false if that fails. */
  private static CompletableFuture<Boolean> finishMove(
      GroupAdmin admin,
      CompletableFuture<GroupAdmin.SplitResult> split,
      GroupRoute target,
      List<NodeId> absentVoters,
      boolean merges) {
    return split
        .thenCompose(
            result ->
                admin.changeReplicas(
                    result.newGroup().groupId(),
                    GroupAdmin.ANY_GENERATION,
                    target.descriptor().voters(),
                    absentVoters))
        .thenCompose(
            result ->
                merges
                    ? admin.merge(target.getGroupId(), result.descriptor().groupId(), absentVoters)
                    : CompletableFuture.completedFuture(result.descriptor()))
        .handle(
            (_, failure) -> {
              if (failure != null) {
                LOG.info(
                    "cannot move new key spaces to {}: {}",
                    target.getGroupId(),
                    Futures.unwrap(failure).getMessage());
              }
              return failure == null;
            });
  }

  private boolean isCancelled() {
    RewriteJob job = context.store().getCache().getCurrent().findRewrite(rewriteId);
    return job == null || job.failure() != null || job.phase() != RewriteJob.Phase.PLACING;
  }
}
