package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.zip.CRC32C;

/**
 * A segment's Bloom filter, which stays in the file. All bits of a key lie in one small page. About
 * 1% of the absent keys pass.
 *
 * @param offset that of the first page
 */
record FilterPages(int offset, int pageCount) {
  static final int CONTENT_BYTES = 256;

  private static final int BITS_PER_KEY = 10;
  private static final int BIT_INDEX_WIDTH = 11;
  private static final int PROBE_COUNT = 5;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A stored format, unlike the hashes of tables in memory. */
  static int computeHash(Bytes key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.unwrap());
    return (int) checksum.getValue();
  }

  static FilterPages writePages(PageWriter pages, IntList keyHashes) throws IOException {
    FilterPages filter =
        new FilterPages(
            pages.getSizeBytes(),
            1 + keyHashes.size() * BITS_PER_KEY / (CONTENT_BYTES * Byte.SIZE));
    byte[] bits = new byte[filter.pageCount * CONTENT_BYTES];
    for (int index = 0; index < keyHashes.size(); index++) {
      long hash = mixBits(keyHashes.getInt(index));
      int pageStart = filter.selectPage(hash) * CONTENT_BYTES;
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int bitIndex = selectBit(hash, probe);
        bits[pageStart + (bitIndex >>> 3)] |= (byte) (1 << (bitIndex & 7));
      }
    }
    BytesWriter page = new BytesWriter();
    for (int start = 0; start < bits.length; start += CONTENT_BYTES) {
      page.clear();
      pages.writePage(page.writeRaw(bits, start, CONTENT_BYTES));
    }
    return filter;
  }

  long getPageAddress(int pageIndex) {
    return PageWriter.createAddress(
        offset + pageIndex * (CONTENT_BYTES + PageWriter.CHECKSUM_BYTES), CONTENT_BYTES);
  }

  long findPageAddress(int keyHash) {
    return getPageAddress(selectPage(mixBits(keyHash)));
  }

  static boolean mayContain(byte[] page, int keyHash) {
    long hash = mixBits(keyHash);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int bitIndex = selectBit(hash, probe);
      if ((page[bitIndex >>> 3] & 1 << (bitIndex & 7)) == 0) {
        return false;
      }
    }
    return true;
  }

  private int selectPage(long hash) {
    return (int) Math.unsignedMultiplyHigh(mixBits(hash), pageCount);
  }

  private static int selectBit(long hash, int probe) {
    return (int) (hash >>> (probe * BIT_INDEX_WIDTH)) & ((1 << BIT_INDEX_WIDTH) - 1);
  }

  private static long mixBits(long value) {
    long product = value * MULTIPLIER;
    product = (product ^ product >>> Integer.SIZE) * MULTIPLIER;
    return product ^ product >>> Integer.SIZE;
  }
}
