package dev.muro.common;

/** The peer protocol versions that a release speaks. Both bounds are inclusive. */
public record VersionRange(int min, int max) {
  /** Of a member that has not reported its release. It contains no version. */
  public static final VersionRange UNKNOWN = new VersionRange(0, -1);

  public boolean contains(int version) {
    return min <= version && version <= max;
  }

  @Override
  public String toString() {
    return min + " to " + max;
  }
}
