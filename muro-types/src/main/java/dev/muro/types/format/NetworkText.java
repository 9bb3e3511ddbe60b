package dev.muro.types.format;

import static dev.muro.types.NetworkAddress.IPV4_BIT_COUNT;
import static dev.muro.types.NetworkAddress.IPV6_BIT_COUNT;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.NetworkAddress;
import dev.muro.types.TypeKind;
import java.math.BigInteger;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The text format of inet and cidr. */
public final class NetworkText {
  private static final Pattern IPV4 =
      Pattern.compile("((?:0*\\d{1,3}\\.){0,3}0*\\d{1,3})(?:/0*(\\d{1,2}))?");
  private static final Pattern IPV6 =
      Pattern.compile("([\\p{XDigit}:.]{2,45})(?:/(0|[1-9]\\d{0,2}))?");
  private static final Pattern ZERO_GROUPS = Pattern.compile("(?:^|:)(0(?::0)+)(?::|$)");
  private static final BigInteger IPV4_MAPPED_PREFIX = BigInteger.valueOf(0xffff);
  private static final int OCTET_COUNT = 4;

  private NetworkText() {}

  static NetworkAddress parseAddress(String text, TypeKind kind) {
    boolean isCidr = kind == TypeKind.CIDR;
    NetworkAddress address = text.contains(":") ? parseIpv6(text, isCidr) : parseIpv4(text, isCidr);
    if (address == null || address.prefixLength() > address.bitCount()) {
      throw TextFormat.createSyntaxError(text, kind);
    }
    if (isCidr && address.hasHostBits()) {
      throw new MuroException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "cidr value \"" + text + "\" has bits set to the right of its mask");
    }
    return address;
  }

  static String formatAddress(NetworkAddress address) {
    return address.isCidr() || address.prefixLength() < address.bitCount()
        ? formatWithPrefixLength(address)
        : formatHost(address);
  }

  public static String formatWithPrefixLength(NetworkAddress address) {
    return formatHost(address) + "/" + address.prefixLength();
  }

  public static String formatHost(NetworkAddress address) {
    BigInteger bits = address.bits();
    String dotted = formatGroups(bits, OCTET_COUNT, Byte.SIZE, 10, ".");
    if (address.bitCount() == IPV4_BIT_COUNT) {
      return dotted;
    }
    if (bits.shiftRight(IPV4_BIT_COUNT).equals(IPV4_MAPPED_PREFIX)) {
      return "::ffff:" + dotted;
    }
    if (bits.bitLength() > Short.SIZE && bits.bitLength() <= IPV4_BIT_COUNT) {
      return "::" + dotted;
    }
    String text = formatGroups(bits, IPV6_BIT_COUNT / Short.SIZE, Short.SIZE, 16, ":");
    return ZERO_GROUPS
        .matcher(text)
        .results()
        .reduce((first, next) -> next.group(1).length() > first.group(1).length() ? next : first)
        .map(run -> text.substring(0, run.start()) + "::" + text.substring(run.end()))
        .orElse(text);
  }

  private static String formatGroups(
      BigInteger bits, int groupCount, int groupBitCount, int radix, String separator) {
    return IntStream.rangeClosed(1, groupCount)
        .map(number -> bits.shiftRight((groupCount - number) * groupBitCount).intValue())
        .mapToObj(group -> Integer.toString(group & ((1 << groupBitCount) - 1), radix))
        .collect(Collectors.joining(separator));
  }

  private static @Nullable NetworkAddress parseIpv4(String text, boolean isCidr) {
    Matcher matcher = IPV4.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    int[] octets =
        Arrays.stream(matcher.group(1).split("\\.")).mapToInt(Integer::parseInt).toArray();
    byte[] bytes = new byte[OCTET_COUNT];
    for (int index = 0; index < octets.length; index++) {
      if (octets[index] > 0xff) {
        return null;
      }
      bytes[index] = (byte) octets[index];
    }
    int prefixLength =
        matcher.group(2) != null
            ? Integer.parseInt(matcher.group(2))
            : isCidr ? getClassfulPrefixLength(octets) : IPV4_BIT_COUNT;
    return !isCidr && prefixLength / Byte.SIZE > octets.length
        ? null
        : new NetworkAddress(new BigInteger(1, bytes), IPV4_BIT_COUNT, prefixLength, isCidr);
  }

  /** Returns the prefix length of the address class A to E, extended to all written octets. */
  private static int getClassfulPrefixLength(int[] octets) {
    int first = octets[0];
    if (first == 224 && octets.length == 1) {
      return 4;
    }
    int classOctetCount =
        first >= 240 ? 4 : first >= 224 ? 1 : first >= 192 ? 3 : first >= 128 ? 2 : 1;
    return Math.max(classOctetCount, octets.length) * Byte.SIZE;
  }

  private static @Nullable NetworkAddress parseIpv6(String text, boolean isCidr) {
    Matcher matcher = IPV6.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    InetAddress address;
    try {
      address = Inet6Address.ofLiteral(matcher.group(1));
    } catch (IllegalArgumentException _) {
      return null;
    }
    // The JDK returns an IPv4-mapped address without its prefix.
    BigInteger prefix =
        address instanceof Inet6Address
            ? BigInteger.ZERO
            : IPV4_MAPPED_PREFIX.shiftLeft(IPV4_BIT_COUNT);
    return new NetworkAddress(
        new BigInteger(1, address.getAddress()).or(prefix),
        IPV6_BIT_COUNT,
        matcher.group(2) == null ? IPV6_BIT_COUNT : Integer.parseInt(matcher.group(2)),
        isCidr);
  }
}
