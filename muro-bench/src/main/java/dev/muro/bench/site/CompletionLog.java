package dev.muro.bench.site;

import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.OperationClass;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Keeps completions in arrays, which the garbage collector need not trace. Not thread-safe. */
public final class CompletionLog {
  private static final int FIELD_COUNT = 8;
  private static final int CHUNK_LENGTH = 8_192 * FIELD_COUNT;

  private final List<long[]> fullChunks = new ArrayList<>();
  private LongBuffer chunk = LongBuffer.allocate(CHUNK_LENGTH);

  public void add(Completion completion) {
    if (!chunk.hasRemaining()) {
      fullChunks.add(chunk.array());
      chunk = LongBuffer.allocate(CHUNK_LENGTH);
    }
    chunk
        .put(completion.operationClass().ordinal())
        .put(completion.siteIndex())
        .put(completion.intendedNanos())
        .put(completion.latencyNanos())
        .put(completion.baselineNanos())
        .put(completion.sendLagNanos())
        .put(completion.missed() ? 1 : 0)
        .put(completion.refusalNanos());
  }

  public List<long[]> listChunks() {
    List<long[]> chunks = new ArrayList<>(fullChunks);
    chunks.add(Arrays.copyOf(chunk.array(), chunk.position()));
    return chunks;
  }

  /** Writes one line for each completion. Its intended time is on the host's monotonic clock. */
  public void writeCsv(Path path) throws IOException {
    try (PrintWriter output = new PrintWriter(Files.newBufferedWriter(path))) {
      output.println("class,site_index,intended_us,latency_us,baseline_us,send_lag_us,missed");
      replayChunks(
          listChunks(),
          0,
          completion ->
              output.println(
                  LongStream.of(
                          completion.siteIndex(),
                          completion.intendedNanos() / 1_000,
                          completion.latencyNanos() / 1_000,
                          completion.baselineNanos() / 1_000,
                          completion.sendLagNanos() / 1_000,
                          completion.missed() ? 1 : 0)
                      .mapToObj(Long::toString)
                      .collect(
                          Collectors.joining(",", completion.operationClass().name() + ",", ""))));
      if (output.checkError()) {
        throw new IOException("cannot write the latency log " + path);
      }
    }
  }

  /** Decodes {@code chunks}, and adds {@code offsetNanos} to the intended times. */
  static void replayChunks(List<long[]> chunks, long offsetNanos, Consumer<Completion> consumer) {
    OperationClass[] classes = OperationClass.values();
    for (long[] values : chunks) {
      for (LongBuffer fields = LongBuffer.wrap(values); fields.hasRemaining(); ) {
        consumer.accept(
            new Completion(
                classes[(int) fields.get()],
                (int) fields.get(),
                fields.get() + offsetNanos,
                fields.get(),
                fields.get(),
                fields.get(),
                fields.get() == 1,
                fields.get()));
      }
    }
  }
}
