/**
 * Owns the write pipeline of INSERT, UPDATE, DELETE, MERGE, ON CONFLICT and COPY.
 *
 * <ol>
 *   <li>Source: a plan's operator, or the parsed lines of COPY.
 *   <li>Defaults and assignments: the source of an insertion supplies complete rows. {@code
 *       RowModifier} evaluates SET, {@code ConflictResolver} ON CONFLICT and {@code MergeResolver}
 *       WHEN.
 *   <li>Collection: {@code RowChanges} holds each row until the statement's last read, and
 *       evaluates RETURNING. COPY reads no table, and skips this.
 *   <li>Constraints and write: the {@code TableWriter} that {@code WritePipeline} opens.
 *   <li>End of the statement: {@code EventRunner} runs the queued AFTER triggers, referential
 *       actions and foreign key checks.
 * </ol>
 *
 * <p>An update whose {@code WriteStrategy} sends it to the row's leader skips all stages.
 */
@NullMarked
package dev.muro.exec.modify;

import org.jspecify.annotations.NullMarked;
