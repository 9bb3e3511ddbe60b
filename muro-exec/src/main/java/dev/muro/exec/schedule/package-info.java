/**
 * Owns the decisions on where the work of a distributed query runs: its stages, the chunks of a
 * scan, their first assignment to copies, and their reassignment while it runs. It sends nothing.
 */
@NullMarked
package dev.muro.exec.schedule;

import org.jspecify.annotations.NullMarked;
