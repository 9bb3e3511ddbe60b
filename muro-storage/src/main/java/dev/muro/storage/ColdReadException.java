package dev.muro.storage;

import org.jspecify.annotations.Nullable;

/** A read of {@link Store#getNonBlockingReader} would have waited for the disk. */
public final class ColdReadException extends StoreException {
  private static final long serialVersionUID = 1L;

  public ColdReadException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
