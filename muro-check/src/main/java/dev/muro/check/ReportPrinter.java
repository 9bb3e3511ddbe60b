package dev.muro.check;

import dev.muro.check.checker.Anomaly;
import dev.muro.check.checker.Findings;
import dev.muro.check.checker.OutageMeter;
import dev.muro.check.history.Call;
import dev.muro.check.history.FaultEvent;
import dev.muro.check.history.FaultEvent.CutOff;
import dev.muro.check.history.History;
import dev.muro.check.history.Operation;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Prints what a run covered, its outages and its anomalies. */
final class ReportPrinter {
  private ReportPrinter() {}

  static void print(History history, List<String> moves, Findings findings, PrintStream out) {
    printOutcomes(history, out);
    out.println("Moves: " + (moves.isEmpty() ? "none seen" : String.join(", ", moves)));
    printOutages(history, out);
    out.println();
    for (Anomaly anomaly : findings.getAnomalies()) {
      out.printf("%s, %s: %d%n", anomaly.getPromise(), anomaly, findings.getCount(anomaly));
      findings.getExamples(anomaly).forEach(example -> out.println("  " + example));
    }
  }

  private static void printOutcomes(History history, PrintStream out) {
    Map<String, Map<String, Integer>> counts = new TreeMap<>();
    Map<String, Long> maxMicros = new TreeMap<>();
    for (Operation operation : history.operations()) {
      Call.Failure failure = operation.call().failure();
      maxMicros.merge(
          operation.getClass().getSimpleName(),
          operation.call().endMicros() - operation.call().startMicros(),
          Math::max);
      counts
          .computeIfAbsent(operation.getClass().getSimpleName(), _ -> new TreeMap<>())
          .merge(failure == null ? "acknowledged" : failure.sqlState(), 1, Integer::sum);
    }
    out.printf("%n%d calls%n", history.operations().size());
    counts.forEach(
        (type, outcomes) ->
            out.printf(
                "  %-16s %s, at most %.1f s%n",
                type, outcomes, maxMicros.getOrDefault(type, 0L) / 1e6));
    List<Call> staleCalls =
        history.operations().stream()
            .filter(operation -> operation.listStaleMarks().stream().anyMatch(Objects::nonNull))
            .map(Operation::call)
            .toList();
    long cutOffCount =
        staleCalls.stream()
            .filter(call -> history.faults().stream().anyMatch(fault -> isCutOff(call, fault)))
            .count();
    out.printf("Marked stale: %d calls, %d at a cut-off site%n", staleCalls.size(), cutOffCount);
  }

  private static boolean isCutOff(Call call, FaultEvent fault) {
    CutOff cutOff = fault.cutOff();
    return cutOff != null
        && cutOff.site().equals(call.site())
        && call.startMicros() > cutOff.startMicros()
        && call.endMicros() < cutOff.endMicros();
  }

  private static void printOutages(History history, PrintStream out) {
    OutageMeter meter = new OutageMeter(history.operations());
    List<FaultEvent> faults = history.faults();
    out.printf("%n  Start  Duration  %-32s Longest outage at a healthy site%n", "Fault");
    for (int index = -1; index < faults.size(); index++) {
      FaultEvent fault =
          index < 0 ? new FaultEvent("none", List.of(), List.of(), 0, 0, null) : faults.get(index);
      long toMicros =
          index + 1 < faults.size() ? faults.get(index + 1).startMicros() : Long.MAX_VALUE;
      out.printf(
          "%5.0f s  %6.1f s  %-32s %s%n",
          fault.startMicros() / 1e6,
          (fault.endMicros() - fault.startMicros()) / 1e6,
          fault.kind() + " " + String.join(",", fault.sites()),
          meter
              .findLongest(fault.startMicros(), toMicros, fault.sites())
              .map(
                  outage ->
                      "%.2f s (%s, from %.1f s)"
                          .formatted(
                              outage.computeMicros() / 1e6,
                              outage.client(),
                              outage.startMicros() / 1e6))
              .orElse("no site was healthy"));
    }
  }
}
