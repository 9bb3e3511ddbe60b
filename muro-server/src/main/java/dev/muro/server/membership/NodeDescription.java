package dev.muro.server.membership;

import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.common.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports about itself on the operator channel.
 *
 * @param membership null if the directory is empty or unstamped
 * @param running whether the node runs Raft
 * @param reachesMajority see {@link RunningNode#reachesMajority}
 */
public record NodeDescription(
    String name,
    NodeAddress address,
    VersionRange versions,
    DirectoryState state,
    boolean frozen,
    @Nullable Membership membership,
    boolean running,
    boolean reachesMajority) {}
