package dev.muro.allocator.search;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A stored key that stands for the {@code sizeBytes} around it. */
public record SizeSample(Bytes key, long sizeBytes) {
  static Map<Bytes, Double> sumBySuffix(List<SizeSample> samples) {
    Map<Bytes, Double> bytesBySuffix = new LinkedHashMap<>();
    samples.forEach(
        sample ->
            bytesBySuffix.merge(
                StorageKeys.getSuffix(sample.key()), (double) sample.sizeBytes(), Double::sum));
    return bytesBySuffix;
  }
}
