package dev.muro.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.exec.distributed.LocalStorage;
import dev.muro.exec.operator.memory.MemoryPool;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InboxTest {
  private static final NodeId SENDER = new NodeId(1);
  private static final long WINDOW_BYTES = 1000;

  /** Fails where a reader would block. */
  private static final Waiter NO_WAITING =
      (_, condition) -> Invariants.check(condition.getAsBoolean(), "the reader would block");

  private final AtomicLong creditedBytes = new AtomicLong();
  private final Inbox inbox =
      new Inbox(
          WINDOW_BYTES,
          new MemoryPool(new MemoryLedger(1 << 20), LocalStorage.TEMPORARY.spillDirectory()),
          (_, bytes) -> creditedBytes.addAndGet(bytes));

  @Test
  void theEndMayOvertakePages() {
    inbox.setTotal(PageTotal.of(createPage(1)).add(PageTotal.of(createPage(2))));
    inbox.addPage(SENDER, createPage(1));
    PageSource reader = inbox.openSharedReader(NO_WAITING);
    assertThat(reader.readPage()).isEqualTo(createPage(1));
    assertThatThrownBy(reader::readPage).hasMessage("the reader would block");
    inbox.addPage(SENDER, createPage(2));
    assertThat(readAll(reader)).containsExactly(createPage(2));
  }

  @Test
  void missingRowsNeverCompleteTheChannel() {
    Page page = createPage(1);
    inbox.setTotal(new PageTotal(1, page.rowCount() + 1));
    assertThatThrownBy(() -> inbox.addPage(SENDER, page)).isInstanceOf(IllegalStateException.class);
    assertThat(inbox.isComplete()).isFalse();
  }

  @Test
  void creditReturnsOnlyWhenAPageIsRead() {
    inbox.addPage(SENDER, createPage(1));
    inbox.addPage(SENDER, createPage(2));
    assertThat(creditedBytes).hasValue(0);
    inbox.openSharedReader(NO_WAITING).readPage();
    assertThat(creditedBytes).hasValue(createPage(1).getSizeBytes());
  }

  @Test
  void retainedPagesBeyondTheMemoryLimitAreReplayedFromDisk() {
    assertThat(inbox.retainPages(WINDOW_BYTES)).isTrue();
    List<Page> pages = IntStream.range(1, 100).mapToObj(InboxTest::createPage).toList();
    pages.forEach(page -> inbox.addPage(SENDER, page));
    inbox.setTotal(pages.stream().map(PageTotal::of).reduce(PageTotal.ZERO, PageTotal::add));

    assertThat(inbox.openSharedReader(NO_WAITING).readPage()).isEqualTo(pages.getFirst());
    assertThat(readAll(inbox.openReplayingReader(NO_WAITING))).isEqualTo(pages);
    assertThat(readAll(inbox.openSharedReader(NO_WAITING))).isEqualTo(pages.subList(1, 99));
    assertThat(inbox.getMemoryBytes()).isLessThan(2 * WINDOW_BYTES);
    inbox.close();
  }

  @Test
  void pagesCannotBeRetainedOnceOneIsGone() {
    inbox.addPage(SENDER, createPage(1));
    inbox.openSharedReader(NO_WAITING).readPage();
    assertThat(inbox.retainPages(WINDOW_BYTES)).isFalse();
  }

  private static Page createPage(int value) {
    byte[] data = new byte[300];
    Arrays.fill(data, (byte) value);
    return new Page(value, Bytes.wrap(data));
  }

  private static List<Page> readAll(PageSource source) {
    return Stream.generate(source::readPage).takeWhile(Objects::nonNull).toList();
  }
}
