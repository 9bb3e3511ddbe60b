/**
 * Logical replication to consumers: slots, exported snapshots, and the collection of the published
 * tables' changes from the replicas of all groups.
 */
@NullMarked
package dev.muro.engine.feed;

import org.jspecify.annotations.NullMarked;
