package dev.muro.server.status;

import java.util.List;
import java.util.function.Function;

/** A result that lacks the parts of {@code missingNodeNames}, since those nodes did not answer. */
public record Gathered<T>(T value, List<String> missingNodeNames) {
  public <U> Gathered<U> mapValue(Function<T, U> mapper) {
    return new Gathered<>(mapper.apply(value), missingNodeNames);
  }
}
