package dev.muro.engine.slice;

/**
 * What the operator lets the engine do to table layouts by itself.
 *
 * @param slicesHistories whether it gives histories monthly slices; it implies {@code
 *     allowsChanges}
 */
public record LayoutPolicy(boolean allowsChanges, boolean slicesHistories) {}
