package dev.muro.storage;

import org.jspecify.annotations.Nullable;

/** An I/O error or corruption in the store. */
public class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public StoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
