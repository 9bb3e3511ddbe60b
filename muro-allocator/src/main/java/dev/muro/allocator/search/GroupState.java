package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.Span;
import java.util.List;
import java.util.Map;

/**
 * A replica group as its leader last reported it.
 *
 * @param bytesByKeySpace the stored bytes of each table part and index; empty until estimated
 */
public record GroupState(
    GroupId id,
    List<Span> spans,
    Assignment assignment,
    long sizeBytes,
    Map<Integer, Long> bytesByKeySpace) {}
