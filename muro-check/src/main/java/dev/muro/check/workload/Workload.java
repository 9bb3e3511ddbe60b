package dev.muro.check.workload;

import java.util.Locale;

/** A set of clients. */
public enum Workload {
  /** Lists, transfers, bookings, claims, large inserts and layout changes, on small tables. */
  CORE,
  /** Tellers, fee batches and audit joins on a bank whose every answer is predicted. */
  LEDGER,
  /** Clients of the ledger that time out, cancel and disconnect. */
  INTERRUPTIONS,
  /** An auditor of the ledger whose transaction stays open. */
  IDLE_AUDITOR,
  /** Forced splits and moves of the ledger's regions, one after another. */
  MOVES,
  /** Workers that claim unpaid orders with SKIP LOCKED, and pay them. */
  QUEUE;

  /** Returns the name in {@code --workloads}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
