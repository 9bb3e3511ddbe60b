package dev.muro.txn.gateway;

import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import java.util.List;

/** The arguments of one read of a read-write transaction. */
record ReadRound(List<ReadRequest> requests, boolean exclusive, ReadMode mode, FieldLock fields) {
  /** Creates a read that locks whole values. */
  ReadRound(List<ReadRequest> requests, boolean exclusive, ReadMode mode) {
    this(requests, exclusive, mode, FieldLock.WHOLE);
  }

  ReadRound withRequests(List<ReadRequest> newRequests) {
    return new ReadRound(newRequests, exclusive, mode, fields);
  }

  ReadRound withMode(ReadMode newMode) {
    return new ReadRound(requests, exclusive, newMode, fields);
  }
}
