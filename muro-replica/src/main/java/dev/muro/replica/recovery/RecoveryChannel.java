package dev.muro.replica.recovery;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** How a {@link RecoveryCoordinator} reaches the nodes, by their names. */
public interface RecoveryChannel {
  /** Each called node is in exactly one of the maps. */
  record Replies(Map<String, RecoveryProtocol.Response> responses, Map<String, String> failures) {}

  List<String> listNodeNames();

  /** Calls the nodes in parallel, and blocks until each has answered or failed. */
  Replies callNodes(Collection<String> nodeNames, RecoveryProtocol.Request request);

  /** Blocks for about a second. */
  void waitBeforeRetry() throws IOException;
}
