package dev.muro.exec.schedule;

import dev.muro.common.Bytes;

/**
 * A chunk as the gateway knows it.
 *
 * @param locator a storage key whose group holds most of the chunk
 * @param sizeBytes the estimated stored bytes in the stage's largest table; positive
 */
public record SizedChunk(Chunk chunk, Bytes locator, long sizeBytes) {}
