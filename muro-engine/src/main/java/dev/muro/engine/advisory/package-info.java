/** Advisory locks: their queues in the system group, and the leases of the nodes that hold them. */
package dev.muro.engine.advisory;
