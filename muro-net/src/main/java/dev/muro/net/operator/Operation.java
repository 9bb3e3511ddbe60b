package dev.muro.net.operator;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;

/** One kind of request on the operator channel. {@code name} identifies it on the wire. */
public record Operation<Q, R>(String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
  record Call(String operationName, Bytes request) {}

  sealed interface Outcome {}

  record Answer(Bytes response) implements Outcome {}

  record Refusal(String reason) implements Outcome {}
}
