package dev.muro.pgwire.protocol;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** The format codes of a Bind message: none (all text), one for all values, or one per value. */
public final class FormatCodes {
  public static final FormatCodes ALL_TEXT = new FormatCodes(new boolean[0]);
  public static final FormatCodes ALL_BINARY = new FormatCodes(new boolean[] {true});

  private final boolean[] isBinary;

  FormatCodes(boolean[] isBinary) {
    this.isBinary = isBinary;
  }

  /** Returns whether the value at {@code index} is in the binary format. */
  public boolean isBinary(int index) {
    return isBinary.length > 0 && isBinary[isBinary.length == 1 ? 0 : index];
  }

  public boolean appliesTo(int valueCount) {
    return isBinary.length <= 1 || isBinary.length == valueCount;
  }

  /** Fails with 08P01 unless the codes describe {@code valueCount} values of {@code valueName}. */
  public void checkCount(int valueCount, String valueName) {
    if (!appliesTo(valueCount)) {
      throw new MuroException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d format codes but %d %s"
              .formatted(isBinary.length, valueCount, valueName));
    }
  }
}
