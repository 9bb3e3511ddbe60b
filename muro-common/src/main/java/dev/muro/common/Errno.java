package dev.muro.common;

import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;

/**
 * Linux error numbers. The JDK and RocksDB report one only as its text, in the language of the
 * process's locale.
 */
public enum Errno {
  ENOENT(2),
  EIO(5),
  ENOSPC(28),
  /** A failed checksum of file system metadata, on ext4 and XFS. */
  EBADMSG(74),
  /** Inconsistent file system metadata, on ext4 and XFS. */
  EUCLEAN(117),
  EDQUOT(122);

  private final String text;

  Errno(int errorNumber) {
    text = describeError(errorNumber);
  }

  /** Returns the text of any {@code errorNumber}. */
  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  public static String describeError(int errorNumber) {
    return MemorySegment.ofAddress(CLibrary.callFunction("strerror", errorNumber))
        .reinterpret(Long.MAX_VALUE)
        .getString(0, Charset.forName(System.getProperty("native.encoding")));
  }

  /** Returns whether the message of {@code failure} names this error. */
  public boolean isReportedBy(Throwable failure) {
    return String.valueOf(failure.getMessage()).contains(text);
  }

  /** Returns whether {@code failure} names damage to the device or its file system. */
  public static boolean isDiskDamage(Throwable failure) {
    return EIO.isReportedBy(failure)
        || EBADMSG.isReportedBy(failure)
        || EUCLEAN.isReportedBy(failure);
  }
}
