package dev.muro.txn.protocol;

import dev.muro.common.GroupId;
import dev.muro.common.PrefixHashes;
import dev.muro.replica.GroupDescriptor;
import java.nio.ByteBuffer;
import java.util.Collection;

/** Names the keys that {@code group} owns in the descriptor with {@code generation}. */
public record GroupGeneration(GroupId group, long generation) {
  public static GroupGeneration of(GroupDescriptor descriptor) {
    return new GroupGeneration(descriptor.groupId(), descriptor.generation());
  }

  /** Returns a hash that does not depend on the order of {@code groups}. */
  public static long computeDigest(Collection<GroupGeneration> groups) {
    ByteBuffer buffer = ByteBuffer.allocate(2 * Long.BYTES);
    long digest = 0;
    for (GroupGeneration each : groups) {
      buffer.putLong(0, each.group().value()).putLong(Long.BYTES, each.generation());
      digest += PrefixHashes.computeHash((byte) 0, buffer.array(), buffer.capacity());
    }
    return digest;
  }
}
