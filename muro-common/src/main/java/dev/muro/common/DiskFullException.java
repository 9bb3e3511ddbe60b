package dev.muro.common;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A write failed because the file system or the quota has no space left. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1L;

  public DiskFullException(String message) {
    super(message);
  }

  public DiskFullException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** Returns whether {@code failure} or a cause reports ENOSPC or EDQUOT, which have no type. */
  public static boolean isCauseOf(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof DiskFullException
          || (cause instanceof IOException
              && (Errno.ENOSPC.isReportedBy(cause) || Errno.EDQUOT.isReportedBy(cause)))) {
        return true;
      }
    }
    return false;
  }
}
