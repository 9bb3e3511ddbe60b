package dev.muro.exec.operator.memory;

import dev.muro.common.resource.HeapGuard;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryOwner;
import dev.muro.common.resource.MemoryUse;
import dev.muro.types.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One task's use of the {@link MemoryPool}. Not thread-safe. */
public final class MemoryAccount implements AutoCloseable {
  /** The largest step of a reservation. Short queries never touch the pool. */
  private static final long CHUNK_BYTES = 256 * 1024;

  /** An account up to this size may always use the pool's headroom. */
  private static final long SMALL_BYTES = 64 * 1024;

  /** How long {@link #recordReceivedBytes} tolerates a lack of memory. */
  private static final long MAX_DEFICIT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int INPUT_COPY_COUNT = 2;
  private static final long ARRAY_HEADER_BYTES = 16;
  private static final long REFERENCE_BYTES = 8;

  private final MemoryPool pool;
  private final MemoryOwner owner;

  /** The account of the task, if this is the account of one run of a subplan. */
  private final @Nullable MemoryAccount parent;

  /** The account that represents the whole query on this node. */
  private final MemoryAccount query;

  /** Runs a wait for memory on the calling thread. */
  private final Executor waitExecutor;

  /** Set only in {@link #query}, by any of its tasks. */
  private volatile boolean hasHeadroom;

  private OptionalLong deficitStartNanos = OptionalLong.empty();
  private long usedBytes;
  private long reservedBytes;
  private long maxInputBatchBytes;
  private boolean isClosed;
  private @Nullable List<TaskResource> resources;

  /** Creates an empty account for a whole query. */
  public MemoryAccount(MemoryPool pool) {
    this(pool, MemoryOwner.getCurrent());
  }

  /** As above, for a query of {@code owner}. */
  public MemoryAccount(MemoryPool pool, MemoryOwner owner) {
    this(pool, owner, null, null, Runnable::run);
  }

  private MemoryAccount(
      MemoryPool pool,
      MemoryOwner owner,
      @Nullable MemoryAccount parent,
      @Nullable MemoryAccount query,
      Executor waitExecutor) {
    this.pool = pool;
    this.owner = owner;
    this.parent = parent;
    this.query = query == null ? this : query;
    this.waitExecutor = waitExecutor;
  }

  /**
   * Creates an empty account for another task of this account's query. Thread-safe.
   *
   * @param waitExecutor runs a wait on the calling thread, without the task's CPU permit
   */
  public MemoryAccount createForTask(Executor waitExecutor) {
    return new MemoryAccount(pool, owner, null, query, waitExecutor);
  }

  /** Returns an account for one run of a subplan, which is closed before this one. */
  public MemoryAccount createChild() {
    return new MemoryAccount(pool, owner, this, query, waitExecutor);
  }

  /** Estimates the heap that {@code row} retains. */
  public static long estimateRowBytes(@Nullable Object[] row) {
    long bytes = ARRAY_HEADER_BYTES + REFERENCE_BYTES * row.length;
    for (Object value : row) {
      bytes += Values.estimateHeapBytes(value);
    }
    return bytes;
  }

  /** Returns an empty account of the same pool, which its user closes. */
  public MemoryAccount createSibling() {
    return new MemoryAccount(pool);
  }

  /** Records {@code bytes} more, or fails with 53200. Waits while other queries fill the pool. */
  public void allocate(long bytes) {
    usedBytes += bytes;
    long stepBytes = computeStepBytes();
    if (stepBytes == 0) {
      return;
    }
    // An account beyond its share fails at once, which releases memory for the waiters.
    if (usedBytes > pool.getTaskShareBytes()) {
      pool.reserve(stepBytes);
    } else if (!tryReserve(stepBytes)) {
      waitExecutor.execute(() -> pool.awaitOverdraft(stepBytes, () -> tryReserve(stepBytes)));
    }
    addReservedBytes(stepBytes);
  }

  /** Records {@code bytes} more, or returns false without a wait. */
  public boolean tryAllocate(long bytes) {
    usedBytes += bytes;
    long stepBytes = computeStepBytes();
    if (stepBytes > 0 && !pool.tryReserve(stepBytes, true)) {
      usedBytes -= bytes;
      return false;
    }
    addReservedBytes(stepBytes);
    return true;
  }

  /**
   * Sets the size of this account, which holds only data that has already arrived, for a thread
   * that cannot wait. Fails with 53200 if the heap is full, or if the pool stays full.
   */
  public void recordReceivedBytes(long sizeBytes) {
    long growthBytes = sizeBytes - usedBytes;
    free(Math.max(0, -growthBytes));
    usedBytes = sizeBytes;
    long stepBytes = computeStepBytes();
    if (stepBytes > 0 && !pool.tryReserve(stepBytes, false)) {
      long nowNanos = System.nanoTime();
      deficitStartNanos = OptionalLong.of(deficitStartNanos.orElse(nowNanos));
      if (nowNanos - deficitStartNanos.getAsLong() < MAX_DEFICIT_NANOS
          && sizeBytes <= pool.getTaskShareBytes()) {
        HeapGuard.PROCESS.checkRoomFor(growthBytes);
        return;
      }
      pool.reserve(stepBytes);
    }
    addReservedBytes(stepBytes);
    deficitStartNanos = OptionalLong.empty();
  }

  private void addReservedBytes(long bytes) {
    if (bytes != 0) {
      reservedBytes += bytes;
      owner.addReservedBytes(MemoryUse.QUERIES, bytes);
    }
  }

  private long computeStepBytes() {
    long missingBytes = usedBytes - reservedBytes - LedgerAccount.FREE_BYTES;
    // Nothing would release a reservation of a closed account.
    return missingBytes > 0 && !isClosed ? missingBytes + Math.min(usedBytes, CHUNK_BYTES) : 0;
  }

  private boolean tryReserve(long bytes) {
    if (pool.tryReserve(bytes, query.hasHeadroom || reservedBytes + bytes <= SMALL_BYTES)) {
      return true;
    }
    if (query.hasHeadroom || !pool.tryGrantHeadroom(query)) {
      return false;
    }
    query.hasHeadroom = true;
    return pool.tryReserve(bytes, true);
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

  /** As {@link #recordInputBatch}, for computed rows, which have no encoded copy. */
  public void recordComputedBatch(long batchBytes) {
    recordInputBatch(batchBytes / INPUT_COPY_COUNT);
  }

  /** Records that {@code bytes} are no longer used. */
  public void free(long bytes) {
    usedBytes -= bytes;
    long surplusBytes = reservedBytes - usedBytes - CHUNK_BYTES;
    if (surplusBytes > CHUNK_BYTES) {
      pool.release(surplusBytes);
      addReservedBytes(-surplusBytes);
    }
  }

  /** Returns whether an operator that can spill may allocate {@code bytes} more. */
  boolean hasRoomFor(long bytes) {
    return pool.hasRoomFor(usedBytes, bytes);
  }

  public MemoryPool getPool() {
    return pool;
  }

  public void addResource(TaskResource resource) {
    resources = resources == null ? new ArrayList<>() : resources;
    resources.add(resource);
  }

  public void removeResource(TaskResource resource) {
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
      addReservedBytes(-reservedBytes);
    }
    if (hasHeadroom) {
      pool.releaseHeadroom(this);
    }
    usedBytes = 0;
    maxInputBatchBytes = 0;
  }
}
