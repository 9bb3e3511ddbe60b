package dev.muro.types;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What {@code currval} and {@code lastval} return in one session. */
public final class SequenceValues {
  private final Map<Long, Long> valuesBySequenceId = new HashMap<>();

  /** The sequence of the last {@code nextval}. */
  private @Nullable Long lastSequenceId;

  public SequenceValues createCopy() {
    SequenceValues copy = new SequenceValues();
    copy.valuesBySequenceId.putAll(valuesBySequenceId);
    copy.lastSequenceId = lastSequenceId;
    return copy;
  }

  /** Returns an action that undoes this call. */
  public Runnable recordNextValue(long sequenceId, long value) {
    Long previousValue = valuesBySequenceId.put(sequenceId, value);
    Long previousId = lastSequenceId;
    lastSequenceId = sequenceId;
    return () -> {
      valuesBySequenceId.compute(sequenceId, (_, _) -> previousValue);
      lastSequenceId = previousId;
    };
  }

  public void setCurrentValue(long sequenceId, long value) {
    valuesBySequenceId.put(sequenceId, value);
  }

  public @Nullable Long findCurrentValue(long sequenceId) {
    return valuesBySequenceId.get(sequenceId);
  }

  public @Nullable Long getLastSequenceId() {
    return lastSequenceId;
  }

  /** Returns null unless {@code sequences} still has the sequence of the last {@code nextval}. */
  public @Nullable Long findLastValue(SequenceAccess sequences) {
    return lastSequenceId != null && sequences.containsSequence(lastSequenceId)
        ? findCurrentValue(lastSequenceId)
        : null;
  }

  public void clear() {
    valuesBySequenceId.clear();
    lastSequenceId = null;
  }
}
