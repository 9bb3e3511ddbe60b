package dev.muro.server.engine;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.resource.HeapGuard;
import dev.muro.exec.operator.MemoryPool;
import dev.muro.exec.operator.TemporaryFile;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bytes in a temporary file. A replay can revive their closed owner, so the file lasts until this
 * is unreachable.
 */
final class SpilledBytes implements Supplier<Bytes> {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final Semaphore FILE_DESCRIPTORS = new Semaphore(2048);

  private final TemporaryFile file;
  private final TemporaryFile.Extent extent;

  private SpilledBytes(TemporaryFile file, TemporaryFile.Extent extent) {
    this.file = file;
    this.extent = extent;
  }

  /** Returns null if there is no memory, disk space or file descriptor for {@code content}. */
  static @Nullable SpilledBytes tryWrite(MemoryPool pool, Supplier<Bytes> content) {
    if (!FILE_DESCRIPTORS.tryAcquire()) {
      return null;
    }
    TemporaryFile file = new TemporaryFile(pool);
    Runnable release =
        () -> {
          FILE_DESCRIPTORS.release();
          file.close();
        };
    try {
      SpilledBytes spilled = new SpilledBytes(file, file.appendBytes(content.get().unwrap()));
      CLEANER.register(spilled, release);
      return spilled;
    } catch (MuroException _) {
      release.run();
      return null;
    }
  }

  @Override
  public Bytes get() {
    HeapGuard.PROCESS.checkRoomFor(extent.length());
    byte[] buffer = new byte[extent.length()];
    try {
      file.readBytes(extent, buffer);
    } finally {
      Reference.reachabilityFence(this);
    }
    return Bytes.wrap(buffer);
  }
}
