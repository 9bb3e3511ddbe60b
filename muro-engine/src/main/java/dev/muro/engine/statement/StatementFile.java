package dev.muro.engine.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.muro.common.MuroException;
import dev.muro.common.resource.HeapGuard;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.exec.operator.spill.TemporaryFile;
import dev.muro.pgwire.engine.SpilledText;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The text of an idle session's statement, in a temporary file. */
public record StatementFile(TemporaryFile file, TemporaryFile.Extent extent)
    implements SpilledText {
  /** A shorter text stays in the heap. */
  private static final int BLOCK_BYTES = 256 << 10;

  /** Bounds the open files, and keeps their 384 MiB below the disk's reserve. */
  private static final Semaphore FREE_BLOCKS = new Semaphore(1536);

  /** Returns null if {@code text} is short, or there is no room for it. */
  public static @Nullable StatementFile tryWrite(MemoryPool pool, String text) {
    if (text.length() < BLOCK_BYTES) {
      return null;
    }
    byte[] bytes = text.getBytes(UTF_8);
    if (!FREE_BLOCKS.tryAcquire(Math.ceilDiv(bytes.length, BLOCK_BYTES))) {
      return null;
    }
    TemporaryFile file = new TemporaryFile(pool);
    try {
      return new StatementFile(file, file.appendBytes(bytes));
    } catch (MuroException _) {
      deleteFile(file, bytes.length);
      return null;
    }
  }

  @Override
  public String readText() {
    HeapGuard.PROCESS.checkRoomFor(extent.length());
    byte[] buffer = new byte[extent.length()];
    file.readBytes(extent, buffer);
    return new String(buffer, UTF_8);
  }

  @Override
  public void close() {
    deleteFile(file, extent.length());
  }

  private static void deleteFile(TemporaryFile file, int sizeBytes) {
    FREE_BLOCKS.release(Math.ceilDiv(sizeBytes, BLOCK_BYTES));
    file.close();
  }
}
