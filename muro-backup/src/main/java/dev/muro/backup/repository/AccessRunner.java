package dev.muro.backup.repository;

import java.time.Duration;
import java.util.function.Supplier;

/** Decides on which thread an access to a location blocks, and how long its caller waits. */
public interface AccessRunner {
  /** Blocks the calling thread without a timeout. */
  AccessRunner DIRECT =
      new AccessRunner() {
        @Override
        public <T> T runAccess(BackupLocation location, Duration timeout, Supplier<T> access) {
          return access.get();
        }
      };

  /** Returns the result of {@code access}, which can still take effect after a failure. */
  <T> T runAccess(BackupLocation location, Duration timeout, Supplier<T> access);
}
