package dev.muro.bench.driver;

import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;

/** How an application sends a read. */
public enum ReadForm {
  /** One prepared statement, with autocommit. */
  PREPARED,
  /** The same between BEGIN and COMMIT, as JDBC without autocommit sends it. */
  BLOCK,
  /** With the values in the text, by the simple protocol. Transfers are then sent so too. */
  LITERAL,
  /** Draws evenly from the forms above. */
  MIXED;

  /** Returns the form of one operation. */
  ReadForm drawForm() {
    return this == MIXED ? values()[ThreadLocalRandom.current().nextInt(MIXED.ordinal())] : this;
  }

  /** Returns the spelling on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
