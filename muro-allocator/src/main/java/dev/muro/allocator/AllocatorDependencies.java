package dev.muro.allocator;

import dev.muro.allocator.moves.AllocatorStore;
import dev.muro.allocator.search.NodeResources;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutRewriter;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDirectory;
import dev.muro.txn.api.KvClient;
import java.util.function.Supplier;

/**
 * The parts of a node that the allocator acts through.
 *
 * @param catalog the cached catalog; called on the node loop, so it must not block
 * @param resources this node's cores and free disk space; likewise
 */
public record AllocatorDependencies(
    GroupDirectory directory,
    GroupAdmin admin,
    AllocatorStore store,
    Supplier<Catalog> catalog,
    Supplier<NodeResources> resources,
    LayoutRewriter rewriter,
    KvClient client) {}
