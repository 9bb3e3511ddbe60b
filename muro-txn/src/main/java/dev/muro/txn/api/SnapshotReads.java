package dev.muro.txn.api;

import dev.muro.common.Bytes;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Reads of a transaction's snapshot, which its commit must validate.
 *
 * @param fields gives the {@link FieldLock#fields} of the values from a key on, in its key space
 */
public record SnapshotReads(
    List<ReadRequest> requests, List<ReadResult> results, ToLongFunction<Bytes> fields) {}
