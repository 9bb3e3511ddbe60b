package dev.muro.storage.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.muro.common.CLibrary;
import dev.muro.common.CorruptDataException;
import dev.muro.common.Errno;
import dev.muro.common.resource.DescriptorShare;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file from any number of threads through the C library. Unlike a {@code FileChannel}, it
 * is not closed by the interrupt of a cancelled query, and can refuse to wait for the disk.
 *
 * <p>Files keep their descriptors up to the process's share. The others open one for each read.
 */
final class PositionalFile {
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final int READ_ONLY_CLOSE_ON_EXEC = IS_LINUX ? 0x80000 : 0;
  private static final Charset PATH_CHARSET =
      Charset.forName(System.getProperty("sun.jnu.encoding"));
  private static final int RWF_NOWAIT = 8;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int EINTR = 4;
  private static final int EAGAIN = 11;
  private static final int NO_DESCRIPTOR = -1;
  private static final int BUFFER_BYTES = 32 << 10;

  private static final MethodHandle OPEN = link("open", JAVA_INT, JAVA_LONG, JAVA_INT);
  private static final MethodHandle CLOSE = link("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle READ =
      link("pread", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final @Nullable MethodHandle READ_WITH_FLAGS =
      IS_LINUX
          ? link("preadv2", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT)
          : null;
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private static final SmallPool<Buffers> BUFFERS = new SmallPool<>(Buffers::allocate);
  private static final AtomicInteger SPARE_DESCRIPTOR_COUNT =
      new AtomicInteger(DescriptorShare.SEGMENT_FILES.computeLimit());

  /** {@code vector} is one {@code struct iovec}. */
  private record Buffers(MemorySegment callState, MemorySegment vector, MemorySegment content) {
    static Buffers allocate() {
      Arena arena = Arena.ofAuto();
      return new Buffers(
          arena.allocate(Linker.Option.captureStateLayout()),
          arena.allocate(JAVA_LONG, 2),
          arena.allocate(BUFFER_BYTES));
    }

    int getErrorNumber() {
      return callState.get(JAVA_INT, ERRNO_OFFSET);
    }
  }

  private final Path path;
  private final AtomicInteger keptDescriptor = new AtomicInteger(NO_DESCRIPTOR);

  PositionalFile(Path path) {
    this.path = path;
  }

  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  private static MethodHandle link(String name, ValueLayout result, ValueLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(result, parameters),
        Linker.Option.captureCallState("errno"));
  }

  /**
   * Reads {@code length} bytes at {@code offset} into {@code output}. Returns false instead if that
   * needs the disk and {@code mayBlock} is false.
   */
  boolean tryRead(long offset, byte[] output, int length, boolean mayBlock) throws IOException {
    Buffers buffers = BUFFERS.acquire();
    int descriptor = NO_DESCRIPTOR;
    try {
      descriptor = acquireDescriptor(buffers);
      for (int readCount = 0; readCount < length; ) {
        int limit = Math.min(BUFFER_BYTES, length - readCount);
        int count = readChunk(buffers, descriptor, offset + readCount, limit, mayBlock);
        if (count < 0) {
          return false;
        }
        MemorySegment.copy(buffers.content(), JAVA_BYTE, 0, output, readCount, count);
        readCount += count;
      }
      return true;
    } finally {
      releaseDescriptor(buffers, descriptor);
      BUFFERS.release(buffers);
    }
  }

  /** Drops the file from the page cache, so that the next reads come from the device. */
  void evictPages() throws IOException {
    Buffers buffers = Buffers.allocate();
    int descriptor = acquireDescriptor(buffers);
    if (IS_LINUX) {
      CLibrary.callFunction("posix_fadvise", descriptor, 0, 0, POSIX_FADV_DONTNEED);
    }
    releaseDescriptor(buffers, descriptor);
  }

  /** Releases the descriptor. No read may run meanwhile. */
  void close() {
    int descriptor = keptDescriptor.getAndSet(NO_DESCRIPTOR);
    if (descriptor != NO_DESCRIPTOR) {
      Buffers buffers = BUFFERS.acquire();
      releaseDescriptor(buffers, descriptor);
      BUFFERS.release(buffers);
      SPARE_DESCRIPTOR_COUNT.incrementAndGet();
    }
  }

  /** Returns the positive number of bytes that were read, or -1 if the read would block. */
  private int readChunk(Buffers buffers, int descriptor, long offset, int length, boolean mayBlock)
      throws IOException {
    if (!mayBlock) {
      long count = callRead(buffers, descriptor, offset, length, /* mayBlock= */ false);
      if (count > 0 || (count < 0 && buffers.getErrorNumber() == EAGAIN)) {
        return (int) count;
      }
      // Some file systems refuse the flag. A plain read reports any other error.
    }
    long count;
    do {
      count = callRead(buffers, descriptor, offset, length, /* mayBlock= */ true);
    } while (count < 0 && buffers.getErrorNumber() == EINTR);
    if (count == 0) {
      throw new CorruptDataException("file " + path + " ends before offset " + offset);
    }
    if (count < 0) {
      throw createFailure("read", buffers);
    }
    return (int) count;
  }

  private static long callRead(
      Buffers buffers, int descriptor, long offset, long length, boolean mayBlock) {
    long address = buffers.content().address();
    try {
      if (mayBlock || READ_WITH_FLAGS == null) {
        return (long) READ.invokeExact(buffers.callState(), descriptor, address, length, offset);
      }
      buffers.vector().setAtIndex(JAVA_LONG, 0, address);
      buffers.vector().setAtIndex(JAVA_LONG, 1, length);
      return (long)
          READ_WITH_FLAGS.invokeExact(
              buffers.callState(), descriptor, buffers.vector().address(), 1, offset, RWF_NOWAIT);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call pread", e);
    }
  }

  private int acquireDescriptor(Buffers buffers) throws IOException {
    int descriptor = keptDescriptor.get();
    if (descriptor != NO_DESCRIPTOR) {
      return descriptor;
    }
    byte[] name = (path.toAbsolutePath() + "\0").getBytes(PATH_CHARSET);
    MemorySegment.copy(name, 0, buffers.content(), JAVA_BYTE, 0, name.length);
    try {
      descriptor =
          (int)
              OPEN.invokeExact(
                  buffers.callState(), buffers.content().address(), READ_ONLY_CLOSE_ON_EXEC);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call open", e);
    }
    if (descriptor < 0) {
      throw createFailure("open", buffers);
    }
    if (SPARE_DESCRIPTOR_COUNT.decrementAndGet() < 0
        || !keptDescriptor.compareAndSet(NO_DESCRIPTOR, descriptor)) {
      SPARE_DESCRIPTOR_COUNT.incrementAndGet();
    }
    return descriptor;
  }

  private void releaseDescriptor(Buffers buffers, int descriptor) {
    try {
      if (descriptor != NO_DESCRIPTOR && descriptor != keptDescriptor.get()) {
        var _ = (int) CLOSE.invokeExact(buffers.callState(), descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call close", e);
    }
  }

  private IOException createFailure(String operationName, Buffers buffers) {
    IOException failure =
        new IOException(
            "cannot %s file %s: %s"
                .formatted(operationName, path, Errno.describeError(buffers.getErrorNumber())));
    return Errno.isDiskDamage(failure) || Errno.ENOENT.isReportedBy(failure)
        ? new CorruptDataException(String.valueOf(failure.getMessage()))
        : failure;
  }
}
