package dev.muro.bench.report;

import org.jspecify.annotations.Nullable;

/** Reads the link emulator's own cost and error, which are part of what a run measures. */
@FunctionalInterface
public interface EmulatorProbe {
  /** The probe of a cluster whose links are not emulated here. */
  EmulatorProbe NONE = () -> null;

  /** The errors are the deliveries' distances from their schedule. */
  record Usage(
      double cores,
      double deliveriesPerSecond,
      double errorP50Ms,
      double errorP99Ms,
      double errorP999Ms) {}

  /** Returns the usage since the previous call, or null if it is unknown. */
  @Nullable Usage takeUsage();
}
