package dev.muro.engine.slice;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.SliceState;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Span;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the states of a table's slices: it closes those that insertions have left behind, and
 * lets the one that receives them do without directory entries. See journal/whole-slices.md.
 *
 * @param profiles by slice, for the slices that have rows and are not closed
 * @param presentSlice the slice of the present time, or the last one
 * @param keepsPredictions whether few rows lie outside the ranges of a {@link KeyPrediction}. A
 *     slice that keeps its ranges closes without a pass over its rows
 */
record SliceClosing(
    TableDescriptor table,
    Map<Integer, SliceProfile> profiles,
    int presentSlice,
    boolean keepsPredictions) {
  /** A past slice whose newest row is this near its end is not the one that receives insertions. */
  private static final Duration MAX_FINAL_GAP = Duration.ofDays(1);

  LayoutChange.Fragment chooseStates() {
    List<TableLayout.Slice> slices = table.layout().slices();
    int newest = presentSlice;
    while (newest > 0 && !profiles.containsKey(newest) && !slices.get(newest).isClosed()) {
      newest--;
    }
    int closedEnd = isFull(newest) ? newest + 1 : newest;
    int receivingSlice =
        closedEnd > newest || slices.get(newest).isClosed() ? presentSlice : newest;
    boolean areKeysAscending = areKeysAscending(newest);
    LayoutChange.Fragment change = LayoutChange.Fragment.of(table);
    for (int slice = 0; slice < slices.size(); slice++) {
      SliceState state = getState(slice);
      SliceProfile profile = profiles.get(slice);
      if (!state.isClosed()) {
        boolean keepsRanges = keepsPredictions && state.hasBoundedKeys();
        if (profile != null && slice < closedEnd) {
          state =
              profile.createClosedState(
                  areKeysAscending && !keepsRanges ? profile.keyRanges() : state.keyRanges());
        } else if (slice == receivingSlice) {
          state = areKeysAscending && !isCovering(state, profile) ? SliceState.PROBED : state;
        } else if (profile == null && !state.hasBoundedKeys()) {
          state = new SliceState(false, state.omitsOrderIndexes(), null);
        }
      }
      change = change.withSliceState(slices.get(slice).lowerBound(), state);
    }
    return change;
  }

  /** Returns whether {@code state} covers the keys of {@code profile}, and all higher ones. */
  private static boolean isCovering(SliceState state, @Nullable SliceProfile profile) {
    return state.keyRanges() != null
        && !state.hasBoundedKeys()
        && !state.omitsOrderIndexes()
        && (profile == null
            || state.coversKeysOf(new SliceState(false, false, profile.keyRanges())));
  }

  private SliceState getState(int slice) {
    SliceState state = table.layout().slices().get(slice).state();
    return state == null ? SliceState.LISTED : state;
  }

  private boolean isFull(int slice) {
    SliceProfile profile = profiles.get(slice);
    if (profile == null || slice == presentSlice) {
      return false;
    }
    if (slice == 0
        && getState(slice).coversAllKeys()
        && Months.toDateTime(profile.maxValue()) != null) {
      // This is the history of a table that was sliced late, which is cut once it is closed.
      return true;
    }
    LocalDateTime last = Months.toDateTime(profile.maxValue());
    LocalDateTime end = Months.decodeBound(table.layout().getSliceValues(slice).end());
    return last != null && end != null && !last.plus(MAX_FINAL_GAP).isBefore(end);
  }

  private boolean areKeysAscending(int newest) {
    List<List<Span>> rangesBySlice = new ArrayList<>();
    for (int slice = 0; slice <= newest; slice++) {
      SliceProfile profile = profiles.get(slice);
      SliceState state = getState(slice);
      @Nullable List<Span> ranges = profile != null ? profile.keyRanges() : state.keyRanges();
      if (state.isClosed() && ranges == null) {
        return false;
      }
      if (profile != null || state.isClosed()) {
        rangesBySlice.add(requireNonNull(ranges));
      }
    }
    return SliceProfile.areKeysAscending(rangesBySlice);
  }
}
