package dev.muro.catalog;

import java.util.List;

/**
 * Key spaces whose equal suffix ranges belong together: a root table with its descendants, their
 * column groups, slices and local indexes, or one global index.
 *
 * @param name the name of the root table or of the index
 * @param keySpaceIds the root's key space first
 */
public record Family(String name, List<Integer> keySpaceIds) {}
