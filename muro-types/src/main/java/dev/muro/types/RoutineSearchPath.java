package dev.muro.types;

/** The {@code search_path} of one call of a routine with that SET clause. Not thread-safe. */
public final class RoutineSearchPath {
  private String text;

  public RoutineSearchPath(String text) {
    this.text = text;
  }

  public String getText() {
    return text;
  }

  public void setText(String newText) {
    text = newText;
  }
}
