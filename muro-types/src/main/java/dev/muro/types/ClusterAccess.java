package dev.muro.types;

import java.time.Instant;
import java.util.List;

/** What functions can ask about the running cluster. All methods may block. */
public interface ClusterAccess {
  /** The attachment of an {@link EvaluationContext} that provides the access. */
  interface Source {
    ClusterAccess getClusterAccess();
  }

  /** Which storage of a relation a size includes. */
  enum SizeScope {
    RELATION,
    INDEXES,
    TOTAL
  }

  /**
   * Returns the sessions for which {@code processId} waits, at some time after {@code
   * statementTime}.
   */
  List<Integer> listBlockingProcessIds(int processId, Instant statementTime);

  /**
   * Returns the estimated bytes of one copy of {@code relationOid}; 0 if it has no committed
   * storage.
   */
  long estimateRelationBytes(long relationOid, SizeScope scope);

  /** Returns the estimated bytes of one copy of all relations. */
  long estimateDatabaseBytes();
}
