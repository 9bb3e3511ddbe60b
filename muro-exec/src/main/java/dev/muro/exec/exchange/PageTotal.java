package dev.muro.exec.exchange;

/** A number of pages and of the rows in them. */
public record PageTotal(long pageCount, long rowCount) {
  public static final PageTotal ZERO = new PageTotal(0, 0);

  public static PageTotal of(Page page) {
    return new PageTotal(1, page.rowCount());
  }

  public PageTotal add(PageTotal other) {
    return new PageTotal(pageCount + other.pageCount, rowCount + other.rowCount);
  }
}
