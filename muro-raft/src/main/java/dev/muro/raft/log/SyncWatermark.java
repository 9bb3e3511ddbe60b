package dev.muro.raft.log;

import java.nio.LongBuffer;

/**
 * The end of the synced log, in memory that outlasts the process but is no part of any disk. It
 * lets the next process prove that its disk was not rolled back. Confined to the node loop.
 */
public final class SyncWatermark {
  /** The capacity that the memory needs. It is initially zero. */
  public static final int SLOT_COUNT = 2;

  /** Identifies no process and no position. */
  public static final long NONE = 0;

  private static final int PROCESS_SLOT = 0;
  private static final int POSITION_SLOT = 1;

  private final LongBuffer memory;
  private final long processId;
  private final long predecessorId;
  private long position;
  private boolean valid;

  SyncWatermark(LongBuffer memory, long processId, SegmentStore segments, long position) {
    this.memory = memory;
    this.processId = processId;
    this.position = position;
    long previousPosition = memory.get(POSITION_SLOT);
    predecessorId =
        previousPosition != NONE && segments.hasReplayed(previousPosition)
            ? memory.get(PROCESS_SLOT)
            : NONE;
    memory.put(POSITION_SLOT, NONE).put(PROCESS_SLOT, processId);
  }

  public long getProcessId() {
    return processId;
  }

  /**
   * Returns the previous process if it left a valid watermark that the log has reached, or else
   * {@link #NONE}.
   */
  public long getPredecessorId() {
    return predecessorId;
  }

  /** Sets whether a successor may continue from the log as it is. */
  public void setValid(boolean valid) {
    this.valid = valid;
    recordPosition(position);
  }

  /** Must precede every message that depends on the sync. */
  void recordPosition(long syncedPosition) {
    position = syncedPosition;
    memory.put(POSITION_SLOT, valid ? position : NONE);
  }
}
