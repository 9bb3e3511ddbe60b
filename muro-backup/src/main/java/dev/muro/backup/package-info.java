/**
 * Owns the jobs that take snapshots, archive changes and restore them; see docs/guide/backup.md.
 */
@NullMarked
package dev.muro.backup;

import org.jspecify.annotations.NullMarked;
