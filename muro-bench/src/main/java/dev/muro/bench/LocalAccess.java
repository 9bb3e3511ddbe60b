package dev.muro.bench;

import dev.muro.bench.outage.FaultInjector;
import dev.muro.bench.report.EmulatorProbe;
import org.jspecify.annotations.Nullable;

/** What the benchmark can do beyond SQL when the cluster runs on this machine. */
public record LocalAccess(@Nullable FaultInjector faultInjector, EmulatorProbe emulator) {
  public static final LocalAccess NONE = new LocalAccess(null, EmulatorProbe.NONE);
}
