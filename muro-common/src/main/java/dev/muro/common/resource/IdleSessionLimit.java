package dev.muro.common.resource;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Bounds the memory of the sessions that wait for their clients, by ending some. Thread-safe. */
final class IdleSessionLimit {
  private record Holder(MemoryOwner owner, MemoryOwner.Client client, long idleBytes) {}

  private final long limitBytes;
  private final long minIdleNanos;
  private final Map<MemoryOwner, MemoryOwner.Client> clients = new ConcurrentHashMap<>();

  /**
   * Creates a limit of {@code limitBytes} per use, for sessions that have waited for {@code
   * minIdleNanos}.
   */
  IdleSessionLimit(long limitBytes, long minIdleNanos) {
    this.limitBytes = limitBytes;
    this.minIdleNanos = minIdleNanos;
  }

  void addOwner(MemoryOwner owner, MemoryOwner.Client client) {
    clients.put(owner, client);
  }

  void removeOwner(MemoryOwner owner) {
    clients.remove(owner);
  }

  /**
   * Ends the largest holders of {@code use} until the others are within the limit. Returns whether
   * it ended any.
   */
  boolean terminateExcess(MemoryUse use) {
    List<Holder> holders = new ArrayList<>();
    clients.forEach(
        (owner, client) -> {
          long idleNanos = client.idleNanos().getAsLong();
          long idleBytes = idleNanos == 0 ? 0 : owner.getIdleBytes(use, idleNanos >= minIdleNanos);
          if (idleBytes > 0) {
            holders.add(new Holder(owner, client, idleBytes));
          }
        });
    holders.sort(Comparator.comparingLong(Holder::idleBytes));
    long totalBytes = holders.stream().mapToLong(Holder::idleBytes).sum();
    boolean hasTerminated = false;
    while (totalBytes > limitBytes) {
      Holder largest = holders.removeLast();
      if (clients.remove(largest.owner()) != null) {
        largest.client().terminator().accept(createError(use, largest.idleBytes(), totalBytes));
        hasTerminated = true;
      }
      totalBytes -= largest.idleBytes();
    }
    return hasTerminated;
  }

  private MuroException createError(MemoryUse use, long ownBytes, long totalBytes) {
    return new MuroException(
        SqlState.OUT_OF_MEMORY,
        ("terminating connection because other statements wait for the memory of %s: this idle"
                + " session holds %d bytes, and all idle sessions %d, above their limit of %d")
            .formatted(use.name().toLowerCase(Locale.ROOT), ownBytes, totalBytes, limitBytes));
  }
}
