package dev.muro.txn.server;

import dev.muro.common.BufferedEncoder;
import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.raft.RaftGroup;
import dev.muro.raft.Urgency;
import dev.muro.txn.state.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The commands of a leader's open log entry, until Raft asks for that entry. */
final class CommandBatch implements Supplier<Bytes> {
  /** Keeps the entry below the size at which followers treat it as bulk work. */
  static final int MAX_SIZE_BYTES = RaftGroup.BULK_COMMAND_BYTES - 1024;

  private final BufferedEncoder<Command> encoder;
  private final List<Bytes> commands = new ArrayList<>();
  private int sizeBytes;
  private boolean isSealed;
  private volatile boolean awaitsUrgentSend;

  CommandBatch(BufferedEncoder<Command> encoder) {
    this.encoder = encoder;
  }

  /**
   * Returns whether {@code command} may share an entry. Its application must read only through the
   * write batch, which has the effects of the earlier commands.
   */
  static boolean isBatchable(Command command, Bytes encoded) {
    return encoded.length() <= MAX_SIZE_BYTES
        && (command instanceof Command.Commit
            || command instanceof Command.Prepare
            || command instanceof Command.Resolve
            || command instanceof Command.RaiseVote);
  }

  boolean hasRoomFor(Bytes encoded) {
    return !isSealed && sizeBytes + encoded.length() <= MAX_SIZE_BYTES;
  }

  /** Returns whether the loop will soon wake to send this entry. Thread-safe. */
  boolean awaitsUrgentSend() {
    return awaitsUrgentSend;
  }

  void addCommand(Bytes encoded, Urgency urgency) {
    Invariants.check(!isSealed, "a command was added to a sealed log entry");
    commands.add(encoded);
    sizeBytes += encoded.length();
    if (urgency == Urgency.URGENT && !awaitsUrgentSend) {
      awaitsUrgentSend = true;
    }
  }

  /** Seals the batch, and returns its entry. */
  @Override
  public Bytes get() {
    isSealed = true;
    awaitsUrgentSend = false;
    return commands.size() == 1 ? commands.getFirst() : encoder.encode(new Command.Batch(commands));
  }
}
