package dev.muro.storage.rocks;

import dev.muro.common.CorruptDataException;
import dev.muro.common.DiskFullException;
import dev.muro.common.Errno;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.StoreException;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Translates RocksDB's errors. Corruption also goes to {@code listener}, because a reader treats an
 * exception as the failure of one request.
 */
record FailureReporter(Consumer<StoreException> listener) {
  StoreException reportFailure(String message, Exception failure) {
    Status status = failure instanceof RocksDBException rocks ? rocks.getStatus() : null;
    if (failure instanceof CorruptDataException || (status != null && isDamage(status, failure))) {
      StoreException corruption =
          new StoreException(
              message, new CorruptDataException(String.valueOf(failure.getMessage()), failure));
      listener.accept(corruption);
      return corruption;
    }
    if (status != null && status.getCode() == Status.Code.Incomplete) {
      return new ColdReadException(message, failure);
    }
    if (status != null && status.getSubCode() == Status.SubCode.NoSpace) {
      return new StoreException(message, new DiskFullException(status.getState(), failure));
    }
    return new StoreException(message, failure);
  }

  /**
   * Returns whether stored data is corrupt, unreadable or missing. A lack of descriptors, memory or
   * space is also an {@code IOError}, but leaves the data intact.
   */
  private static boolean isDamage(Status status, Exception failure) {
    boolean isTableMissing =
        Errno.ENOENT.isReportedBy(failure) && String.valueOf(failure.getMessage()).contains(".sst");
    return status.getCode() == Status.Code.Corruption
        || (status.getCode() == Status.Code.IOError
            && (Errno.isDiskDamage(failure) || isTableMissing));
  }
}
