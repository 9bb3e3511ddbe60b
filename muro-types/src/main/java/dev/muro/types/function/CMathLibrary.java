package dev.muro.types.function;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** The functions of math.h. PostgreSQL calls these, and the JDK's round differently. */
final class CMathLibrary {
  /** The arguments travel in registers, and a unary function ignores the second. */
  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(FunctionDescriptor.of(JAVA_DOUBLE, JAVA_DOUBLE, JAVA_DOUBLE));

  private CMathLibrary() {}

  static DoubleUnaryOperator getUnaryFunction(String name) {
    DoubleBinaryOperator function = getBinaryFunction(name);
    return value -> function.applyAsDouble(value, 0);
  }

  static DoubleBinaryOperator getBinaryFunction(String name) {
    MemorySegment address = Linker.nativeLinker().defaultLookup().findOrThrow(name);
    return (left, right) -> {
      try {
        return (double) CALL.invokeExact(address, left, right);
      } catch (Error e) {
        throw e;
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call " + name, e);
      }
    };
  }
}
