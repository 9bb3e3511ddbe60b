package dev.muro.common;

/**
 * A message, command or stored format that the previous release cannot read. A node uses one only
 * if {@link ClusterTopology#isActive} allows it. When a release stops supporting the previous
 * protocol version, it deletes these constants, with the code that runs without them.
 */
public enum ClusterFeature {
  WHOLE_SLICES(10, "a table with whole slices"),
  PARTITIONS(10, "a partitioned table"),
  LOGICAL_REPLICATION(10, "logical replication"),
  ALLOCATOR_MEASUREMENTS(10, "the nodes' measurements for the allocator"),
  LOAD_DETAILS(10, "errors, admission waits and lags in a node's load report"),
  COMMIT_LIMITS(10, "a limit on commits"),
  COLUMN_SEGMENTS(10, "column segments in stores and snapshots"),
  ROLE_PRIORITIES(10, "a role's muro.priority"),
  INCLUDED_COLUMNS(10, "an index with INCLUDE"),
  TAILS(10, "reads of a parent's first rows from its tail"),
  EXTENDED_SEEKS(10, "the seeks and lookup joins that protocol version 10 adds to plans"),
  EVALUATED_WRITES(10, "log entries with evaluated rows"),
  COMMAND_BATCHES(10, "log entries with several commands"),
  STANDBY_MIRRORS(10, "mirrors of a follower"),
  WARM_UP_STATUS(10, "the warm-up in a node's status"),
  GENERATED_COLUMNS(10, "a generated column"),
  CHECK_ROUTINES(10, "a user-defined function in a check"),
  READ_GUARDS(10, "guards for the reads of transaction blocks"),
  FIXED_SIZE_GROUP_UPDATES(10, "updates of a column group without a lock on the row"),
  SITE_ROUNDS(10, "one answer of a site for the timestamps of all its leaders"),
  PACKED_HINTS(10, "packed hint segments, and their copies on all nodes of a site"),
  STAGED_PARTS(
      10, "staged deltas, conditions and reads, and staged writes that lock only their keys"),
  LOAD_RESERVATIONS(10, "a reservation before a large commit"),
  CATALOG_DELTAS(10, "an announcement of only the changes of the catalog");

  private final int protocolVersion;
  private final String description;

  /** Creates a feature of {@code protocolVersion}. An error names it by {@code description}. */
  ClusterFeature(int protocolVersion, String description) {
    this.protocolVersion = protocolVersion;
    this.description = description;
  }

  int getProtocolVersion() {
    return protocolVersion;
  }

  String getDescription() {
    return description;
  }
}
