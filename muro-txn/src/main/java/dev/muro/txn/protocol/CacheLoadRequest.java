package dev.muro.txn.protocol;

import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.txn.api.ReadRequest;

/**
 * Asks for the results of all reads in {@code span} that have the form of {@code example}, unless
 * the span holds more than {@code maxBytes}.
 */
public record CacheLoadRequest(GroupId group, Span span, ReadRequest example, long maxBytes) {}
