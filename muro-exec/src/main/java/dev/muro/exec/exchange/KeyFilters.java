package dev.muro.exec.exchange;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.exec.plan.KeyFilterKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * The pages of a semijoin reduction: sorted key hashes, the words of a Bloom filter, or a marker
 * that every key passes. A Bloom filter uses only the upper half of a hash, so the other half is
 * not sent.
 */
public final class KeyFilters {
  private static final int PASS_ALL = 0;
  private static final int SORTED_HASHES = 1;
  private static final int BLOOM_WORDS = 2;

  /** A page that makes the filter that contains it pass all rows. */
  public static final Page PASS_ALL_PAGE = new Page(0, Bytes.of(PASS_ALL));

  /** With all bits of a key in one word, this passes about 1% of the other keys. */
  private static final int BLOOM_BITS_PER_KEY = 12;

  private static final int BLOOM_HASH_COUNT = 5;
  private static final int VALUES_PER_PAGE = Page.TARGET_BYTES / Long.BYTES;

  private KeyFilters() {}

  /** Returns the part of {@code hash} that a filter of {@code kind} uses. */
  public static long toFingerprint(KeyFilterKind kind, long hash) {
    return kind == KeyFilterKind.BLOOM ? hash >>> Integer.SIZE : hash;
  }

  /** Encodes {@code fingerprints} as sorted differences. */
  public static List<Page> encodeFingerprints(LongSet fingerprints) {
    long[] values = fingerprints.toLongArray();
    Arrays.sort(values);
    return encodeValues(SORTED_HASHES, values);
  }

  /**
   * Merges the {@link #encodeFingerprints} of all tasks into the pages of one filter, which passes
   * all rows beyond {@code maxKeyCount} keys.
   */
  public static List<Page> mergeFingerprints(
      KeyFilterKind kind, PageSource pages, long maxKeyCount) {
    LongSet fingerprints = new LongOpenHashSet();
    for (Page page = pages.readPage(); page != null; page = pages.readPage()) {
      if (!decodeValues(page, fingerprints::add) || fingerprints.size() > maxKeyCount) {
        return List.of(PASS_ALL_PAGE);
      }
    }
    if (kind == KeyFilterKind.EXACT) {
      return encodeFingerprints(fingerprints);
    }
    long[] words = new long[1 + fingerprints.size() * BLOOM_BITS_PER_KEY / Long.SIZE];
    fingerprints.forEach(value -> words[getWordIndex(value, words)] |= computeMask(value));
    return encodeValues(BLOOM_WORDS, words);
  }

  /** Returns the test of a key hash that the {@link #mergeFingerprints} in {@code pages} hold. */
  public static LongPredicate decodeFilter(KeyFilterKind kind, PageSource pages) {
    // Pages arrive in any order, and each names its position.
    Map<Integer, LongArrayList> valuesByOffset = new TreeMap<>();
    for (Page page = pages.readPage(); page != null; page = pages.readPage()) {
      LongArrayList values = new LongArrayList();
      if (!decodeValues(page, values::add)) {
        return _ -> true;
      }
      BytesReader header = new BytesReader(page.data());
      header.skip(1);
      valuesByOffset.put(header.readVarInt(), values);
    }
    long[] values = valuesByOffset.values().stream().flatMapToLong(LongList::longStream).toArray();
    if (kind == KeyFilterKind.EXACT) {
      LongSet hashes = new LongOpenHashSet(values);
      return hashes::contains;
    }
    return hash -> {
      long fingerprint = toFingerprint(kind, hash);
      long mask = computeMask(fingerprint);
      return (values[getWordIndex(fingerprint, values)] & mask) == mask;
    };
  }

  private static int getWordIndex(long fingerprint, long[] words) {
    return (int) ((fingerprint * words.length) >>> Integer.SIZE);
  }

  private static long computeMask(long fingerprint) {
    long bits = fingerprint * 0x9e3779b97f4a7c15L;
    long mask = 0;
    for (int index = 1; index <= BLOOM_HASH_COUNT; index++) {
      mask |= 1L << (bits >>> (Long.SIZE - 6 * index));
    }
    return mask;
  }

  private static List<Page> encodeValues(int tag, long[] values) {
    List<Page> pages = new ArrayList<>();
    for (int offset = 0; offset < values.length; offset += VALUES_PER_PAGE) {
      int end = Math.min(values.length, offset + VALUES_PER_PAGE);
      BytesWriter writer = new BytesWriter().writeByte(tag).writeVarInt(offset);
      for (int index = offset; index < end; index++) {
        if (tag == BLOOM_WORDS) {
          writer.writeLong(values[index]);
        } else {
          writer.writeVarLong(values[index] - (index == offset ? 0 : values[index - 1]));
        }
      }
      pages.add(new Page(end - offset, writer.toBytes()));
    }
    return pages;
  }

  /** Passes the values of {@code page} to {@code sink}. Returns false for the marker. */
  private static boolean decodeValues(Page page, LongConsumer sink) {
    BytesReader reader = new BytesReader(page.data());
    int tag = reader.readByte();
    if (tag == PASS_ALL) {
      return false;
    }
    reader.readVarInt();
    long value = 0;
    for (int index = 0; index < page.rowCount(); index++) {
      value = tag == BLOOM_WORDS ? reader.readLong() : value + reader.readVarLong();
      sink.accept(value);
    }
    return true;
  }
}
