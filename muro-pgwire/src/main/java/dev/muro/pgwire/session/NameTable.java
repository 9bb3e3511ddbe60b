package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements or portals by name, with an undo log for replays. */
final class NameTable<T> {
  private final String objectName;
  private final int maxSize;
  private final SqlState undefinedState;
  private final SqlState duplicateState;
  private final Map<String, T> namedEntries = new HashMap<>();

  /** Most clients replace this entry with each statement. */
  private @Nullable T unnamedEntry;

  private boolean hasLostNamedEntry;

  private final List<Change<T>> undoLog = new ArrayList<>();

  NameTable(String objectName, int maxSize, SqlState undefinedState, SqlState duplicateState) {
    this.objectName = objectName;
    this.maxSize = maxSize;
    this.undefinedState = undefinedState;
    this.duplicateState = duplicateState;
  }

  @Nullable T find(String name) {
    return name.isEmpty() ? unnamedEntry : namedEntries.get(name);
  }

  T get(String name) {
    T entry = find(name);
    if (entry == null) {
      throw new MuroException(undefinedState, objectName + " \"" + name + "\" does not exist");
    }
    return entry;
  }

  int getSize() {
    return namedEntries.size() + (unnamedEntry == null ? 0 : 1);
  }

  List<String> listNames() {
    List<String> names = new ArrayList<>();
    visitEntries((name, _) -> names.add(name));
    return names;
  }

  List<T> listEntries() {
    List<T> entries = new ArrayList<>();
    visitEntries((_, entry) -> entries.add(entry));
    return entries;
  }

  void visitEntries(BiConsumer<String, T> visitor) {
    if (unnamedEntry != null) {
      visitor.accept("", unnamedEntry);
    }
    namedEntries.forEach(visitor);
  }

  /** Returns whether {@link #add} accepts {@code name}, which is not empty. */
  boolean canAdd(String name) {
    return !namedEntries.containsKey(name) && namedEntries.size() < maxSize;
  }

  /** Adds an entry. Only the empty name may be in use, and its entry is replaced. */
  void add(String name, T entry) {
    if (!name.isEmpty() && namedEntries.containsKey(name)) {
      throw new MuroException(duplicateState, objectName + " \"" + name + "\" already exists");
    }
    if (!name.isEmpty() && namedEntries.size() >= maxSize) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have at most " + maxSize + " " + objectName + "s");
    }
    // Sessions use the same names, whose shared copy stays in the processor's cache.
    recordChange(name, replaceEntry(name.isEmpty() ? name : name.intern(), entry));
  }

  void remove(String name) {
    recordChange(name, replaceEntry(name, null));
  }

  void clear() {
    visitEntries(this::recordChange);
    unnamedEntry = null;
    hasLostNamedEntry |= !namedEntries.isEmpty();
    namedEntries.clear();
  }

  /** Returns whether a named entry may have been removed since the last call. */
  boolean pollRemoval() {
    boolean result = hasLostNamedEntry;
    hasLostNamedEntry = false;
    return result;
  }

  /** Makes the changes so far permanent. */
  void clearUndoLog() {
    undoLog.clear();
  }

  int getChangeCount() {
    return undoLog.size();
  }

  /**
   * Restores the entries that existed when {@link #getChangeCount} returned {@code changeCount}.
   */
  void undoChanges(int changeCount) {
    while (undoLog.size() > changeCount) {
      Change<T> change = undoLog.removeLast();
      replaceEntry(change.name(), change.previousEntry());
    }
  }

  /** Returns the previous entry. */
  private @Nullable T replaceEntry(String name, @Nullable T entry) {
    if (!name.isEmpty()) {
      hasLostNamedEntry |= entry == null;
      return entry == null ? namedEntries.remove(name) : namedEntries.put(name, entry);
    }
    T previous = unnamedEntry;
    unnamedEntry = entry;
    return previous;
  }

  private void recordChange(String name, @Nullable T previousEntry) {
    undoLog.add(new Change<>(name, previousEntry));
  }

  private record Change<T>(String name, @Nullable T previousEntry) {}
}
