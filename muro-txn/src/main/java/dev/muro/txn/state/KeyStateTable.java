package dev.muro.txn.state;

import dev.muro.common.Bytes;
import dev.muro.common.PrefixHashes;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.MirrorBatch.PendingWrite;
import dev.muro.txn.protocol.ParentKeys;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An index from keys to their pending writers. One thread changes it, and the methods that say so
 * may run on any other, without a lock or a retry.
 *
 * <p>It is a hash table of the keys, and of their prefixes of the lengths that recent spans of the
 * same key space had in common. So a key or a span costs one lookup, and a removal none, whatever
 * the backlog. The {@link ParentKeys} of a tail cost one lookup too, of a prefix without its key
 * space.
 *
 * <p>Another thread finds every writer that was added before its call and is not yet removed: a
 * removed node keeps its link to the older ones, and a rebuild leaves the previous buckets intact.
 */
public final class KeyStateTable {
  private static final int KEY_SPACE_LENGTH = Integer.BYTES;
  private static final int LENGTH_MASK_COUNT = 256;
  private static final byte KEY_KIND = 0;
  private static final byte PREFIX_KIND = 1;
  private static final byte PARENT_KIND = 2;

  /** The index of the mask for the lengths of parents, which applies to all key spaces. */
  private static final int PARENT_MASK_INDEX = LENGTH_MASK_COUNT;

  /** Beyond this many lengths of one key space, a span uses a shorter prefix if one is indexed. */
  private static final int MAX_LENGTH_COUNT = 6;

  /** The indexed lengths are dropped after this many writers, so a rare one costs little. */
  private static final int ADDITIONS_PER_RESET = 1 << 15;

  /** The bucket of every writer. */
  private static final int ALL_BUCKET = 0;

  /** The bucket of the writers that have spans. No hash bucket has their keys. */
  private static final int SPAN_BUCKET = 1;

  private static final int FIRST_HASH_BUCKET = 2;
  private static final int MIN_HASH_BUCKET_COUNT = 64;
  private static final int NO_REQUEST = -1;
  private static final VarHandle OLDER_NODE = findOlderNodeHandle();

  /** A transaction or log entry that is in at most one table. */
  public static class Writer {
    private final PendingWrite write;
    private long sequence;
    private @Nullable Node lastNode;

    public Writer(PendingWrite write) {
      this.write = write;
    }

    public final PendingWrite getPendingWrite() {
      return write;
    }

    private boolean overlapsRange(KeyRange range) {
      for (KeyRange span : write.spans()) {
        if (range.overlaps(span)) {
          return mayWriteIn(range);
        }
      }
      if (write.spans().isEmpty()) {
        for (Bytes key : write.keys()) {
          if (range.containsKey(key)) {
            return true;
          }
        }
      }
      return false;
    }

    private boolean overlapsParent(ParentKeys parent) {
      if (!write.spans().isEmpty()) {
        return parent.listRanges().stream().anyMatch(this::overlapsRange);
      }
      for (Bytes key : write.keys()) {
        if (parent.containsKey(key)) {
          return true;
        }
      }
      return false;
    }

    /** The timestamp of a write of spans is unknown. */
    private boolean mayWriteUpTo(long maxTimestamp) {
      return write.timestamp() <= maxTimestamp || !write.spans().isEmpty();
    }

    /** Returns false only if it has no key in {@code range}, which overlaps a span. Thread-safe. */
    protected boolean mayWriteIn(KeyRange range) {
      List<Bytes> keys = write.keys();
      int position = Collections.binarySearch(keys, range.start());
      return keys.isEmpty()
          || position >= 0
          || (-position - 1 < keys.size() && range.containsKey(keys.get(-position - 1)));
    }
  }

  /** A member of a bucket's list, which is ordered newest first. */
  private static final class Node {
    final Writer owner;
    final long hash;
    final int bucket;
    final @Nullable Node previousOfOwner;
    @Nullable Node newer;
    @Nullable Node older;

    Node(Writer owner, long hash, int bucket) {
      this.owner = owner;
      this.hash = hash;
      this.bucket = bucket;
      previousOfOwner = owner.lastNode;
    }

    @Nullable Node getOlder() {
      return (Node) OLDER_NODE.getAcquire(this);
    }
  }

  private static final class Buckets {
    final AtomicReferenceArray<@Nullable Node> heads;

