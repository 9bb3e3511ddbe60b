package dev.muro.table.read;

import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assembles the rows of one key or span from the parts of a fragmented table, in rounds. */
interface PartReader {
  /** Appends the reads of the next round, which together return about this many rows and bytes. */
  void appendRequests(List<ReadRequest> requests, int maxRows, int maxBytes);

  /**
   * Takes the results of those reads from {@code results}, and emits the completed rows in order.
   */
  void consumeResults(Iterator<ReadResult> results, Consumer<@Nullable Object[]> sink);

  boolean isDone();
}
