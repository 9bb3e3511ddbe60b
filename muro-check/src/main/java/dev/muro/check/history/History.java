package dev.muro.check.history;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a run observed.
 *
 * @param startTime the wall time of microsecond 0, to find events in the nodes' logs
 * @param hasExternalFaults whether faults that {@code faults} does not list may have occurred
 * @param accountCount the number of accounts, each of which starts with {@code openingBalance}
 * @param operations each client's are in the order of their calls
 * @param finalState null if it could not be read
 */
public record History(
    String startTime,
    boolean hasExternalFaults,
    long accountCount,
    long openingBalance,
    List<Operation> operations,
    List<FaultEvent> faults,
    @Nullable FinalState finalState) {

  /** For this long after a fault, groups can lack a leader and sent commits can be in transit. */
  private static final long RECOVERY_MICROS = 10_000_000;

  /** Returns whether a fault, or the recovery from one, may have overlapped a time range. */
  public boolean hasFaultBetween(long fromMicros, long toMicros) {
    return hasExternalFaults
        || faults.stream()
            .anyMatch(
                fault ->
                    fault.startMicros() <= toMicros
                        && fault.endMicros() + RECOVERY_MICROS >= fromMicros);
  }

  /** Returns the start of the first fault that overlaps a time range. */
  public OptionalLong findFirstFaultStart(long fromMicros, long toMicros) {
    return faults.stream()
        .filter(fault -> fault.startMicros() <= toMicros && fault.endMicros() >= fromMicros)
        .mapToLong(FaultEvent::startMicros)
        .min();
  }

  /** Returns the kills and pauses of {@code node}. */
  public List<FaultEvent.NodeStop> listStops(String node) {
    return faults.stream()
        .flatMap(fault -> fault.stops().stream())
        .filter(stop -> stop.node().equals(node))
        .toList();
  }

  /** Returns the acknowledged operations of one type. */
  public <T extends Operation> List<T> listAcknowledged(Class<T> type) {
    return listOperations(type).stream().filter(each -> each.call().wasAcknowledged()).toList();
  }

  /** Returns the operations of one type. */
  public <T extends Operation> List<T> listOperations(Class<T> type) {
    return operations.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
