package dev.muro.table.hint;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.txn.api.KeyValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages about hints between nodes. */
sealed interface HintRequest {
  /**
   * Asks for the first segment of {@code span}, as {@code root} read it at or after a timestamp.
   */
  record Fetch(Span span, long minimumTimestamp, NodeId root) implements HintRequest {}

  /** Asks a node of the same site for its hints for {@code indexKeys}. */
  record Lookup(List<Bytes> indexKeys) implements HintRequest {}

  /** Tells an owner in the same site that the sender had to read {@code entry} from the index. */
  record Miss(KeyValue entry) implements HintRequest {}

  /**
   * Reports the writes to an index at one of its leaders. It may be lost.
   *
   * @param changes new or changed entries
   * @param load set during and once after a bulk load, whose entries are not in {@code changes}
   * @param needsRelay whether the recipient passes it on within its site
   */
  record Update(int keySpaceId, List<KeyValue> changes, @Nullable BulkLoad load, boolean needsRelay)
      implements HintRequest {}

  /** Asks an owner in the same site for a segment that it has stored. */
  record Copy(Fetch fetch) implements HintRequest {}

  /**
   * The state of a bulk load of {@code spans}.
   *
   * @param skippedCount the entries that no update has carried
   * @param timestamp the sender's wall time
   */
  record BulkLoad(List<Span> spans, long skippedCount, boolean hasEnded, long timestamp) {}

  /** The {@code segment} for a {@link Fetch}, or the {@code hints} that a {@link Lookup} found. */
  record Response(HintSegment.@Nullable Encoded segment, List<KeyValue> hints) {}
}
