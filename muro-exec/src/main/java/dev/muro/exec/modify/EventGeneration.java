package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.RowSpool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The events that a statement's own modifications queue, or those that the actions of the previous
 * generation do. They spill to disk.
 */
final class EventGeneration {
  private final List<QueuedEvent> events = new ArrayList<>();
  private final IdentityHashMap<QueuedEvent, Long> eventIndexes = new IdentityHashMap<>(4);

  /** Each entry's index in {@link #events}, and its other components. */
  private final RowSpool entries;

  EventGeneration(TaskContext context) {
    this.entries = new RowSpool(context, RowChanges.GROUP_HEAP_BYTES);
  }

  void addEntry(QueuedEvent.Entry entry) {
    QueuedEvent event = entry.event();
    long eventIndex = eventIndexes.computeIfAbsent(event, _ -> (long) events.size());
    if (eventIndex == events.size()) {
      events.add(event);
    }
    entries.addRow(
        new @Nullable Object[] {eventIndex, entry.first(), entry.second(), entry.changeMask()});
  }

  /** Returns the distinct events, in the order of their first entries. */
  List<QueuedEvent> getEvents() {
    return events;
  }

  /** Passes all entries to {@code visitor}, in order and in groups that fit in memory. */
  void drainGroups(Consumer<List<QueuedEvent.Entry>> visitor) {
    for (var group = entries.takeGroup(); group != null; group = entries.takeGroup()) {
      visitor.accept(
          group.stream()
              .map(
                  row ->
                      new QueuedEvent.Entry(
                          events.get(((Long) requireNonNull(row[0])).intValue()),
                          row[1],
                          row[2],
                          (Long) requireNonNull(row[3])))
              .toList());
    }
    entries.reset();
  }

  /**
   * Moves the entries of each event to a generation of their own. Those of deletions come first.
   */
  List<EventGeneration> splitByEvent(TaskContext context) {
    IdentityHashMap<QueuedEvent, EventGeneration> parts = new IdentityHashMap<>();
    events.forEach(event -> parts.put(event, new EventGeneration(context)));
    drainGroups(
        group -> group.forEach(entry -> requireNonNull(parts.get(entry.event())).addEntry(entry)));
    return events.stream()
        .sorted(
            Comparator.comparing(
                event ->
                    !(event instanceof QueuedEvent.KeyRemoval removal && removal.isDeletion())))
        .map(event -> requireNonNull(parts.get(event)))
        .toList();
  }
}
