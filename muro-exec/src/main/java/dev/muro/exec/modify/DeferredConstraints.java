package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Deferral;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.Triggers;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.types.RoutineAccess;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The checks that wait for the end of one transaction, and the modes of SET CONSTRAINTS. */
public final class DeferredConstraints {
  private static final long CHECK_HEAP_BYTES = 96;

  /** The key of ALL in {@link #modes}. No constraint has this name. */
  private static final String ALL_CONSTRAINTS = "";

  /** A read-write transaction. */
  public interface Owner {
    DeferredConstraints getDeferredConstraints();
  }

  private record Check(
      String tableName, String constraintName, Deferral deferral, Consumer<RoutineAccess> action) {}

  /** An immutable list, newest first, so that a savepoint can keep any state of it. */
  private static final class Node {
    final Check check;
    final @Nullable Node previous;

    Node(Check check, @Nullable Node previous) {
      this.check = check;
      this.previous = previous;
    }
  }

  private final LedgerAccount memory;
  private long heapBytes;
  private @Nullable Node newest;

  /** Whether a constraint is deferred, by {@link Triggers#formatModeKey}. Never modified. */
  private Map<String, Boolean> modes = Map.of();

  /** The checks stay in {@code memory} until the caller closes it. */
  public DeferredConstraints(LedgerAccount memory) {
    this.memory = memory;
  }

  public boolean hasPendingChecks() {
    return newest != null;
  }

  /** Returns the names of the tables with pending checks. */
  public Set<String> collectTableNames() {
    return listChecks().stream().map(Check::tableName).collect(Collectors.toSet());
  }

  /** Returns the action that restores the present checks and modes. */
  public Runnable createUndoAction() {
    Node savedChecks = newest;
    Map<String, Boolean> savedModes = modes;
    return () -> {
      newest = savedChecks;
      modes = savedModes;
    };
  }

  /**
   * Sets the mode of {@code constraintNames}, or of all if that is empty, and runs the checks that
   * are due.
   */
  public void setMode(List<String> constraintNames, boolean isDeferred, RoutineAccess routines) {
    Map<String, Boolean> newModes = new HashMap<>(modes);
    constraintNames.forEach(name -> newModes.put(name, isDeferred));
    modes = constraintNames.isEmpty() ? Map.of(ALL_CONSTRAINTS, isDeferred) : newModes;
    runChecks(check -> !isDeferred(check), routines);
  }

  /** Runs all checks, and then those that they defer. */
  public void runAllChecks(RoutineAccess routines) {
    while (hasPendingChecks()) {
      runChecks(_ -> true, routines);
    }
  }

  /**
   * Keeps the call of a constraint trigger if that is deferred now, and otherwise returns false.
   */
  boolean tryDeferCall(
      CompiledTrigger trigger, @Nullable Object oldRecord, @Nullable Object newRecord) {
    TriggerDescriptor descriptor = trigger.getDescriptor();
    Check check =
        new Check(
            descriptor.tableName(),
            Triggers.formatModeKey(descriptor.tableName(), descriptor.name()),
            requireNonNull(descriptor.deferral()),
            routines -> trigger.callFunction(oldRecord, newRecord, routines));
    if (!isDeferred(check)) {
      return false;
    }
    heapBytes +=
        CHECK_HEAP_BYTES
            + Values.estimateHeapBytes(oldRecord)
            + Values.estimateHeapBytes(newRecord);
    memory.growTo(heapBytes);
    newest = new Node(check, newest);
    return true;
  }

  private void runChecks(Predicate<Check> isDue, RoutineAccess routines) {
    Map<Boolean, List<Check>> checksByDue =
        listChecks().stream().collect(Collectors.partitioningBy(isDue));
    newest = null;
    checksByDue.getOrDefault(false, List.of()).forEach(check -> newest = new Node(check, newest));
    checksByDue.getOrDefault(true, List.of()).forEach(check -> check.action().accept(routines));
  }

  private boolean isDeferred(Check check) {
    return check.deferral().isDeferrable()
        && modes.getOrDefault(
            check.constraintName(),
            modes.getOrDefault(ALL_CONSTRAINTS, check.deferral() == Deferral.INITIALLY_DEFERRED));
  }

  private List<Check> listChecks() {
    List<Check> checks = new ArrayList<>();
    for (Node node = newest; node != null; node = node.previous) {
      checks.add(node.check);
    }
    return checks.reversed();
  }
}
