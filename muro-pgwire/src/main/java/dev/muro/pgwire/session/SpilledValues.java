package dev.muro.pgwire.session;

import dev.muro.common.Bytes;
import dev.muro.pgwire.engine.Engine;
import dev.muro.types.RowCodec;
import dev.muro.types.Values;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement's text or a portal's parameters, which an idle session keeps outside the heap. */
record SpilledValues(Supplier<Bytes> reader) {
  private static final long MIN_HEAP_BYTES = 256 << 10;

  /** Returns null if {@code values} are small, or must stay in the heap. */
  static @Nullable SpilledValues trySpill(Engine engine, @Nullable Object[] values) {
    Supplier<Bytes> reader =
        estimateHeapBytes(values) < MIN_HEAP_BYTES
            ? null
            : engine.trySpillBytes(() -> RowCodec.encode(values));
    return reader == null ? null : new SpilledValues(reader);
  }

  static long estimateHeapBytes(@Nullable Object[] values) {
    return Arrays.stream(values).mapToLong(Values::estimateHeapBytes).sum();
  }

  @Nullable Object[] readValues() {
    return RowCodec.decode(reader.get());
  }
}
