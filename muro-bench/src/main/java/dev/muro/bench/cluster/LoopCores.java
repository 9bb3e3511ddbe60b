package dev.muro.bench.cluster;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.BitSet;
import java.util.List;

/**
 * The cores to which {@link ClientLoop}s can be pinned. A kernel that packs threads onto few
 * virtual CPUs would otherwise run all loops on one.
 */
public final class LoopCores {
  /** Lists the cores that no other process uses. The launcher of a pinned cluster sets it. */
  public static final String PROPERTY = "muro.bench.loopCores";

  private LoopCores() {}

  /** Returns the cores with the highest first, since such a kernel prefers the lowest. */
  public static List<Integer> listCores() {
    String cores = System.getProperty(PROPERTY);
    return cores == null ? List.of() : CoreList.parseCores(cores).reversed();
  }

  @SuppressWarnings("restricted") // The launcher passes --enable-native-access.
  static void pinCurrentThread(int core) {
    BitSet cores = new BitSet();
    cores.set(core);
    Linker linker = Linker.nativeLinker();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(ValueLayout.JAVA_LONG, cores.toLongArray());
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("sched_setaffinity"),
              FunctionDescriptor.ofVoid(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS))
          .invokeExact(0, mask.byteSize(), mask);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_setaffinity for core " + core, e);
    }
  }
}
