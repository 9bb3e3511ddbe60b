package dev.muro.raft.host;

import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.raft.core.Message;
import java.util.List;

/** The wire format: the messages of any number of groups, from one node to another. */
record MessageBatch(List<GroupMessage> messages) {

  static final Codec<MessageBatch> CODEC = Codec.of(MessageBatch.class);

  /** A message and the group that it belongs to. */
  record GroupMessage(GroupId groupId, Message message) {}
}
