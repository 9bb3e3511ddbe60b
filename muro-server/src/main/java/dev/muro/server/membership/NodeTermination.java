package dev.muro.server.membership;

import java.io.IOException;

/** Ends a process whose data or member no longer belongs to the cluster. */
public interface NodeTermination {
  /** Ends the process, and has the next one move the data aside. */
  void quarantineData(String reason) throws IOException;

  /** Ends the process, and keeps any other from starting on its data directory. */
  void retireNode() throws IOException;
}
