package dev.muro.types;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * A value of inet or cidr.
 *
 * @param bits the address as an unsigned number
 * @param bitCount 32 for IPv4, 128 for IPv6
 * @param isCidr selects the output format, and does not affect comparisons
 */
public record NetworkAddress(BigInteger bits, int bitCount, int prefixLength, boolean isCidr) {
  public static final int IPV4_BIT_COUNT = 32;
  public static final int IPV6_BIT_COUNT = 128;

  private static final int IPV4_FAMILY = 2;
  private static final int IPV6_FAMILY = 3;
  private static final int HEADER_BYTES = 4;

  /** Decodes PostgreSQL's binary format, or fails with 22P03. */
  public static NetworkAddress decodeBinary(byte[] bytes) {
    int bitCount = (bytes.length - HEADER_BYTES) * Byte.SIZE;
    if ((bitCount != IPV4_BIT_COUNT && bitCount != IPV6_BIT_COUNT)
        || bytes[0] != (bitCount == IPV4_BIT_COUNT ? IPV4_FAMILY : IPV6_FAMILY)
        || Byte.toUnsignedInt(bytes[1]) > bitCount
        || bytes[3] * Byte.SIZE != bitCount) {
      throw new MuroException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "incorrect binary data format for a network address");
    }
    return new NetworkAddress(
        new BigInteger(1, bytes, HEADER_BYTES, bytes[3]),
        bitCount,
        Byte.toUnsignedInt(bytes[1]),
        bytes[2] != 0);
  }

  public byte[] encodeBinary() {
    int byteCount = bitCount / Byte.SIZE;
    return ByteBuffer.allocate(HEADER_BYTES + byteCount)
        .put((byte) (bitCount == IPV4_BIT_COUNT ? IPV4_FAMILY : IPV6_FAMILY))
        .put((byte) prefixLength)
        .put((byte) (isCidr ? 1 : 0))
        .put((byte) byteCount)
        .put(bits.setBit(bitCount).toByteArray(), 1, byteCount)
        .array();
  }

  /** Decodes the result of {@link #toSortKey} as an inet. */
  public static NetworkAddress fromSortKey(String key) {
    return new NetworkAddress(
        new BigInteger(key.substring(1).replace("/", ""), 2),
        key.length() - 2,
        key.indexOf('/') - 1,
        false);
  }

  /**
   * Returns the IP version and the binary digits. The slash after the prefix sorts a network before
   * its subnets.
   */
  public String toSortKey() {
    return new StringBuilder(bits.setBit(bitCount).toString(2))
        .replace(0, 1, Integer.toString(getVersion()))
        .insert(1 + prefixLength, '/')
        .toString();
  }

  public int getVersion() {
    return bitCount == IPV4_BIT_COUNT ? 4 : 6;
  }

  public BigInteger getHostMask() {
    return BigInteger.ONE.shiftLeft(bitCount - prefixLength).subtract(BigInteger.ONE);
  }

  public boolean hasHostBits() {
    return bits.and(getHostMask()).signum() != 0;
  }

  /** Returns the network of this address. */
  public NetworkAddress toCidr() {
    return new NetworkAddress(bits.andNot(getHostMask()), bitCount, prefixLength, true);
  }

  public NetworkAddress toInet() {
    return createInet(bits, prefixLength);
  }

  /** Returns an inet of this IP version with the low bits of {@code newBits}. */
  public NetworkAddress createInet(BigInteger newBits, int newPrefixLength) {
    return new NetworkAddress(
        newBits.mod(BigInteger.ONE.shiftLeft(bitCount)), bitCount, newPrefixLength, false);
  }

  /** Returns whether the network of {@code other} is this one or a part of it. */
  public boolean containsNetwork(NetworkAddress other) {
    return bitCount == other.bitCount
        && prefixLength <= other.prefixLength
        && bits.xor(other.bits).bitLength() <= bitCount - prefixLength;
  }
}
