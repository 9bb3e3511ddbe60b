package dev.muro.net.operator;

import java.io.IOException;

/** A node has answered an operator's request with an error. */
public final class OperationRefusedException extends IOException {
  private static final long serialVersionUID = 1L;

  public OperationRefusedException(String reason) {
    super(reason);
  }
}
