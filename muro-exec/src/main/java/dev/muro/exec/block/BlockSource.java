package dev.muro.exec.block;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.LocalView;
import java.util.function.BiFunction;

/**
 * A task's access to its node's column blocks.
 *
 * @param timestamp the timestamp of the task's snapshot
 * @param views blocks for {@link KvSnapshot#openLocalView} of a key space and a key in it
 */
public record BlockSource(
    ColumnStore store, long timestamp, BiFunction<Span, Bytes, LocalView> views) {}
