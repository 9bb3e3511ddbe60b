package dev.muro.server.membership;

/** What a data directory holds. Only a BOUND one runs Raft. */
public enum DirectoryState {
  /** No data, and no member record. */
  EMPTY,
  /** Data without a member record, as an earlier release wrote it. */
  UNSTAMPED,
  /** A member's data that was bound to another address or anchor file. It counts as a lost disk. */
  COPIED,
  /** A member's data, at the address and in the directory in which it was created. */
  BOUND,
  /** Like BOUND, but its cluster uses a protocol version that this release no longer has. */
  OUTDATED;

  /** Returns why a node with such a directory does not serve, and what an operator can do. */
  public String describeWait(boolean frozen) {
    if (frozen) {
      return "'muro %s' has begun; repeat it if it was interrupted"
          .formatted(this == UNSTAMPED ? "cluster upgrade" : "recover");
    }
    return switch (this) {
      case EMPTY ->
          "its data directory is empty, and it has found no running cluster; to create one, run 'muro cluster init'";
      case UNSTAMPED, OUTDATED ->
          "its data is of an earlier release; start all nodes and run 'muro cluster upgrade'";
      case COPIED ->
          "its data directory is a copy or has another address; it catches up once its cluster runs with a current majority of each of its groups, or 'muro recover' starts a new cluster from the copies";
      case BOUND -> "it is starting";
    };
  }
}
