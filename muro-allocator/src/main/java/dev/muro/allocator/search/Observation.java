package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;

/** One access of the sample with the window-wide number {@code sampleIndex}. */
record Observation(
    int sampleIndex,
    SiteId origin,
    double receivedAtSeconds,
    double ratePerSecond,
    KeyAccess access) {
  /** The accesses that travel to one group together. */
  record Request(int sampleIndex, int round) {}

  Request getRequest() {
    return new Request(sampleIndex, access.round());
  }

  int getKeySpaceId() {
    return StorageKeys.getKeySpaceId(access.key());
  }

  Observation multiplyRate(double factor) {
    return new Observation(sampleIndex, origin, receivedAtSeconds, ratePerSecond * factor, access);
  }

  Bytes getSuffix() {
    return StorageKeys.getSuffix(access.key());
  }
}
