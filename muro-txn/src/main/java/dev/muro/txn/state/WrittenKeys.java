package dev.muro.txn.state;

import dev.muro.common.Bytes;
import dev.muro.common.PrefixHashes;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * An index from keys to the pending transactions that write them. It spares a read the search of
 * each transaction's writes, whose cost would rise with the backlog that it causes.
 *
 * <p>It is a hash table of the keys, and of their prefixes of the lengths that recent spans of the
 * same key space had in common. So a key or a span costs one lookup, and a removal none. Keys are
 * indexed only when a search follows, so a follower pays for none.
 *
 * @param <T> the type of a transaction
 */
public final class WrittenKeys<T> {
  /** Indexing a bulk transaction would cost more than the searches that it saves. */
  private static final int MAX_INDEXED_WRITES = 64;

  private static final int KEY_SPACE_LENGTH = Integer.BYTES;
  private static final int LENGTH_MASK_COUNT = 256;
  private static final byte KEY_KIND = 0;
  private static final byte PREFIX_KIND = 1;

  /** The indexed lengths are dropped after this many transactions, so a rare one costs little. */
  private static final int ADDITIONS_PER_RESET = 1 << 15;

  /** The bucket of every transaction with writes. */
  private static final int ALL_BUCKET = 0;

  /** The bucket of the transactions with too many writes, which are candidates for any range. */
  private static final int UNINDEXED_BUCKET = 1;

  private static final int FIRST_HASH_BUCKET = 2;
  private static final int MIN_HASH_BUCKET_COUNT = 64;

  /** The handle of an added transaction. */
  public static final class Registration<T> {
    private final T transaction;
    private final List<Write> writes;
    private final boolean hasStagedWrites;
    private final long sequence;
    private @Nullable Node<T> lastNode;

    private Registration(
        T transaction, List<Write> writes, boolean hasStagedWrites, long sequence) {
      this.hasStagedWrites = hasStagedWrites;
      this.transaction = transaction;
      this.writes = writes;
      this.sequence = sequence;
    }
  }

  /** A member of a bucket's list, which is ordered newest first. */
  private static final class Node<T> {
    final Registration<T> owner;
    final long hash;
    final int bucket;
    final @Nullable Node<T> previousOfOwner;
    @Nullable Node<T> newer;
    @Nullable Node<T> older;

    Node(Registration<T> owner, long hash, int bucket) {
      this.owner = owner;
      this.hash = hash;
      this.bucket = bucket;
      previousOfOwner = owner.lastNode;
    }
  }

  /** By the low byte of the key space, a bit for each prefix length that is indexed. */
  private final long[] lengthMasks = new long[LENGTH_MASK_COUNT];

  private List<@Nullable Node<T>> buckets = createBuckets(MIN_HASH_BUCKET_COUNT);
  private int nodeCount;
  private long lastSequence;
  private long lastResetSequence;

  /** The transactions above this sequence number are only in {@link #ALL_BUCKET}. */
  private long indexedSequence;

  /** Adds {@code transaction}. If it {@code hasStagedWrites}, it is a candidate for any range. */
  public Registration<T> addWrites(T transaction, List<Write> writes, boolean hasStagedWrites) {

    Registration<T> registration =
        new Registration<>(transaction, writes, hasStagedWrites, ++lastSequence);
    if (!writes.isEmpty() || hasStagedWrites) {
      linkNode(registration, 0, ALL_BUCKET);
    }
    return registration;
  }

  public void removeWrites(Registration<T> registration) {
    for (Node<T> node = registration.lastNode; node != null; node = node.previousOfOwner) {
      if (node.newer == null) {
        buckets.set(node.bucket, node.older);
      } else {
        node.newer.older = node.older;
      }
      if (node.older != null) {
        node.older.newer = node.newer;
      }
      // A promoted node that is garbage must not keep younger ones alive.
      node.newer = null;
      node.older = null;
      nodeCount--;
    }
    registration.lastNode = null;
  }

  /**
   * Returns, newest first, the transactions that write to {@code range} and possibly others. It is
   * valid until the next call of any method.
   */
  public Iterable<T> findCandidates(KeyRange range) {
    if (nodeCount == 0) {
      return List.of();
    }
    if (indexedSequence < lastSequence) {
      indexNewTransactions();
    }
    byte[] start = range.start().unwrap();
    Bytes end = range.end();
    if (end == null) {
      return findByHash(PrefixHashes.computeHash(KEY_KIND, start, start.length));
    }
    int length = Math.min(computeSharedLength(start, end.unwrap()), Long.SIZE - 1);
    if (length < KEY_SPACE_LENGTH) {
      return () -> new CandidateIterator<>(null, 0, buckets.get(ALL_BUCKET));
    }
    indexLength(getMaskIndex(start), length);
    return findByHash(PrefixHashes.computeHash(PREFIX_KIND, start, length));
  }

  /** Returns false only if no pending write lies in any of {@code ranges}. */
  public boolean mayOverlapAny(List<KeyRange> ranges) {
    for (KeyRange range : ranges) {
      if (findCandidates(range).iterator().hasNext()) {
        return true;
      }
    }
    return false;
  }

