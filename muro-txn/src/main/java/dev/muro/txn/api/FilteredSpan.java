package dev.muro.txn.api;

import dev.muro.common.Bytes;
import dev.muro.common.Span;

/** The values of {@code span} that pass {@code filter}, which is as in {@link ReadRequest.Scan}. */
public record FilteredSpan(Span span, Bytes filter) {}
