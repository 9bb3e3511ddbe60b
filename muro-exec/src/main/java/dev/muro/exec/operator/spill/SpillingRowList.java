package dev.muro.exec.operator.spill;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.column.BatchCodec;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryReservation;
import dev.muro.exec.operator.memory.TaskResource;
import dev.muro.types.RowCodec;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rows that stay in memory while there is room; later ones go to a spill file. Rows can only be
 * appended. The list is unusable once its task's memory account is closed. Not thread-safe.
 */
public final class SpillingRowList extends AbstractList<@Nullable Object[]>
    implements TaskResource {
  /** The heap of a page's rows, from which it is written. */
  private static final long PAGE_BYTES = 32 * 1024;

  private static final int CACHE_SHARE_DIVISOR = 4;
  private static final long EXTENT_BYTES = 80;
  private static final int MAX_ROW_COUNT = Integer.MAX_VALUE - 1;

  /** Consecutive rows in memory. */
  private static final class Page {
    final int firstIndex;
    final List<@Nullable Object[]> rows = new ArrayList<>();
    long heapBytes;

    Page(int firstIndex) {
      this.firstIndex = firstIndex;
    }

    int getEndIndex() {
      return firstIndex + rows.size();
    }

    boolean containsIndex(int index) {
      return index >= firstIndex && index < getEndIndex();
    }
  }

  private final MemoryAccount account;
  private final Runnable checkpoint;
  private final MemoryReservation memory;
  private final int positionCount;

  /** The written pages, by the index of their first row. */
  private final NavigableMap<Integer, TemporaryFile.Extent> extents = new TreeMap<>();

  /** The most recently used is last. */
  private final List<Page> cachedPages = new ArrayList<>();

  private long cachedBytes;
  private @Nullable TemporaryFile file;

  /** The rows that never spill. */
  private Page head = new Page(0);

  /** The page that takes new rows. */
  private Page tail = head;

  /** Creates a list that is read efficiently at {@code positionCount} moving positions. */
  public SpillingRowList(TaskContext context, int positionCount) {
    this(context.memory(), context::checkpoint, positionCount);
  }

  /** As above, outside a task. {@code checkpoint} runs before each read of the file. */
  public SpillingRowList(MemoryAccount account, Runnable checkpoint, int positionCount) {
    this.account = account;
    this.checkpoint = checkpoint;
    this.positionCount = positionCount;
    this.memory = new MemoryReservation(account);
  }

  @Override
  public int size() {
    return tail.getEndIndex();
  }

  @Override
  public boolean add(@Nullable Object[] row) {
    if (size() == MAX_ROW_COUNT) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a stored result or window partition exceeds " + MAX_ROW_COUNT + " rows");
    }
    long rowBytes = MemoryAccount.estimateRowBytes(row);
    if (file == null && !memory.tryResize(head.heapBytes + rowBytes)) {
      file = new TemporaryFile(account.getPool());
      account.addResource(this);
      tail = new Page(size());
    }
    tail.rows.add(row);
    tail.heapBytes += rowBytes;
    if (file != null && (tail.heapBytes >= PAGE_BYTES || account.getPool().forcesSpills())) {
      writeTail(file);
    }
    return true;
  }

  @Override
  public @Nullable Object[] get(int index) {
    Objects.checkIndex(index, size());
    Page page = tail.containsIndex(index) ? tail : head;
    page = page.containsIndex(index) ? page : loadPage(index);
    return page.rows.get(index - page.firstIndex);
  }

  @Override
  public void clear() {
    close();
    head = new Page(0);
    tail = head;
    extents.clear();
    cachedPages.clear();
    cachedBytes = 0;
    file = null;
    memory.resize(0);
  }

  @Override
  public void close() {
    if (file != null) {
      account.removeResource(this);
      file.close();
    }
  }

  private void writeTail(TemporaryFile target) {
    updateReservation(tail.heapBytes);
    BytesWriter writer = new BytesWriter();
    for (@Nullable Object[] row : tail.rows) {
      writer.writeVarInt(row.length);
      for (Object value : row) {
        BatchCodec.writeObject(writer, value);
      }
    }
    extents.put(tail.firstIndex, target.appendBytes(writer.toBytes().unwrap()));
    tail = new Page(size());
    updateReservation(PAGE_BYTES);
  }

  private Page loadPage(int index) {
    for (int cacheIndex = cachedPages.size() - 1; cacheIndex >= 0; cacheIndex--) {
      if (cachedPages.get(cacheIndex).containsIndex(index)) {
        cachedPages.add(cachedPages.remove(cacheIndex));
        return cachedPages.getLast();
      }
    }
    // A position at the end of a page also needs the next one.
    while (cachedPages.size() >= 2 * positionCount
        || cachedBytes > account.getPool().getTaskShareBytes() / CACHE_SHARE_DIVISOR) {
      cachedBytes -= cachedPages.removeFirst().heapBytes;
    }
    Page page = readPage(requireNonNull(extents.floorEntry(index)));
    cachedPages.add(page);
    cachedBytes += page.heapBytes;
    updateReservation(PAGE_BYTES);
    return page;
  }

  private Page readPage(Map.Entry<Integer, TemporaryFile.Extent> entry) {
    checkpoint.run();
    updateReservation(entry.getValue().length());
    byte[] data = new byte[entry.getValue().length()];
    requireNonNull(file).readBytes(entry.getValue(), data);
    BytesReader reader = new BytesReader(Bytes.wrap(data));
    Page page = new Page(entry.getKey());
    while (reader.hasRemaining()) {
      @Nullable Object[] row = new Object[reader.readVarInt()];
      Arrays.setAll(row, _ -> RowCodec.readValue(reader));
      page.rows.add(row);
      page.heapBytes += MemoryAccount.estimateRowBytes(row);
    }
    return page;
  }

  private void updateReservation(long bufferBytes) {
    memory.resize(head.heapBytes + bufferBytes + cachedBytes + EXTENT_BYTES * extents.size());
  }
}