    /**
     * By the low byte of the key space, a bit for each prefix length that is indexed. Immutable.
     */
    final long[] lengthMasks;

    /** By bucket, the removal count after the last removal of a key there. */
    final long[] removalCounts;

    Buckets(int hashBucketCount, long[] lengthMasks) {
      heads = new AtomicReferenceArray<>(FIRST_HASH_BUCKET + hashBucketCount);
      removalCounts = new long[heads.length()];
      this.lengthMasks = lengthMasks;
    }

    int getBucket(long hash) {
      return FIRST_HASH_BUCKET + ((int) hash & (heads.length() - FIRST_HASH_BUCKET - 1));
    }

    @Nullable Node findNewestNode(long hash) {
      return skipToHash(heads.getAcquire(getBucket(hash)), hash);
    }

    /** Returns the indexed prefix length to use for keys that share {@code length} bytes, or 0. */
    int chooseLength(int maskIndex, int length) {
      long mask = lengthMasks[maskIndex];
      long usableLengths = mask & (-1L >>> (Long.SIZE - 1 - length));
      int longest = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(usableLengths));
      return longest == length || Long.bitCount(mask) >= MAX_LENGTH_COUNT ? longest : 0;
    }
  }

  private static final long[] NO_LENGTHS = new long[PARENT_MASK_INDEX + 1];

  private volatile Buckets buckets = new Buckets(MIN_HASH_BUCKET_COUNT, NO_LENGTHS);
  private volatile long removalCount;

  /** The mask index times 64 plus the length of a prefix that another thread found unindexed. */
  private volatile int requestedPrefix = NO_REQUEST;

  /** The removal count after the last removal that {@link Buckets#removalCounts} lacks. */
  private long untrackedRemovalCount;

  private int nodeCount;
  private long lastSequence;
  private long lastResetSequence;

  /** Adds {@code writer}, unless it has neither keys nor spans. */
  public void addWriter(Writer writer) {
    if (writer.write.keys().isEmpty() && writer.write.spans().isEmpty()) {
      return;
    }
    writer.sequence = ++lastSequence;
    Buckets current = buckets;
    linkWriter(current, writer);
    int requested = requestedPrefix;
    if (requested != NO_REQUEST) {
      requestedPrefix = NO_REQUEST;
      indexLength(requested / Long.SIZE, requested % Long.SIZE);
    } else if (lastSequence - lastResetSequence > ADDITIONS_PER_RESET) {
      lastResetSequence = lastSequence;
      rebuildBuckets(NO_LENGTHS);
    } else if (nodeCount > current.heads.length() / 2) {
      rebuildBuckets(current.lengthMasks);
    }
  }

  /** Removes {@code writer}, whose writes the store must have unless they were aborted. */
  public void removeWriter(Writer writer) {
    Buckets current = buckets;
    long count = removalCount + 1;
    for (Node node = writer.lastNode; node != null; node = node.previousOfOwner) {
      if (node.newer == null) {
        current.heads.setRelease(node.bucket, node.older);
      } else {
        OLDER_NODE.setRelease(node.newer, node.older);
      }
      if (node.older != null) {
        node.older.newer = node.newer;
      }
      // A promoted node that is garbage must not keep younger ones alive.
      node.newer = null;
      current.removalCounts[node.bucket] = count;
      nodeCount--;
    }
    writer.lastNode = null;
    untrackedRemovalCount = writer.write.spans().isEmpty() ? untrackedRemovalCount : count;
    removalCount = count;
  }

  /** Returns the argument of {@link #isUnchangedSince} for the reads that follow. Thread-safe. */
  public long getRemovalCount() {
    return removalCount;
  }

  /**
   * Returns true only if {@code key} has no writer, and has had none since {@link #getRemovalCount}
   * returned {@code earlierRemovalCount}.
   */
  public boolean isUnchangedSince(Bytes key, long earlierRemovalCount) {
    Buckets current = buckets;
    long hash = hashKey(key);
    return (removalCount == earlierRemovalCount
            || Math.max(untrackedRemovalCount, current.removalCounts[current.getBucket(hash)])
                <= earlierRemovalCount)
        && current.findNewestNode(hash) == null
        && skipToOverlap(current.heads.getAcquire(SPAN_BUCKET), KeyRange.ofKey(key)) == null;
  }

  /** Returns all writers, oldest first. */
  public List<Writer> listWriters() {
    List<Writer> writers = new ArrayList<>();
    for (Node node = buckets.heads.getAcquire(ALL_BUCKET); node != null; node = node.older) {
      writers.add(node.owner);
    }
    return writers.reversed();
  }

  /**
   * Returns, newest first, the writers to {@code range} and possibly others. It is valid until the
   * next change of the table.
   */
  public Iterable<Writer> findCandidates(KeyRange range) {
    if (nodeCount == 0) {
      return Collections.emptyList();
    }
    int length = computeSharedLength(range);
    if (range.end() != null && length >= KEY_SPACE_LENGTH) {
      indexLength(getMaskIndex(range.start().unwrap()), length);
    }
    Buckets current = buckets;
    CandidateIterator candidates = openCandidates(current, range, length);
    return candidates.hasNext() ? () -> candidates : Collections.emptyList();
  }

  /**
   * Returns whether {@code range} overlaps a pending span, or contains a pending key whose
   * timestamp is at most {@code maxTimestamp}. Thread-safe.
   */
  public boolean hasWriteUpTo(KeyRange range, long maxTimestamp) {
    Buckets current = buckets;
    if (current.heads.getAcquire(ALL_BUCKET) == null) {
      return false;
    }
    CandidateIterator candidates = openCandidates(current, range, computeSharedLength(range));
    while (candidates.hasNext()) {
      Writer writer = candidates.next();
      if (writer.mayWriteUpTo(maxTimestamp) && writer.overlapsRange(range)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link #hasWriteUpTo(KeyRange, long)}, for all ranges of {@code parent}. Thread-safe. */
  public boolean hasWriteUpTo(ParentKeys parent, long maxTimestamp) {
    Buckets current = buckets;
    if (current.heads.getAcquire(ALL_BUCKET) == null) {
      return false;
    }
    int length = current.chooseLength(PARENT_MASK_INDEX, parent.computePrefixLength());
    if (length == 0) {
      requestedPrefix = PARENT_MASK_INDEX * Long.SIZE + parent.computePrefixLength();
      return hasWriteInBucket(current, ALL_BUCKET, 0, parent, maxTimestamp);
    }
    long hash = hashParent(parent.prefix(), length);
    return hasWriteInBucket(current, current.getBucket(hash), hash, parent, maxTimestamp)
        || hasWriteInBucket(current, SPAN_BUCKET, 0, parent, maxTimestamp);
  }

  private static boolean hasWriteInBucket(
      Buckets current, int bucket, long hash, ParentKeys parent, long maxTimestamp) {
    for (Node node = current.heads.getAcquire(bucket); node != null; node = node.getOlder()) {
      if (node.hash == hash
          && node.owner.mayWriteUpTo(maxTimestamp)
          && node.owner.overlapsParent(parent)) {
        return true;
      }
    }
    return false;
  }

  /** A span whose {@code sharedLength} is not indexed yet gets all writers. */
  private CandidateIterator openCandidates(Buckets current, KeyRange range, int sharedLength) {
    byte[] start = range.start().unwrap();
    long hash;
    if (range.end() == null) {
      hash = hashKey(range.start());
    } else {
      boolean isInKeySpace = sharedLength >= KEY_SPACE_LENGTH;
      int length = isInKeySpace ? current.chooseLength(getMaskIndex(start), sharedLength) : 0;
      if (length == 0) {
        if (isInKeySpace) {
          requestedPrefix = getMaskIndex(start) * Long.SIZE + sharedLength;
        }
        return new CandidateIterator(range, 0, current.heads.getAcquire(ALL_BUCKET), null);
      }
      hash = PrefixHashes.computeHash(PREFIX_KIND, start, length);
    }
    return new CandidateIterator(
        range,
        hash,
        current.findNewestNode(hash),
        skipToOverlap(current.heads.getAcquire(SPAN_BUCKET), range));
  }

  private void linkWriter(Buckets target, Writer writer) {
    linkNode(target, writer, 0, ALL_BUCKET);
    if (!writer.write.spans().isEmpty()) {
      linkNode(target, writer, 0, SPAN_BUCKET);
      return;
    }
    for (Bytes key : writer.write.keys()) {
      linkHash(target, writer, hashKey(key));
      long lengths =
          key.length() < KEY_SPACE_LENGTH ? 0 : target.lengthMasks[getMaskIndex(key.unwrap())];
      for (; lengths != 0; lengths &= lengths - 1) {
        int length = Long.numberOfTrailingZeros(lengths);
        if (length <= key.length()) {
          linkHash(target, writer, PrefixHashes.computeHash(PREFIX_KIND, key.unwrap(), length));
        }
      }
      for (lengths = target.lengthMasks[PARENT_MASK_INDEX]; lengths != 0; lengths &= lengths - 1) {
        int length = Long.numberOfTrailingZeros(lengths);
        if (length <= key.length()) {
          linkHash(target, writer, hashParent(key, length));
        }
      }
    }
  }

  private void linkHash(Buckets target, Writer owner, long hash) {
    int bucket = target.getBucket(hash);
    // Several keys of a writer may share a prefix.
    for (Node node = target.heads.getPlain(bucket);
        node != null && node.owner.equals(owner);
        node = node.older) {
      if (node.hash == hash) {
        return;
      }
    }
    linkNode(target, owner, hash, bucket);
  }

  private void linkNode(Buckets target, Writer owner, long hash, int bucket) {
    Node node = new Node(owner, hash, bucket);
    node.older = target.heads.getPlain(bucket);
    if (node.older != null) {
      node.older.newer = node;
    }
    target.heads.setRelease(bucket, node);
    owner.lastNode = node;
    nodeCount++;
  }

  private void indexLength(int maskIndex, int length) {
    if (buckets.chooseLength(maskIndex, length) == 0) {
      long[] lengthMasks = buckets.lengthMasks.clone();
      lengthMasks[maskIndex] |= 1L << length;
      rebuildBuckets(lengthMasks);
    }
  }

  private void rebuildBuckets(long[] lengthMasks) {
    Buckets rebuilt =
        new Buckets(
            Math.max(MIN_HASH_BUCKET_COUNT, 8 * Integer.highestOneBit(nodeCount)), lengthMasks);
    nodeCount = 0;
    for (Writer writer : listWriters()) {
      writer.lastNode = null;
      linkWriter(rebuilt, writer);
    }
    untrackedRemovalCount = removalCount;
    buckets = rebuilt;
  }

  private static long hashKey(Bytes key) {
    return PrefixHashes.computeHash(KEY_KIND, key.unwrap(), key.length());
  }

  private static long hashParent(Bytes key, int length) {
    return PrefixHashes.computeHash(PARENT_KIND, key.unwrap(), KEY_SPACE_LENGTH, length);
  }

  private static @Nullable Node skipToHash(@Nullable Node first, long hash) {
    Node node = first;
    while (node != null && node.hash != hash) {
      node = node.getOlder();
    }
    return node;
  }

  private static @Nullable Node skipToOverlap(@Nullable Node first, KeyRange range) {
    Node node = first;
    while (node != null && !node.owner.overlapsRange(range)) {
      node = node.getOlder();
    }
    return node;
  }

  /** Returns the length, below 64, of a prefix that every key of a span has. It is 0 for a key. */
  private static int computeSharedLength(KeyRange range) {
    return range.end() == null ? 0 : range.computePrefixLength();
  }

  private static int getMaskIndex(byte[] key) {
    return key[KEY_SPACE_LENGTH - 1] & 0xFF;
  }

  private static VarHandle findOlderNodeHandle() {
    try {
      return MethodHandles.lookup().findVarHandle(Node.class, "older", Node.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("class Node has no field older", e);
    }
  }

  /** Merges the nodes of one bucket that have {@code hash} with the spans that overlap a range. */
  private static final class CandidateIterator implements Iterator<Writer> {
    private final KeyRange range;
    private final long hash;
    private @Nullable Node keyNode;
    private @Nullable Node spanNode;

    CandidateIterator(KeyRange range, long hash, @Nullable Node keyNode, @Nullable Node spanNode) {
      this.range = range;
      this.hash = hash;
      this.keyNode = keyNode;
      this.spanNode = spanNode;
    }

    @Override
    public boolean hasNext() {
      return keyNode != null || spanNode != null;
    }

    @Override
    public Writer next() {
      Node node = keyNode;
      if (spanNode != null && (node == null || spanNode.owner.sequence > node.owner.sequence)) {
        node = spanNode;
        spanNode = skipToOverlap(node.getOlder(), range);
      } else if (node != null) {
        keyNode = skipToHash(node.getOlder(), hash);
      } else {
        throw new NoSuchElementException();
      }
      return node.owner;
    }
  }
}
