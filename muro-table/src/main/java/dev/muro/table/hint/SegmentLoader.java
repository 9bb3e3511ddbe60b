package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the missing and outdated segments that this node {@linkplain HintOwners owns}. A node
 * that often asks the owners copies all segments from them, if those fit.
 */
final class SegmentLoader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLoader.class);

  /** The spans of one index that are loaded at once. */
  private static final int MAX_PARALLEL_LOADS = 4;

  /** Each call replaces one older segment, which bounds how long the keys of deleted rows stay. */
  private static final long MAX_SEGMENT_AGE_NANOS = TimeUnit.DAYS.toNanos(1);

  private final HintServices services;
  private final SegmentFetcher fetcher;
  private final HintFiles files;
  private final LongSupplier freeBytes;

  /** Creates a loader that stops while {@code freeBytes} is not positive. */
  SegmentLoader(
      HintServices services, SegmentFetcher fetcher, HintFiles files, LongSupplier freeBytes) {
    this.services = services;
    this.fetcher = fetcher;
    this.files = files;
    this.freeBytes = freeBytes;
  }

  /**
   * Brings the segments of {@code index} up to date. Blocking.
   *
   * @param fits whether this node has room for the segments of other owners, which it else drops
   */
  void refreshSegments(IndexHints index, boolean fits) {
    NodeId self = services.environment().nodeId();
    List<NodeId> siteNodes = services.listSiteNodes();
    Span wholeSpan = StorageKeys.createSpan(index.getKeySpaceId());
    long oldestTimestamp = services.environment().clock().getWallNanos() - MAX_SEGMENT_AGE_NANOS;
    index.listSegments(wholeSpan).stream()
        .filter(stored -> stored.getSegment().timestamp() < oldestTimestamp)
        .findFirst()
        .ifPresent(stored -> stored.markOutdated(oldestTimestamp));
    Queue<HintRequest.Fetch> fetches = new ConcurrentLinkedQueue<>();
    List<Layout.Segment> ranges = services.layouts().get().partitionSpan(wholeSpan);
    Predicate<Layout.Segment> isOwned =
        range -> HintOwners.selectOwners(siteNodes, range).contains(self);
    // The segments of other owners show that this node needed them before its restart.
    index.recordCopyDecision(
        fits,
        fits
            && (index.hasManySiteLookups()
                || index.isCopiedWhole()
                || ranges.stream()
                    .filter(isOwned.negate())
                    .anyMatch(range -> !index.listSegments(range.span()).isEmpty())));
    for (Layout.Segment range : ranges) {
      if (index.isCopiedWhole() || isOwned.test(range)) {
        fetches.addAll(planFetches(index, range));
      } else if (!index.listSegments(range.span()).isEmpty()) {
        index.replaceSegments(range.span(), null).forEach(files::deleteSegment);
      }
    }
    long entryCount =
        Futures.await(
                Futures.collectAll(
                    Stream.generate(
                            () ->
                                CompletableFuture.supplyAsync(
                                    () -> runFetches(index, fetches), services.executor()))
                        .limit(Math.min(MAX_PARALLEL_LOADS, fetches.size()))
                        .toList()))
            .stream()
            .mapToLong(Long::longValue)
            .sum();
    if (entryCount > 0) {
      LOG.info("loaded {} hints of key space {}", entryCount, index.getKeySpaceId());
    }
  }

  private static List<HintRequest.Fetch> planFetches(IndexHints index, Layout.Segment range) {
    List<Span> currentSpans = new ArrayList<>();
    boolean followsOutdated = false;
    for (StoredSegment stored : index.listSegments(range.span())) {
      // A grown segment leaves a small remainder, which is merged at its next replacement.
      boolean isRemainder =
          followsOutdated
              && stored.getSegment().entryCount() < SegmentFetcher.SEGMENT_ENTRY_COUNT / 2;
      followsOutdated = stored.isOutdated();
      if (!followsOutdated && !isRemainder) {
        currentSpans.add(stored.getSegment().span());
      }
    }
    return SpanSets.subtract(List.of(range.span()), currentSpans).stream()
        .map(
            span ->
                new HintRequest.Fetch(
                    span,
                    index.listSegments(span).stream()
                        .mapToLong(StoredSegment::getRequiredTimestamp)
                        .reduce(index.getLoadTimestamp(), Math::max),
                    range.route().leader()))
        .toList();
  }

  /** Runs {@code fetches} until none is left, and returns the number of loaded entries. */
  private long runFetches(IndexHints index, Queue<HintRequest.Fetch> fetches) {
    long entryCount = 0;
    for (HintRequest.Fetch fetch = fetches.poll(); fetch != null; fetch = fetches.poll()) {
      try {
        for (Span rest = fetch.span();
            !rest.isEmpty() && canLoad(index, rest.start(), fetch.root()); ) {
          HintRequest.Fetch next =
              new HintRequest.Fetch(rest, fetch.minimumTimestamp(), fetch.root());
          HintSegment segment =
              index.isCopiedWhole() && !services.isOwner(rest.start())
                  ? fetcher.copyFromOwner(next)
                  : fetcher.getSegment(index, next);
          if (segment == null) {
            break;
          }
          long startNanos = services.getMonotonicNanos();
          index
              .replaceSegments(segment.span(), files.storeSegment(segment))
              .forEach(files::deleteSegment);
          services.chargeWork(startNanos);
          entryCount += segment.entryCount();
          rest = new Span(segment.span().end(), rest.end());
        }
      } catch (MuroException e) {
        LOG.info("loading the hints of {} failed: {}", fetch.span(), e.getMessage());
      }
    }
    return entryCount;
  }

  private boolean canLoad(IndexHints index, Bytes startKey, NodeId root) {
    return !index.isBeingLoaded(services.getMonotonicNanos())
        && services.transport().isReachable(root)
        && (freeBytes.getAsLong() > 0 || index.findSegment(startKey) != null);
  }
}
