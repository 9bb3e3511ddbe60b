package dev.muro.raft.host;

import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.raft.core.Message;
import dev.muro.raft.log.Fork;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The wire format: the messages of any number of groups, from one node to another. */
record MessageBatch(List<GroupMessage> messages) {

  static final Codec<MessageBatch> CODEC = Codec.of(MessageBatch.class);

  /** A message and the group that it belongs to, with the sender's latest fork of that group. */
  record GroupMessage(GroupId groupId, Message message, @Nullable Fork fork) {}
}
