package dev.muro.allocator.search;

import dev.muro.common.Bytes;

/** A stored key that stands for the {@code sizeBytes} around it. */
public record SizeSample(Bytes key, long sizeBytes) {}
