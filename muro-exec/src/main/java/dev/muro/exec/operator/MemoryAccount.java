package dev.muro.exec.operator;

import dev.muro.common.resource.LedgerAccount;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One task's use of the {@link MemoryPool}. Not thread-safe. */
public final class MemoryAccount implements AutoCloseable {
  /** The largest step of a reservation. Short queries never touch the pool. */
  private static final long CHUNK_BYTES = 256 * 1024;

  private static final int INPUT_COPY_COUNT = 2;
  private static final long ARRAY_HEADER_BYTES = 16;
  private static final long REFERENCE_BYTES = 8;

  private final MemoryPool pool;

  /** The account of the task, if this is the account of one run of a subplan. */
  private final @Nullable MemoryAccount parent;

  private long usedBytes;
  private long reservedBytes;
  private long maxInputBatchBytes;
  private boolean isClosed;
  private @Nullable List<TaskResource> resources;

  /** Creates an empty account. */
  public MemoryAccount(MemoryPool pool) {
    this(pool, null);
  }

  private MemoryAccount(MemoryPool pool, @Nullable MemoryAccount parent) {
    this.pool = pool;
    this.parent = parent;
  }

  /** Returns an account for one run of a subplan, which is closed before this one. */
  MemoryAccount createChild() {
    return new MemoryAccount(pool, this);
  }

  /** Estimates the heap that {@code row} retains. */
  public static long estimateRowBytes(@Nullable Object[] row) {
    long bytes = ARRAY_HEADER_BYTES + REFERENCE_BYTES * row.length;
    for (Object value : row) {
      bytes += Values.estimateHeapBytes(value);
    }
    return bytes;
  }

  /** Records {@code bytes} more, or fails with 53200. */
  public void allocate(long bytes) {
    usedBytes += bytes;
    long missingBytes = usedBytes - reservedBytes - LedgerAccount.FREE_BYTES;
    // Nothing would release a reservation of a closed account.
    if (missingBytes > 0 && !isClosed) {
      long stepBytes = missingBytes + Math.min(usedBytes, CHUNK_BYTES);
      pool.reserve(stepBytes);
      reservedBytes += stepBytes;
    }
  }

  /** Accounts for the largest input batch so far, with its decoded copy. */
  public void recordInputBatch(long batchBytes) {
    if (parent != null) {
      // The task's table reader goes on reporting after a subplan has ended.
      parent.recordInputBatch(batchBytes);
      return;
    }
    long growthBytes = batchBytes - maxInputBatchBytes;
    if (growthBytes > 0) {
      maxInputBatchBytes = batchBytes;
      allocate(INPUT_COPY_COUNT * growthBytes);
    }
  }

  /** Records that {@code bytes} are no longer used. */
  public void free(long bytes) {
    usedBytes -= bytes;
    long surplusBytes = reservedBytes - usedBytes - CHUNK_BYTES;
    if (surplusBytes > CHUNK_BYTES) {
      pool.release(surplusBytes);
      reservedBytes -= surplusBytes;
    }
  }

  /** Returns whether an operator that can spill may allocate {@code bytes} more. */
  boolean hasRoomFor(long bytes) {
    return pool.hasRoomFor(usedBytes, bytes);
  }

  MemoryPool getPool() {
    return pool;
  }

  void addResource(TaskResource resource) {
    resources = resources == null ? new ArrayList<>() : resources;
    resources.add(resource);
  }

  void removeResource(TaskResource resource) {
    if (resources != null) {
      resources.remove(resource);
    }
  }

  /** Returns the whole reservation to the pool and closes the resources. Idempotent. */
  @Override
  public void close() {
    isClosed = true;
    if (resources != null) {
      List.copyOf(resources).forEach(TaskResource::close);
    }
    if (reservedBytes > 0) {
      pool.release(reservedBytes);
    }
    reservedBytes = 0;
    usedBytes = 0;
    maxInputBatchBytes = 0;
  }
}
