package dev.muro.engine.feed;

/** The timestamps above {@code after}, up to and including {@code last}. */
record TimestampRange(long after, long last) {}
