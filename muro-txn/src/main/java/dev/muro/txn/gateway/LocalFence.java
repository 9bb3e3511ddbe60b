package dev.muro.txn.gateway;

import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.KeyRange;
import java.util.List;

/** The keys that a transaction must not use, although its schema version passes their fences. */
record LocalFence(List<Span> spans) {
  static final LocalFence NONE = new LocalFence(List.of());

  void checkReads(List<ReadRequest> requests) {
    if (!spans.isEmpty()
        && KeyRange.ofReads(requests).stream()
            .anyMatch(range -> spans.stream().map(KeyRange::ofSpan).anyMatch(range::overlaps))) {
      throw createError();
    }
  }

  void checkWrites(WriteBuffer buffer) {
    if (spans.stream().anyMatch(buffer::hasKeyIn)) {
      throw createError();
    }
  }

  private static MuroException createError() {
    return new MuroException(
        SqlState.SERIALIZATION_FAILURE, "the schema changed during the transaction");
  }
}