  private Iterable<T> findByHash(long hash) {
    Node<T> first = skipToHash(buckets.get(getBucket(hash)), hash);
    Node<T> unindexed = buckets.get(UNINDEXED_BUCKET);
    return first == null && unindexed == null
        ? Collections.emptyList()
        : () -> new CandidateIterator<>(first, hash, unindexed);
  }

  private void indexNewTransactions() {
    Node<T> oldest = null;
    for (Node<T> node = buckets.get(ALL_BUCKET);
        node != null && node.owner.sequence > indexedSequence;
        node = node.older) {
      oldest = node;
    }
    for (Node<T> node = oldest; node != null; node = node.newer) {
      linkKeys(node.owner);
    }
    indexedSequence = lastSequence;
    if (nodeCount > buckets.size() / 2) {
      rebuildTable();
    }
  }

  private void linkKeys(Registration<T> owner) {
    if (owner.writes.size() > MAX_INDEXED_WRITES || owner.hasStagedWrites) {
      linkNode(owner, 0, UNINDEXED_BUCKET);
      return;
    }
    for (Write write : owner.writes) {
      byte[] key = write.key().unwrap();
      linkHash(owner, PrefixHashes.computeHash(KEY_KIND, key, key.length));
      long lengths = key.length < KEY_SPACE_LENGTH ? 0 : lengthMasks[getMaskIndex(key)];
      for (; lengths != 0; lengths &= lengths - 1) {
        int length = Long.numberOfTrailingZeros(lengths);
        if (length <= key.length) {
          linkHash(owner, PrefixHashes.computeHash(PREFIX_KIND, key, length));
        }
      }
    }
  }

  private void linkHash(Registration<T> owner, long hash) {
    // Several keys of a transaction may share a prefix.
    for (Node<T> node = buckets.get(getBucket(hash));
        node != null && node.owner.equals(owner);
        node = node.older) {
      if (node.hash == hash) {
        return;
      }
    }
    linkNode(owner, hash, getBucket(hash));
  }

  private void linkNode(Registration<T> owner, long hash, int bucket) {
    Node<T> node = new Node<>(owner, hash, bucket);
    node.older = buckets.set(bucket, node);
    if (node.older != null) {
      node.older.newer = node;
    }
    owner.lastNode = node;
    nodeCount++;
  }

  private void indexLength(int maskIndex, int length) {
    if (lastSequence - lastResetSequence > ADDITIONS_PER_RESET) {
      Arrays.fill(lengthMasks, 0);
      lastResetSequence = lastSequence;
    }
    if ((lengthMasks[maskIndex] & (1L << length)) == 0) {
      lengthMasks[maskIndex] |= 1L << length;
      rebuildTable();
    }
  }

  private void rebuildTable() {
    List<Registration<T>> registrations = new ArrayList<>();
    for (Node<T> node = buckets.get(ALL_BUCKET); node != null; node = node.older) {
      registrations.add(node.owner);
    }
    buckets = createBuckets(Math.max(MIN_HASH_BUCKET_COUNT, 8 * Integer.highestOneBit(nodeCount)));
    nodeCount = 0;
    for (Registration<T> registration : registrations.reversed()) {
      registration.lastNode = null;
      linkNode(registration, 0, ALL_BUCKET);
      linkKeys(registration);
    }
  }

  private int getBucket(long hash) {
    return FIRST_HASH_BUCKET + ((int) hash & (buckets.size() - FIRST_HASH_BUCKET - 1));
  }

  private static <T> List<@Nullable Node<T>> createBuckets(int hashBucketCount) {
    return new ArrayList<>(Collections.nCopies(FIRST_HASH_BUCKET + hashBucketCount, null));
  }

  private static <T> @Nullable Node<T> skipToHash(@Nullable Node<T> first, long hash) {
    Node<T> node = first;
    while (node != null && node.hash != hash) {
      node = node.older;
    }
    return node;
  }

  /** Returns the length of a prefix of {@code start} that every key up to {@code end} has. */
  private static int computeSharedLength(byte[] start, byte[] end) {
    int length = Arrays.mismatch(start, end);
    if (length < 0) {
      return start.length;
    }
    boolean prefixEnd =
        length < start.length
            && length == end.length - 1
            && end[length] == (byte) (start[length] + 1);
    return prefixEnd ? length + 1 : length;
  }

  private static int getMaskIndex(byte[] key) {
    return key[KEY_SPACE_LENGTH - 1] & 0xFF;
  }

  /** Merges the nodes of one bucket that have {@code hash} with all nodes of another. */
  private static final class CandidateIterator<T> implements Iterator<T> {
    private final long hash;
    private @Nullable Node<T> matching;
    private @Nullable Node<T> unfiltered;

    CandidateIterator(@Nullable Node<T> matching, long hash, @Nullable Node<T> unfiltered) {
      this.matching = matching;
      this.hash = hash;
      this.unfiltered = unfiltered;
    }

    @Override
    public boolean hasNext() {
      return matching != null || unfiltered != null;
    }

    @Override
    public T next() {
      Node<T> node = matching;
      if (unfiltered != null && (node == null || unfiltered.owner.sequence > node.owner.sequence)) {
        node = unfiltered;
        unfiltered = node.older;
      } else if (node != null) {
        matching = skipToHash(node.older, hash);
      } else {
        throw new NoSuchElementException();
      }
      return node.owner.transaction;
    }
  }
}
