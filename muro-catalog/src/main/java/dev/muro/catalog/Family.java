package dev.muro.catalog;

import java.util.List;

/**
 * Key spaces whose equal suffix ranges belong together: a root table with its descendants, their
 * column groups, slices and local indexes, one global index, or one sequence.
 *
 * @param name the name of the root table, the index or the sequence
 * @param keySpaceIds the root's key space first
 */
public record Family(String name, List<Integer> keySpaceIds) {}
