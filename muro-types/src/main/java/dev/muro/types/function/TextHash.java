package dev.muro.types.function;

import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.TEXT;

import dev.muro.types.TypeKind;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * {@code hashtext} and {@code hashtextextended}, from which applications derive advisory locks and
 * stored keys. They have the values of a little-endian PostgreSQL, whose variant of Bob Jenkins's
 * lookup3 differs from that of any library in its initial state and its last block.
 */
final class TextHash {
  private static final int INITIAL_VALUE = 0x9e3779b9 + 3_923_095;
  private static final int WORD_COUNT = 3;
  private static final int BLOCK_BYTES = WORD_COUNT * Integer.BYTES;
  private static final List<Integer> MIXING_ROTATIONS = List.of(4, 6, 8, 16, 19, 4);
  private static final List<Integer> FINAL_ROTATIONS = List.of(14, 11, 25, 16, 4, 14, 24);

  private TextHash() {}

  static void register(FunctionList functions) {
    functions.addUnary(
        "hashtext", TEXT, TypeKind.INT4, text -> (long) (int) computeHash((String) text, 0));
    functions.addBinary(
        "hashtextextended",
        TEXT,
        INT8,
        INT8,
        (text, seed) -> computeHash((String) text, (Long) seed));
  }

  private static long computeHash(String text, long seed) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    int[] words = new int[WORD_COUNT];
    Arrays.fill(words, INITIAL_VALUE + bytes.length);
    if (seed != 0) {
      words[0] += (int) (seed >>> Integer.SIZE);
      words[1] += (int) seed;
      mixWords(words);
    }
    int lastBlockOffset = bytes.length - bytes.length % BLOCK_BYTES;
    for (int offset = 0; offset < bytes.length; offset++) {
      int position = offset % BLOCK_BYTES;
      // The last block skips the lowest byte of the third word.
      if (offset >= lastBlockOffset && position >= 2 * Integer.BYTES) {
        position++;
      }
      words[position / Integer.BYTES] +=
          Byte.toUnsignedInt(bytes[offset]) << (position % Integer.BYTES * Byte.SIZE);
      if ((offset + 1) % BLOCK_BYTES == 0) {
        mixWords(words);
      }
    }
    for (int step = 0; step < FINAL_ROTATIONS.size(); step++) {
      int source = words[(step + 1) % WORD_COUNT];
      int target = (step + 2) % WORD_COUNT;
      words[target] =
          (words[target] ^ source) - Integer.rotateLeft(source, FINAL_ROTATIONS.get(step));
    }
    return (long) words[1] << Integer.SIZE | Integer.toUnsignedLong(words[2]);
  }

  private static void mixWords(int[] words) {
    for (int step = 0; step < MIXING_ROTATIONS.size(); step++) {
      int target = step % WORD_COUNT;
      int source = (step + 2) % WORD_COUNT;
      words[target] =
          (words[target] - words[source])
              ^ Integer.rotateLeft(words[source], MIXING_ROTATIONS.get(step));
      words[source] += words[(step + 1) % WORD_COUNT];
    }
  }
}
