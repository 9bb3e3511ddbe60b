package dev.muro.allocator.search;

/** The measured mean duration of the operations that used a group, before and after its move. */
public record MoveLatency(double beforeMillis, double afterMillis) {}
