package dev.muro.exec.plan;

/** How a semijoin reduction represents its set of keys. */
public enum KeyFilterKind {
  EXACT,
  /** A Bloom filter of 10 bits per expected key, which passes about 1% of the other keys. */
  BLOOM
}
