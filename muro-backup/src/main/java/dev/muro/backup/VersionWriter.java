package dev.muro.backup;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.schema.store.SystemKeys;
import dev.muro.storage.mvcc.KeyVersion;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits restored versions of distinct keys, several transactions at a time. Its methods block.
 */
final class VersionWriter {
  /** The store ingests the wide rows of such a commit as one file. */
  private static final int TRANSACTION_BYTES = 4 << 20;

  private static final int TRANSACTION_KEYS = 4096;
  private static final int MAX_RUNNING_COMMITS = 6;

  private final KvClient client;
  private final long schemaVersion;
  private final Queue<CompletableFuture<Long>> commits = new ArrayDeque<>();
  private final List<KeyVersion> pendingVersions = new ArrayList<>();
  private int pendingBytes;

  VersionWriter(KvClient client, long schemaVersion) {
    this.client = client;
    this.schemaVersion = schemaVersion;
  }

  void addVersion(KeyVersion version) {
    pendingVersions.add(version);
    pendingBytes +=
        version.key().length() + (version.value() == null ? 0 : version.value().length());
    if (pendingBytes >= TRANSACTION_BYTES || pendingVersions.size() == TRANSACTION_KEYS) {
      startCommit();
    }
  }

  void awaitCommits() {
    startCommit();
    commits.forEach(Futures::await);
  }

  private void startCommit() {
    if (commits.size() == MAX_RUNNING_COMMITS) {
      Futures.await(commits.remove());
    }
    KvTransaction transaction = client.begin(schemaVersion, null);
    try {
      pendingVersions.forEach(version -> writeVersion(transaction, version.key(), version.value()));
      commits.add(transaction.commit());
    } finally {
      transaction.rollback();
    }
    pendingVersions.clear();
    pendingBytes = 0;
  }

  private static void writeVersion(KvTransaction transaction, Bytes key, @Nullable Bytes value) {
    if (value == null) {
      transaction.delete(key);
    } else if (key.equals(SystemKeys.CATALOG)) {
      transaction.put(SystemKeys.RESTORED_CATALOG, value);
    } else {
      transaction.put(key, value);
    }
  }
}
