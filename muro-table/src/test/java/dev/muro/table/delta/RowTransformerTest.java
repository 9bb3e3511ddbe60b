package dev.muro.table.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.types.KeyCodec;
import org.junit.jupiter.api.Test;

class RowTransformerTest {

  @Test
  void prefixHasAsManyValuesAsTheExample() {
    RowTransformer transformer = new RowTransformer();
    Bytes example = createKey(1L, "a");

    assertThat(transformer.findPrefixLength(createKey(70_000L, "abc", 5L), example))
        .isEqualTo(createKey(70_000L, "abc").length());
    assertThat(transformer.findPrefixLength(createKey(2L), example))
        .isEqualTo(createKey(2L).length());
    assertThat(transformer.findPrefixLength(example, example.slice(0, example.length() - 1)))
        .isEqualTo(createKey(1L).length());
  }

  private static Bytes createKey(Object... values) {
    return StorageKeys.createKey(300, KeyCodec.encode(values));
  }
}
