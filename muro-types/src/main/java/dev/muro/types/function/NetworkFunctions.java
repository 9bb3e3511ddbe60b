package dev.muro.types.function;

import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.CIDR;
import static dev.muro.types.TypeKind.INET;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.TEXT;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.NetworkAddress;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import dev.muro.types.format.NetworkText;
import java.math.BigInteger;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** The functions and operators of inet and cidr. */
final class NetworkFunctions {
  private NetworkFunctions() {}

  static void register(FunctionList functions) {
    addAccessor(functions, "host", TEXT, NetworkText::formatHost);
    addAccessor(functions, "masklen", INT4, address -> (long) address.prefixLength());
    addAccessor(functions, "family", INT4, address -> (long) address.getVersion());
    addAccessor(functions, "network", CIDR, NetworkAddress::toCidr);
    addAccessor(
        functions,
        "broadcast",
        INET,
        address ->
            address.createInet(address.bits().or(address.getHostMask()), address.prefixLength()));
    addAccessor(
        functions,
        "netmask",
        INET,
        address -> address.createInet(address.getHostMask().not(), address.bitCount()));
    addAccessor(
        functions,
        "hostmask",
        INET,
        address -> address.createInet(address.getHostMask(), address.bitCount()));
    addAccessor(
        functions,
        "~",
        INET,
        address -> address.createInet(address.bits().not(), address.prefixLength()));
    addPairFunction(functions, ">>=", BOOLEAN, NetworkAddress::containsNetwork);
    addPairFunction(functions, "<<=", BOOLEAN, (left, right) -> right.containsNetwork(left));
    addPairFunction(
        functions,
        ">>",
        BOOLEAN,
        (left, right) -> left.containsNetwork(right) && !right.containsNetwork(left));
    addPairFunction(
        functions,
        "<<",
        BOOLEAN,
        (left, right) -> right.containsNetwork(left) && !left.containsNetwork(right));
    addPairFunction(
        functions,
        "&&",
        BOOLEAN,
        (left, right) -> left.containsNetwork(right) || right.containsNetwork(left));
    addPairFunction(
        functions, "&", INET, (left, right) -> combineBits(left, right, BigInteger::and));
    addPairFunction(
        functions, "|", INET, (left, right) -> combineBits(left, right, BigInteger::or));
    addPairFunction(functions, "-", INT8, NetworkFunctions::subtractAddresses);
    addPairFunction(
        functions,
        "inet_same_family",
        BOOLEAN,
        (left, right) -> left.bitCount() == right.bitCount());
    functions.addBinary(
        "+",
        INET,
        INT8,
        INET,
        (address, offset) -> addOffset(address, BigInteger.valueOf((Long) offset)));
    functions.addBinary(
        "+",
        INT8,
        INET,
        INET,
        (offset, address) -> addOffset(address, BigInteger.valueOf((Long) offset)));
    functions.addBinary(
        "-",
        INET,
        INT8,
        INET,
        (address, offset) -> addOffset(address, BigInteger.valueOf(-(Long) offset)));
    functions.addBinary(
        "set_masklen",
        INET,
        INT4,
        INET,
        (address, length) -> setPrefixLength((NetworkAddress) address, (Long) length));
    functions.addBinary(
        "set_masklen",
        CIDR,
        INT4,
        CIDR,
        (address, length) -> setPrefixLength((NetworkAddress) address, (Long) length).toCidr());
  }

  private static void addAccessor(
      FunctionList functions, String name, TypeKind result, Function<NetworkAddress, Object> body) {
    functions.addUnary(name, INET, result, address -> body.apply((NetworkAddress) address));
  }

  private static void addPairFunction(
      FunctionList functions,
      String name,
      TypeKind result,
      BiFunction<NetworkAddress, NetworkAddress, Object> body) {
    functions.addBinary(
        name,
        INET,
        INET,
        result,
        (left, right) -> body.apply((NetworkAddress) left, (NetworkAddress) right));
  }

  private static NetworkAddress combineBits(
      NetworkAddress left, NetworkAddress right, BinaryOperator<BigInteger> operator) {
    checkSameVersion(left, right);
    return left.createInet(
        operator.apply(left.bits(), right.bits()),
        Math.max(left.prefixLength(), right.prefixLength()));
  }

  private static long subtractAddresses(NetworkAddress left, NetworkAddress right) {
    checkSameVersion(left, right);
    BigInteger difference = left.bits().subtract(right.bits());
    if (difference.bitLength() >= Long.SIZE) {
      throw Values.createOutOfRangeError(INT8);
    }
    return difference.longValue();
  }

  private static NetworkAddress addOffset(Object value, BigInteger offset) {
    NetworkAddress address = (NetworkAddress) value;
    BigInteger sum = address.bits().add(offset);
    if (sum.signum() < 0 || sum.bitLength() > address.bitCount()) {
      throw Values.createOutOfRangeError(INET);
    }
    return address.createInet(sum, address.prefixLength());
  }

  private static NetworkAddress setPrefixLength(NetworkAddress address, long length) {
    if (length < -1 || length > address.bitCount()) {
      throw new MuroException(SqlState.INVALID_PARAMETER_VALUE, "invalid mask length: " + length);
    }
    return address.createInet(address.bits(), length == -1 ? address.bitCount() : (int) length);
  }

  private static void checkSameVersion(NetworkAddress left, NetworkAddress right) {
    if (left.bitCount() != right.bitCount()) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot combine an IPv4 and an IPv6 address");
    }
  }
}
