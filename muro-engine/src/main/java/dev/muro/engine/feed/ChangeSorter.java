package dev.muro.engine.feed;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.CancellationScope;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.exec.operator.spill.TemporaryFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts changes by {@link RowChange#ORDER} in bounded memory. It spills sorted runs within the
 * node's limit of spill space, and merges them. Not thread-safe.
 */
final class ChangeSorter implements AutoCloseable {
  /** The merge holds one page of each run. */
  private static final int PAGE_BYTES = 16 << 10;

  private final TemporaryFile file;
  private final long maxHeapBytes;
  private final List<List<TemporaryFile.Extent>> runs = new ArrayList<>();
  private List<RowChange> buffer = new ArrayList<>();
  private long heapBytes;

  ChangeSorter(MemoryPool pool, long maxHeapBytes) {
    file = new TemporaryFile(pool);
    this.maxHeapBytes = maxHeapBytes;
  }

  void addChange(RowChange change) {
    buffer.add(change);
    heapBytes += change.estimateHeapBytes();
    if (heapBytes > maxHeapBytes) {
      writeRun();
    }
  }

  int getRunCount() {
    return runs.size();
  }

  /** Passes all changes to {@code visitor} in their order. Call it once. */
  void visitSorted(Consumer<RowChange> visitor) {
    if (runs.isEmpty()) {
      buffer.sort(RowChange.ORDER);
      buffer.forEach(visitor);
      buffer = List.of();
      return;
    }
    writeRun();
    PriorityQueue<RunReader> readers =
        new PriorityQueue<>(Comparator.comparing(RunReader::getChange, RowChange.ORDER));
    runs.stream().map(RunReader::new).filter(RunReader::advance).forEach(readers::add);
    for (RunReader reader = readers.poll(); reader != null; reader = readers.poll()) {
      visitor.accept(reader.getChange());
      if (reader.advance()) {
        readers.add(reader);
      }
    }
    file.close();
  }

  private void writeRun() {
    buffer.sort(RowChange.ORDER);
    List<TemporaryFile.Extent> pages = new ArrayList<>();
    BytesWriter page = new BytesWriter();
    for (int index = 0; index < buffer.size(); index++) {
      buffer.get(index).writeTo(page);
      if (page.size() >= PAGE_BYTES || index == buffer.size() - 1) {
        pages.add(file.appendBytes(page.toBytes().unwrap()));
        page.clear();
      }
    }
    runs.add(pages);
    buffer = new ArrayList<>();
    heapBytes = 0;
  }

  @Override
  public void close() {
    file.close();
  }

  private final class RunReader {
    private final Iterator<TemporaryFile.Extent> pages;
    private BytesReader page = new BytesReader(Bytes.EMPTY);
    private @Nullable RowChange change;

    RunReader(List<TemporaryFile.Extent> run) {
      pages = run.iterator();
    }

    RowChange getChange() {
      return requireNonNull(change);
    }

    /** Moves to the next change. Returns false at the end of the run. */
    boolean advance() {
      if (!page.hasRemaining()) {
        if (!pages.hasNext()) {
          return false;
        }
        CancellationScope.checkCancellation();
        TemporaryFile.Extent extent = pages.next();
        byte[] content = new byte[extent.length()];
        file.readBytes(extent, content);
        page = new BytesReader(Bytes.wrap(content));
      }
      change = RowChange.readFrom(page);
      return true;
    }
  }
}
