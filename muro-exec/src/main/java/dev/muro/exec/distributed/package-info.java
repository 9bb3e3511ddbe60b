/**
 * Owns the execution of a plan on several nodes: the gateway's coordination, the nodes' tasks, the
 * protocol between them, flow control, skew splitting, CPU scheduling and recovery from a lost
 * node.
 *
 * <p>Each node handles all requests on one control thread. Operators run on task threads.
 */
@NullMarked
package dev.muro.exec.distributed;

import org.jspecify.annotations.NullMarked;
