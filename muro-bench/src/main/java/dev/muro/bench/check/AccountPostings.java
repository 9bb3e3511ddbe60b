package dev.muro.bench.check;

import dev.muro.bench.bank.LedgerRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** One account's committed rows, indexed by time: a hot account has millions of reads and rows. */
final class AccountPostings {
  /** A committed row, and the interval in which it became visible. */
  record Posting(LedgerRow row, Interval interval) {}

  /** In the order of their ends. */
  private final List<Posting> postings;

  /** Element i covers the postings before index i. */
  private final long[] prefixCents;

  private final long[] prefixMaxTransferId;

  /** The postings from this index on have no end. */
  private final int firstOpenIndex;

  /** Element i is the earliest start among the postings with an end from index i on. */
  private final long[] suffixMinStartNanos;

  AccountPostings(List<Posting> unsorted) {
    postings =
        unsorted.stream()
            .sorted(
                Comparator.<Posting>comparingLong(posting -> posting.interval().endNanos())
                    .thenComparingLong(posting -> posting.row().transferId()))
            .toList();
    prefixCents = new long[postings.size() + 1];
    prefixMaxTransferId = new long[postings.size() + 1];
    for (int index = 0; index < postings.size(); index++) {
      LedgerRow row = postings.get(index).row();
      prefixCents[index + 1] = prefixCents[index] + row.amountCents();
      prefixMaxTransferId[index + 1] = Math.max(prefixMaxTransferId[index], row.transferId());
    }
    firstOpenIndex = countEndedBefore(Interval.AFTER_RUN);
    suffixMinStartNanos = new long[firstOpenIndex + 1];
    suffixMinStartNanos[firstOpenIndex] = Long.MAX_VALUE;
    for (int index = firstOpenIndex - 1; index >= 0; index--) {
      suffixMinStartNanos[index] =
          Math.min(suffixMinStartNanos[index + 1], postings.get(index).interval().startNanos());
    }
  }

  long sumCentsBefore(Interval read) {
    return prefixCents[countEndedBefore(read)];
  }

  List<LedgerRow> listConcurrentRows(Interval read) {
    List<LedgerRow> rows = new ArrayList<>();
    for (int index = countEndedBefore(read); index < postings.size(); index++) {
      if (index < firstOpenIndex && suffixMinStartNanos[index] > read.endNanos()) {
        index = firstOpenIndex - 1;
      } else if (!read.endsBefore(postings.get(index).interval())) {
        rows.add(postings.get(index).row());
      }
    }
    return rows;
  }

  /** Returns the {@code limit} highest identifiers' rows among those that ended before the read. */
  Collection<LedgerRow> listNewestRowsBefore(Interval read, int limit) {
    PriorityQueue<LedgerRow> newest =
        new PriorityQueue<>(Comparator.comparingLong(LedgerRow::transferId));
    for (int count = countEndedBefore(read);
        count > 0
            && (newest.size() < limit
                || prefixMaxTransferId[count] > newest.element().transferId());
        count--) {
      newest.add(postings.get(count - 1).row());
      if (newest.size() > limit) {
        newest.remove();
      }
    }
    return newest;
  }

  private int countEndedBefore(Interval read) {
    int low = 0;
    int high = postings.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (postings.get(middle).interval().endsBefore(read)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
