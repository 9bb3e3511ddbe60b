package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements or portals by name, with an undo log for replays. */
final class NameTable<T> {
  private final String objectName;
  private final int maxSize;
  private final SqlState undefinedState;
  private final SqlState duplicateState;
  private final Map<String, T> entries = new HashMap<>();
  private final List<Change<T>> undoLog = new ArrayList<>();
  private boolean isRecording;

  NameTable(String objectName, int maxSize, SqlState undefinedState, SqlState duplicateState) {
    this.objectName = objectName;
    this.maxSize = maxSize;
    this.undefinedState = undefinedState;
    this.duplicateState = duplicateState;
  }

  @Nullable T find(String name) {
    return entries.get(name);
  }

  T get(String name) {
    T entry = entries.get(name);
    if (entry == null) {
      throw new MuroException(undefinedState, objectName + " \"" + name + "\" does not exist");
    }
    return entry;
  }

  List<String> listNames() {
    return List.copyOf(entries.keySet());
  }

  Collection<T> getEntries() {
    return entries.values();
  }

  /** Adds an entry. Only the empty name may be in use, and its entry is replaced. */
  void add(String name, T entry) {
    if (!name.isEmpty() && entries.containsKey(name)) {
      throw new MuroException(duplicateState, objectName + " \"" + name + "\" already exists");
    }
    if (!name.isEmpty() && entries.size() >= maxSize) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have at most " + maxSize + " " + objectName + "s");
    }
    recordChange(name, entries.put(name, entry));
  }

  void remove(String name) {
    recordChange(name, entries.remove(name));
  }

  void clear() {
    if (isRecording) {
      entries.forEach(this::recordChange);
    }
    entries.clear();
  }

  /** Forgets the undo log, and starts or stops recording changes. */
  void setRecording(boolean recording) {
    isRecording = recording;
    undoLog.clear();
  }

  /** Restores the entries that existed when recording started. */
  void undoChanges() {
    for (Change<T> change : undoLog.reversed()) {
      entries.compute(change.name(), (_, _) -> change.previousEntry());
    }
    undoLog.clear();
  }

  private void recordChange(String name, @Nullable T previousEntry) {
    if (isRecording) {
      undoLog.add(new Change<>(name, previousEntry));
    }
  }

  private record Change<T>(String name, @Nullable T previousEntry) {}
}
