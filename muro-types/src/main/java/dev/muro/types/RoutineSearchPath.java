package dev.muro.types;

/** The {@code search_path} of one call of a routine with that SET clause. Not thread-safe. */
public final class RoutineSearchPath {
  private String text;
  private SearchPath path;

  /** Creates the value {@code text}, whose parsed form is {@code path}. */
  public RoutineSearchPath(String text, SearchPath path) {
    this.text = text;
    this.path = path;
  }

  public String getText() {
    return text;
  }

  public SearchPath getPath() {
    return path;
  }

  public void setText(String newText) {
    path = SearchPath.parse(newText);
    text = newText;
  }

  /** Returns an action that undoes the calls of {@link #setText} from now on. */
  public Runnable createUndoAction() {
    String savedText = text;
    return () -> setText(savedText);
  }
}
