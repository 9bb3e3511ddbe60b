package dev.muro.txn.lock;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.TransactionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction holds and waits for in one {@link LockTable}.
 *
 * @param heldLocks empty unless they were requested; a sample if there are many
 * @param blockers the transactions for which it waits
 * @param awaitedKey the start of the first lock of its waiting request, or null if {@code blockers}
 *     is empty
 */
public record HolderReport(
    TransactionId transaction,
    List<Lock> heldLocks,
    List<TransactionId> blockers,
    @Nullable Bytes awaitedKey) {}
