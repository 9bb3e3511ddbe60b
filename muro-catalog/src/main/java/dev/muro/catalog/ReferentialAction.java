package dev.muro.catalog;

/** What a foreign key does when a key that it references is deleted or changed. */
public enum ReferentialAction {
  NO_ACTION("a"),
  /** As {@link #NO_ACTION}, but no other row can take over the key. */
  RESTRICT("r"),
  CASCADE("c"),
  SET_NULL("n"),
  SET_DEFAULT("d");

  private final String catalogCode;

  ReferentialAction(String catalogCode) {
    this.catalogCode = catalogCode;
  }

  /** Returns the value of {@code pg_constraint.confdeltype}. */
  public String getCatalogCode() {
    return catalogCode;
  }

  public boolean changesRows() {
    return this != NO_ACTION && this != RESTRICT;
  }
}
