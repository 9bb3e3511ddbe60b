package dev.muro.raft.host;

import dev.muro.raft.LocalWitness;
import java.util.HashSet;
import java.util.Set;

/** The {@link LocalWitness} of one boot of one host. */
final class MemoryWitness implements LocalWitness {
  private final Set<Long> registrationIds = new HashSet<>();

  @Override
  public boolean tryRegister(long registrationId) {
    return registrationIds.add(registrationId);
  }

  @Override
  public boolean tryRevoke(long registrationId) {
    return registrationIds.remove(registrationId);
  }

  @Override
  public boolean isRegistered(long registrationId) {
    return registrationIds.contains(registrationId);
  }
}
