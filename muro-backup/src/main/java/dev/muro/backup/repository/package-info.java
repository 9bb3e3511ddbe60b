/** Owns the stored form of backups, in a directory or in S3. It needs no cluster. */
@NullMarked
package dev.muro.backup.repository;

import org.jspecify.annotations.NullMarked;
