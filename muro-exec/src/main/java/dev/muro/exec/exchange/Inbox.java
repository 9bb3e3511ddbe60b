package dev.muro.exec.exchange;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Invariants;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.exec.operator.memory.MemoryPool;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The pages that one node receives on one channel. Pages may arrive in any order, also after the
 * end marker, which holds their count. A sender gets its credit back when a page leaves the queue.
 *
 * <p>Shared readers divide the pages among them, so each page is read once. An inbox that retains
 * its pages also has replaying readers, each of which reads all of them. Thread-safe.
 */
public final class Inbox implements AutoCloseable {
  /** What has arrived and what the shared readers have not taken yet. */
  public record Backlog(long receivedRowCount, long unreadRowCount) {}

  private record Arrival(@Nullable NodeId creditor, Page page) {}

  private static final long UNKNOWN_COUNT = -1;

  private final long minCreditBytes;
  private final MemoryPool pool;
  private final ObjLongConsumer<NodeId> creditSender;
  private final Deque<Arrival> queue = new ArrayDeque<>();
  private final Map<NodeId, Long> unsentCredits = new HashMap<>();

  private @Nullable PageLog log;
  private long receivedPageCount;
  private long expectedPageCount = UNKNOWN_COUNT;
  private long expectedRowCount;
  private long receivedBytes;
  private long queuedBytes;
  private long receivedRowCount;
  private long takenRowCount;

  /** The next page of the shared readers. Without a log, that is the head of the queue. */
  private int sharedIndex;

  private boolean isDraining;
  private boolean isClosed;

  /** Creates an inbox whose senders may each have {@code windowBytes} outstanding. */
  public Inbox(long windowBytes, MemoryPool pool, ObjLongConsumer<NodeId> creditSender) {
    this.minCreditBytes = windowBytes / 4;
    this.pool = pool;
    this.creditSender = creditSender;
  }

  /** Keeps all pages for replaying readers. Returns false if one is already gone. */
  public synchronized boolean retainPages(long memoryLimitBytes) {
    if (log == null && queue.size() == receivedPageCount && !isClosed) {
      log = new PageLog(memoryLimitBytes, pool);
    }
    return log != null;
  }

  /** Returns credit without waiting for readers from now on. Unretained pages are dropped. */
  public synchronized void drainPages() {
    isDraining = true;
    while (!queue.isEmpty()) {
      dequeuePage();
    }
    notifyAll();
  }

  /** Adds {@code page}, whose credit belongs to {@code creditor}, if any. */
  public synchronized void addPage(@Nullable NodeId creditor, Page page) {
    if (isClosed) {
      return;
    }
    receivedPageCount++;
    receivedRowCount += page.rowCount();
    checkCount();
    receivedBytes += page.getSizeBytes();
    queuedBytes += page.getSizeBytes();
    queue.add(new Arrival(creditor, page));
    if (isDraining) {
      dequeuePage();
    }
    notifyAll();
  }

  /** Records what the senders have sent to this inbox in all. */
  public synchronized void setTotal(PageTotal total) {
    expectedPageCount = total.pageCount();
    expectedRowCount = total.rowCount();
    checkCount();
    notifyAll();
  }

  /** Returns whether all pages have arrived. */
  public synchronized boolean isComplete() {
    return receivedPageCount == expectedPageCount && receivedRowCount == expectedRowCount;
  }

  /** Returns whether all pages have arrived and the shared readers have taken them. */
  public synchronized boolean isExhausted() {
    return isComplete() && !hasPage(sharedIndex);
  }

  public synchronized long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns the size of the pages that are held in memory. */
  public synchronized long getMemoryBytes() {
    return queuedBytes + (log == null ? 0 : log.getMemoryBytes());
  }

  public synchronized Backlog getBacklog() {
    return new Backlog(receivedRowCount, receivedRowCount - takenRowCount);
  }

  /** Returns a reader that takes the pages that no other shared reader has taken. */
  public PageSource openSharedReader(Waiter waiter) {
    return () -> {
      while (true) {
        waiter.waitUntil(this, () -> hasPage(sharedIndex) || isComplete());
        synchronized (this) {
          checkOpen();
          if (hasPage(sharedIndex)) {
            Page page = log == null ? dequeuePage() : readRetainedPage(sharedIndex++);
            takenRowCount += page.rowCount();
            return page;
          }
          if (isComplete()) {
            return null;
          }
        }
      }
    };
  }

  /** Returns a reader of all pages, which must be retained. Every such reader has one order. */
  public PageSource openReplayingReader(Waiter waiter) {
    return new PageSource() {
      private int index;

      @Override
      public @Nullable Page readPage() {
        waiter.waitUntil(Inbox.this, () -> hasPage(index) || isComplete());
        synchronized (Inbox.this) {
          checkOpen();
          return hasPage(index) ? readRetainedPage(index++) : null;
        }
      }
    };
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    queue.clear();
    if (log != null) {
      log.close();
    }
  }

  /** A closed inbox has lost pages, so a reader must not take its end for the channel's. */
  private void checkOpen() {
    if (isClosed) {
      throw new MuroException(SqlState.QUERY_CANCELED, "the exchange is closed");
    }
  }

  private void checkCount() {
    Invariants.check(
        expectedPageCount == UNKNOWN_COUNT || receivedPageCount < expectedPageCount || isComplete(),
        "received %d pages with %d rows on a channel of %d pages with %d rows",
        receivedPageCount,
        receivedRowCount,
        expectedPageCount,
        expectedRowCount);
  }

  private boolean hasPage(int index) {
    return !queue.isEmpty() || (log != null && index < log.getPageCount());
  }

  private Page readRetainedPage(int index) {
    PageLog retained = requireNonNull(log, "log");
    return index < retained.getPageCount() ? retained.readPage(index) : dequeuePage();
  }

  private Page dequeuePage() {
    Arrival arrival = queue.element();
    if (log != null) {
      log.appendPage(arrival.page());
    }
    queue.remove();
    queuedBytes -= arrival.page().getSizeBytes();
    NodeId creditor = arrival.creditor();
    if (creditor != null) {
      long bytes = unsentCredits.merge(creditor, (long) arrival.page().getSizeBytes(), Long::sum);
      if (bytes >= minCreditBytes) {
        unsentCredits.remove(creditor);
        creditSender.accept(creditor, bytes);
      }
    }
    return arrival.page();
  }
}
