package dev.muro.txn.routing;

import dev.muro.common.Span;
import dev.muro.txn.api.LocalView;
import dev.muro.txn.protocol.Request;
import java.util.function.Consumer;

/** Connects the gateway side of a node to its own replicas. Confined to the node loop. */
@FunctionalInterface
public interface LocalViewOpener {
  /**
   * Opens a view of {@code span} if the local replica serves {@code probe}, a scan of that span.
   */
  void openLocalView(Request.SnapshotRead probe, Span span, Consumer<LocalView> callback);
}
