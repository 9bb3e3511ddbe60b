package dev.muro.types;

import org.jspecify.annotations.Nullable;

/** The {@code search_path} of one call of a routine with that SET clause. Not thread-safe. */
public final class RoutineSearchPath {
  private String text;

  /** The last result of {@link #getPath}, which is valid for {@link #roleName}. */
  private @Nullable SearchPath path;

  private String roleName = "";

  public RoutineSearchPath(String text) {
    this.text = text;
  }

  public String getText() {
    return text;
  }

  /** Returns the parsed text, in which {@code $user} denotes {@code currentRoleName}. */
  SearchPath getPath(String currentRoleName) {
    if (path == null || !roleName.equals(currentRoleName)) {
      path = SearchPath.parse(text, currentRoleName);
      roleName = currentRoleName;
    }
    return path;
  }

  public void setText(String newText) {
    path = SearchPath.parse(newText, roleName);
    text = newText;
  }

  /** Returns an action that undoes the calls of {@link #setText} from now on. */
  public Runnable createUndoAction() {
    String savedText = text;
    return () -> setText(savedText);
  }
}
