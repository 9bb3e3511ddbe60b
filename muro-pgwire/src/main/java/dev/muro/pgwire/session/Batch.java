package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.protocol.FrontendMessage;
import dev.muro.pgwire.protocol.MessageReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages up to the point where the client waits for an answer. Reading them all before any
 * runs shows whether a whole transaction has arrived, and permits a replay. The last step is always
 * Sync, Flush, Terminate or {@link Step.QueryEnd}.
 */
final class Batch {
  private static final int MAX_STEP_COUNT = 8192;
  private static final int GUARANTEED_BYTES = 1 << 20;

  /** While memory is plentiful. A large transaction that has arrived whole locks far fewer keys. */
  private static final int MAX_BYTES = 16 << 20;

  /** How long to wait for the rest of a batch before running the part that has arrived. */
  private static final int COMPLETION_TIMEOUT_MILLIS = 200;

  private static final Step FLUSH = new Step.Message(new FrontendMessage.Flush());
  private static final Step SYNC = new Step.Message(new FrontendMessage.Sync());
  private static final Step QUERY_END = new Step.QueryEnd();

  private final MessageReader reader;
  private final List<Step> steps = new ArrayList<>();

  /** The index of the running step. */
  private int position;

  private boolean holdsLocks;

  Batch(MessageReader reader) {
    this.reader = reader;
  }

  /** Appends the messages up to the end of the next batch. */
  void readSteps() {
    long startBytes = reader.getConsumedBytes();
    while (!addMessage(reader.readMessage())) {
      if (steps.size() >= MAX_STEP_COUNT
          || isFull(reader.getConsumedBytes() - startBytes)
          || !reader.awaitMessage(COMPLETION_TIMEOUT_MILLIS)
          || reader.isCopyMessageNext()) {
        steps.add(FLUSH);
        return;
      }
    }
  }

  private boolean isFull(long sizeBytes) {
    return sizeBytes >= GUARANTEED_BYTES
        && (sizeBytes >= MAX_BYTES || !reader.getMemory().isPlentiful());
  }

  void setHoldsLocks(boolean holdsLocks) {
    this.holdsLocks = holdsLocks;
    reader.setHoldsLocks(holdsLocks);
  }

  boolean takeRefusal() {
    return reader.takeRefusal();
  }

  /**
   * Cancels the session if its client has disconnected since it sent this batch. A transaction that
   * has only run plain queries is not worth that system call.
   */
  void pollDisconnect() {
    if (holdsLocks) {
      reader.pollDisconnect();
    }
  }

  void clear() {
    steps.clear();
    position = 0;
  }

  int getStepCount() {
    return steps.size();
  }

  Step getStep(int index) {
    return steps.get(index);
  }

  int getPosition() {
    return position;
  }

  void setPosition(int newPosition) {
    position = newPosition;
  }

  /** Returns whether the running step is a simple query, or its last statement. */
  boolean isBeforeQueryEnd() {
    return position + 1 < steps.size() && steps.get(position + 1) instanceof Step.QueryEnd;
  }

  /** Returns whether the running step is one of several statements of a simple query. */
  boolean isInMultiStatementQuery() {
    return steps.get(position) instanceof Step.QueryStatement
        && (!isBeforeQueryEnd()
            || (position > 0 && steps.get(position - 1) instanceof Step.QueryStatement));
  }

  /** Replaces the running Query message with {@code statements}, which run next. */
  void expandQuery(List<ParsedStatement> statements) {
    steps.remove(position--);
    for (ParsedStatement statement : statements) {
      steps.add(steps.size() - 1, new Step.QueryStatement(statement));
    }
  }

  /** Drops the Sync after an extended COPY, which the protocol ignores during COPY. */
  void prepareForCopy() {
    if (steps.get(position) instanceof Step.QueryStatement) {
      return;
    }
    if (position + 2 != steps.size()) {
      throw new MuroException(
          SqlState.PROTOCOL_VIOLATION, "unexpected message type during COPY from stdin");
    }
    steps.set(position + 1, FLUSH);
  }

  /** Appends the messages that follow an extended COPY, so that its tag waits for its commit. */
  void continueAfterCopy() {
    if (steps.get(position) instanceof Step.Message
        && steps.size() < MAX_STEP_COUNT
        && reader.awaitMessage(COMPLETION_TIMEOUT_MILLIS)) {
      steps.removeLast();
      readSteps();
    }
  }

  /** Adds the steps of {@code message} and returns whether it ends the batch. */
  private boolean addMessage(FrontendMessage message) {
    steps.add(new Step.Message(message));
    Step impliedEnd =
        switch (message) {
          case FrontendMessage.Query _ -> QUERY_END;
          case FrontendMessage.Invalid(_, char type) when type == 'Q' || type == 'F' -> QUERY_END;
          case FrontendMessage.Invalid(_, char type) when type == 'S' -> SYNC;
          default -> null;
        };
    if (impliedEnd != null) {
      steps.add(impliedEnd);
      return true;
    }
    return message instanceof FrontendMessage.Sync
        || message instanceof FrontendMessage.Flush
        || message instanceof FrontendMessage.Terminate;
  }
}
