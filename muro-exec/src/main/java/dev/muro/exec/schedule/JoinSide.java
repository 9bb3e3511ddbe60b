package dev.muro.exec.schedule;

/** One input of a hash join. */
public enum JoinSide {
  PROBE,
  BUILD
}
