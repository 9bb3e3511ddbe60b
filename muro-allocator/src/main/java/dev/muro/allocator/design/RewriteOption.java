package dev.muro.allocator.design;

import dev.muro.catalog.LayoutChange;

/**
 * A change of one table's storage.
 *
 * @param gain the predicted fall of the score per second
 * @param price the score of the rewrite's resources; 0 for a change that skips the payback test
 */
record RewriteOption(LayoutChange change, double gain, double price, String reason) {}
