package dev.muro.types;

/** What happens to the checks of deferrable constraints. */
public enum ConstraintMode {
  /** The pending checks run now, and later ones at the end of their statement. */
  IMMEDIATE,
  DEFERRED,
  /** The pending checks run now, and then those that they defer. */
  COMMIT
}
