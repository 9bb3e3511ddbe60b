package dev.muro.common;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Advice to Linux about the pages of this process. It affects only speed, so it does nothing on
 * other systems or if the kernel refuses it. See journal/session-thread-cost.md.
 */
public final class MemoryPages {
  /**
   * Set for a node that makes its caches resident at its start. On a virtual machine, the first
   * touch of a huge page can stop a core for milliseconds.
   */
  public static final String PREALLOCATION_PROPERTY = "muro.preallocates";

  private static final int ADVISE_DONT_NEED = 4;
  private static final int ADVISE_HUGE_PAGES = 14;
  private static final int ADVISE_POPULATE_WRITE = 23;
  private static final int ADVISE_COLLAPSE = 25;
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  /** A line of proc_pid_maps(5) for a part of ZGC's heap. */
  private static final Pattern HEAP_MAPPING =
      Pattern.compile("^(\\w+)-(\\w+) rw-s .*/memfd:java_heap", Pattern.MULTILINE);

  private static final Pattern RESIDENT_SIZE = Pattern.compile("VmRSS:\\s+(\\d+) kB");

  private static final Pattern AVAILABLE_SIZE = Pattern.compile("MemAvailable:\\s+(\\d+) kB");

  /** The kernel blocks other changes of the memory map during each call, so calls stay short. */
  private static final long POPULATION_STEP_BYTES = 2 << 20;

  private record Range(long address, long sizeBytes) {}

  /**
   * The cache ranges that wait for {@link #populatePages}, or null after it. Guarded by the class.
   */
  private static @Nullable List<Range> pendingRanges = new ArrayList<>();

  private MemoryPages() {}

  /** Returns the resident set size of this process, or 0 on other systems. */
  public static long readResidentBytes() throws IOException {
    return readSizeBytes("/proc/self/status", RESIDENT_SIZE).orElse(0);
  }

  /** Returns the machine's free memory and reclaimable page cache, or nothing on other systems. */
  public static OptionalLong readAvailableBytes() throws IOException {
    return readSizeBytes("/proc/meminfo", AVAILABLE_SIZE);
  }

  private static OptionalLong readSizeBytes(String file, Pattern line) throws IOException {
    Matcher size = line.matcher(IS_LINUX ? Files.readString(Path.of(file)) : "");
    return size.find()
        ? OptionalLong.of(Long.parseLong(size.group(1)) << 10)
        : OptionalLong.empty();
  }

  /** Returns the pages of {@code range} to the system, which discards their content. */
  public static void releaseRange(MemorySegment range) {
    if (range.isNative()) {
      adviseRange(range.address(), range.byteSize(), ADVISE_DONT_NEED);
    }
  }

  /**
   * Requests huge pages for a private range, and makes it resident if the node preallocates, but
   * not before {@link #populatePages}.
   */
  public static synchronized void prepareCacheRange(long address, long sizeBytes) {
    adviseRange(address, sizeBytes, ADVISE_HUGE_PAGES);
    if (!Boolean.getBoolean(PREALLOCATION_PROPERTY)) {
      return;
    }
    if (pendingRanges == null) {
      adviseRange(address, sizeBytes, ADVISE_POPULATE_WRITE);
    } else {
      pendingRanges.add(new Range(address, sizeBytes));
    }
  }

  /**
   * Makes the heap and the caches resident. That can take over 10 s on a virtual machine, so a node
   * calls it once it serves.
   */
  public static void populatePages() throws IOException {
    populateHeap();
    takePendingRanges().forEach(range -> adviseInSteps(range, ADVISE_POPULATE_WRITE));
  }

  private static synchronized List<Range> takePendingRanges() {
    List<Range> ranges = Objects.requireNonNullElse(pendingRanges, List.of());
    pendingRanges = null;
    return ranges;
  }

  private static void adviseInSteps(Range range, int... advices) {
    for (long offset = 0; offset < range.sizeBytes(); offset += POPULATION_STEP_BYTES) {
      for (int advice : advices) {
        adviseRange(
            range.address() + offset,
            Math.min(POPULATION_STEP_BYTES, range.sizeBytes() - offset),
            advice);
      }
    }
  }

  /**
   * Makes ZGC's initial heap resident on huge pages. It is shared memory, which by default gets
   * them only from an explicit collapse (Linux 6.1).
   */
  private static void populateHeap() throws IOException {
    if (!IS_LINUX) {
      return;
    }
    Matcher mapping = HEAP_MAPPING.matcher(Files.readString(Path.of("/proc/self/maps")));
    while (mapping.find()) {
      long address = Long.parseLong(mapping.group(1), 16);
      long sizeBytes = Long.parseLong(mapping.group(2), 16) - address;
      adviseInSteps(new Range(address, sizeBytes), ADVISE_COLLAPSE, ADVISE_POPULATE_WRITE);
    }
  }

  private static void adviseRange(long address, long sizeBytes, int advice) {
    if (IS_LINUX) {
      CLibrary.callFunction("madvise", address, sizeBytes, advice);
    }
  }
}
