package dev.muro.raft.core;

import dev.muro.common.GroupId;

/** The entry of another group's log that created a group. */
public record SplitOrigin(GroupId parentId, long splitIndex) {}
