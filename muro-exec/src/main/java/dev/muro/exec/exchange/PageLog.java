package dev.muro.exec.exchange;

import dev.muro.common.Bytes;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.exec.operator.spill.TemporaryFile;
import java.util.ArrayList;
import java.util.List;

/** Pages that can be read repeatedly. Those beyond a memory limit go to a file. Not thread-safe. */
final class PageLog implements AutoCloseable {
  private record SpilledPage(int rowCount, TemporaryFile.Extent extent) {}

  private final long memoryLimitBytes;
  private final TemporaryFile file;
  private final List<Page> memoryPages = new ArrayList<>();
  private final List<SpilledPage> spilledPages = new ArrayList<>();
  private long memoryBytes;

  PageLog(long memoryLimitBytes, MemoryPool pool) {
    this.memoryLimitBytes = memoryLimitBytes;
    this.file = new TemporaryFile(pool);
  }

  int getPageCount() {
    return memoryPages.size() + spilledPages.size();
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  void appendPage(Page page) {
    if (memoryBytes < memoryLimitBytes) {
      memoryBytes += page.getSizeBytes();
      memoryPages.add(page);
    } else {
      spilledPages.add(new SpilledPage(page.rowCount(), file.appendBytes(page.data().unwrap())));
    }
  }

  Page readPage(int index) {
    if (index < memoryPages.size()) {
      return memoryPages.get(index);
    }
    SpilledPage page = spilledPages.get(index - memoryPages.size());
    byte[] data = new byte[page.extent().length()];
    file.readBytes(page.extent(), data);
    return new Page(page.rowCount(), Bytes.wrap(data));
  }

  @Override
  public void close() {
    memoryPages.clear();
    file.close();
  }
}
