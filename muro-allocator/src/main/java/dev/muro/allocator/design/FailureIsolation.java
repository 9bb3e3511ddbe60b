package dev.muro.allocator.design;

import dev.muro.common.MuroException;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a failure on one of the clients' statements or tables from ending the whole search. */
final class FailureIsolation {
  private static final Logger LOG = LoggerFactory.getLogger(FailureIsolation.class);

  private FailureIsolation() {}

  /** Returns the result of {@code step}, or empty if that fails. */
  static <T> Optional<T> tryCompute(String subject, Supplier<Optional<T>> step) {
    try {
      return step.get();
    } catch (MuroException e) {
      // The recorded parameters can make a constant expression fail. Its message may show them.
      LOG.debug("the design search skips {} after SQLSTATE {}", subject, e.getSqlState());
    } catch (RuntimeException | StackOverflowError e) {
      LOG.warn("the design search skips {} after an internal error", subject, e);
    }
    return Optional.empty();
  }
}
