package dev.muro.exec.exchange;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pages that can be read repeatedly. Those beyond a memory limit go to a file. Not thread-safe. */
final class PageLog implements AutoCloseable {
  private record Extent(int rowCount, long offset, int length) {}

  private final long memoryLimitBytes;
  private final List<Page> memoryPages = new ArrayList<>();
  private final List<Extent> extents = new ArrayList<>();
  private long memoryBytes;
  private long fileBytes;
  private @Nullable FileChannel file;

  PageLog(long memoryLimitBytes) {
    this.memoryLimitBytes = memoryLimitBytes;
  }

  int getPageCount() {
    return memoryPages.size() + extents.size();
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  void appendPage(Page page) {
    if (memoryBytes < memoryLimitBytes) {
      memoryBytes += page.getSizeBytes();
      memoryPages.add(page);
      return;
    }
    try {
      if (file == null) {
        file =
            FileChannel.open(
                Files.createTempFile("muro-exchange-", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
      }
      ByteBuffer buffer = ByteBuffer.wrap(page.data().unwrap());
      while (buffer.hasRemaining()) {
        file.write(buffer, fileBytes + buffer.position());
      }
    } catch (IOException e) {
      throw new MuroException(SqlState.DISK_FULL, "cannot write exchange pages to disk: " + e, e);
    }
    extents.add(new Extent(page.rowCount(), fileBytes, page.data().length()));
    fileBytes += page.data().length();
  }

  Page readPage(int index) {
    if (index < memoryPages.size()) {
      return memoryPages.get(index);
    }
    Extent extent = extents.get(index - memoryPages.size());
    ByteBuffer buffer = ByteBuffer.allocate(extent.length());
    try {
      while (buffer.hasRemaining()) {
        int count = requireNonNull(file).read(buffer, extent.offset() + buffer.position());
        Invariants.check(count > 0, "the exchange file ends within page %d", index);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Page(extent.rowCount(), Bytes.wrap(buffer.array()));
  }

  @Override
  public void close() {
    memoryPages.clear();
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
