package dev.muro.txn.protocol;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;

/**
 * Identifies one commit attempt. A gateway resends an attempt to a group only after the group has
 * answered that it did not append it, so no log holds an attempt twice.
 *
 * @param startTimestamp the gateway's clock at the start; it orders the expiry of outcome records
 */
public record CommitId(long startTimestamp, TransactionId transaction) {
  /** Returns a key that sorts commits in their serial order, the same in every group. */
  public Bytes encodeSerialPosition(long commitTimestamp) {
    return new BytesWriter()
        .writeLong(commitTimestamp)
        .writeLong(startTimestamp)
        .writeLong(transaction.gateway().value())
        .writeLong(transaction.incarnation())
        .toBytes();
  }
}
