package dev.muro.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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

  private static final int ADVISE_HUGE_PAGES = 14;
  private static final int ADVISE_POPULATE_WRITE = 23;
  private static final int ADVISE_COLLAPSE = 25;
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  /** A line of proc_pid_maps(5) for a part of ZGC's heap. */
  private static final Pattern HEAP_MAPPING =
      Pattern.compile("^(\\w+)-(\\w+) rw-s .*/memfd:java_heap", Pattern.MULTILINE);

  private MemoryPages() {}

  /** Requests huge pages for a private range, and makes it resident if the node preallocates. */
  public static void prepareCacheRange(long address, long sizeBytes) {
    adviseRange(address, sizeBytes, ADVISE_HUGE_PAGES);
    if (Boolean.getBoolean(PREALLOCATION_PROPERTY)) {
      adviseRange(address, sizeBytes, ADVISE_POPULATE_WRITE);
    }
  }

  /**
   * Makes ZGC's initial heap resident on huge pages. It is shared memory, which by default gets
   * them only from an explicit collapse (Linux 6.1).
   */
  public static void populateHeap() throws IOException {
    if (!IS_LINUX) {
      return;
    }
    Matcher mapping = HEAP_MAPPING.matcher(Files.readString(Path.of("/proc/self/maps")));
    while (mapping.find()) {
      long address = Long.parseLong(mapping.group(1), 16);
      long sizeBytes = Long.parseLong(mapping.group(2), 16) - address;
      adviseRange(address, sizeBytes, ADVISE_COLLAPSE);
      adviseRange(address, sizeBytes, ADVISE_POPULATE_WRITE);
    }
  }

  private static void adviseRange(long address, long sizeBytes, int advice) {
    if (IS_LINUX) {
      CLibrary.callFunction("madvise", address, sizeBytes, advice);
    }
  }
}
