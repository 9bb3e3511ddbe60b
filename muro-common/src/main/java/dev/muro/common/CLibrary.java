package dev.muro.common;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/** Infrequent calls of C functions whose parameters and result are integers or addresses. */
public final class CLibrary {
  private static final int MAX_ARGUMENT_COUNT = 5;

  /** The arguments travel in registers, and a function ignores those beyond its parameters. */
  @SuppressWarnings("restricted") // The launchers pass --enable-native-access.
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  private CLibrary() {}

  /** Returns the result's register, which the caller must cast if the function returns an int. */
  public static long callFunction(String name, long... arguments) {
    Invariants.check(arguments.length <= MAX_ARGUMENT_COUNT, "too many arguments for %s", name);
    long[] words = Arrays.copyOf(arguments, MAX_ARGUMENT_COUNT);
    MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow(name);
    try {
      return (long) CALL.invokeExact(function, words[0], words[1], words[2], words[3], words[4]);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + name, e);
    }
  }
}
