package dev.muro.engine.transaction;

import java.util.ArrayList;
import java.util.List;

/** What one attempt of a transaction gives back if it is replayed, such as sequence values. */
final class ReplayActions {
  /** Later actions are dropped, and the attempt's sequence values then remain a gap. */
  private static final int MAX_ACTION_COUNT = 8192;

  private final List<Runnable> actions = new ArrayList<>(0);

  void addAction(Runnable action) {
    if (actions.size() < MAX_ACTION_COUNT) {
      actions.add(action);
    }
  }

  int getActionCount() {
    return actions.size();
  }

  /** Runs and removes the actions from {@code firstIndex} on, the last one first. */
  void runActions(int firstIndex) {
    while (actions.size() > firstIndex) {
      actions.removeLast().run();
    }
  }
}
