package dev.muro.txn.routing;

import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.TransactionId;
import java.util.List;

/**
 * The guards at this node's leaders and read lease holders. A guard keeps the writers of some keys
 * from getting a timestamp. No result relies on one: a lost guard can only cause 57P03.
 * Thread-safe.
 */
public interface ReadGuards {
  /** The answer to a request for guards, from best to worst. */
  enum Outcome {
    /** The keys have no pending write, and get none while the guards last. */
    GRANTED,
    /** A key has a pending or waiting write. */
    BUSY,
    /** The node has no lease for a key, or its group is changing. */
    REFUSED
  }

  /** Guards the keys of {@code reads} for {@code block}. A failed call can leave some guarded. */
  Outcome addGuards(TransactionId block, List<ReadRequest> reads);

  /** Serves {@code request} of another node. */
  Outcome serveRequest(Request.AddGuards request);

  /** Removes all guards of {@code block}. The clock must cover its timestamp, if that is fixed. */
  void releaseGuards(TransactionId block);
}
