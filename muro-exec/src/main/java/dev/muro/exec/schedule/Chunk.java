package dev.muro.exec.schedule;

import dev.muro.common.Span;

/**
 * A part of a stage's scans that one node reads as a whole.
 *
 * @param id the position among the stage's chunks, which ascend and cover all suffixes
 */
public record Chunk(int id, Span suffixes) {}
