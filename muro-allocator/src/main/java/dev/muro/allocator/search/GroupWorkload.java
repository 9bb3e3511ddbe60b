package dev.muro.allocator.search;

import java.util.List;

/** A group with the sampled accesses to its spans. */
record GroupWorkload(GroupState state, List<Observation> observations, Traffic traffic) {
  static GroupWorkload of(GroupState state, List<Observation> observations) {
    return new GroupWorkload(state, observations, Traffic.of(observations));
  }
}
