package dev.muro.common;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write failed because the file system or the quota has no space left. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1L;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  /** The JDK reports an error number only as its text, in the language of the process's locale. */
  private static final List<String> ERROR_TEXTS =
      List.of(describeError(ENOSPC), describeError(EDQUOT));

  public DiskFullException(String message) {
    super(message);
  }

  public DiskFullException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** Returns whether {@code failure} or a cause reports ENOSPC or EDQUOT, which have no type. */
  public static boolean isCauseOf(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      String message = String.valueOf(cause.getMessage());
      if (cause instanceof DiskFullException
          || (cause instanceof IOException && ERROR_TEXTS.stream().anyMatch(message::contains))) {
        return true;
      }
    }
    return false;
  }

  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  private static String describeError(int errorNumber) {
    return MemorySegment.ofAddress(CLibrary.callFunction("strerror", errorNumber))
        .reinterpret(Long.MAX_VALUE)
        .getString(0, Charset.forName(System.getProperty("native.encoding")));
  }
}
