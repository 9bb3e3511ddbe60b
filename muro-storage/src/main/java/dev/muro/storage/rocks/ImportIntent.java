package dev.muro.storage.rocks;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.storage.StoreKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What an {@link SstImport} has yet to add to the store, one file per line. The line of a segment
 * also has the range of its extent.
 *
 * @param extents by the name of the segment's file
 */
record ImportIntent(List<String> tableFileNames, Map<String, Span> extents) {
  private static final HexFormat HEX = HexFormat.of();

  /**
   * Gives each segment the keys from the end of its predecessor, or from the start of its key space
   * in {@code clearedRanges}, so that a read between two segments does not need RocksDB.
   *
   * @param keyRanges the keys of each segment, by the name of its file
   */
  static ImportIntent create(
      List<String> tableFileNames, Map<String, Span> keyRanges, List<Span> clearedRanges) {
    List<Span> cleared = SpanSets.normalize(clearedRanges);
    List<String> names = new ArrayList<>(keyRanges.keySet());
    names.sort(Comparator.comparing(name -> requireNonNull(keyRanges.get(name)).start()));
    Map<String, Span> extents = new LinkedHashMap<>();
    Bytes position = Bytes.EMPTY;
    for (int index = 0; index < names.size(); index++) {
      Span keys = requireNonNull(keyRanges.get(names.get(index)));
      Span outer = SpanSets.findContaining(cleared, keys.start());
      Invariants.check(
          outer != null && outer.contains(keys) && position.compareTo(keys.start()) <= 0,
          "staged segment %s is outside the cleared ranges, or overlaps another",
          keys);
      Span bounds =
          requireNonNull(requireNonNull(outer).intersect(StoreKeys.getKeySpaceRange(keys.start())));
      Bytes end = bounds.end();
      if (index + 1 < names.size()) {
        end = Bytes.min(end, requireNonNull(keyRanges.get(names.get(index + 1))).start());
      }
      Bytes start = Bytes.max(position, bounds.start());
      position = Bytes.max(end, keys.end());
      extents.put(names.get(index), new Span(start, position));
    }
    return new ImportIntent(tableFileNames, extents);
  }

  static ImportIntent parse(String text) {
    ImportIntent intent = new ImportIntent(new ArrayList<>(), new LinkedHashMap<>());
    for (String line : text.lines().toList()) {
      String[] fields = line.split(" ", -1);
      if (fields.length == 1) {
        intent.tableFileNames.add(line);
      } else {
        intent.extents.put(
            fields[0],
            new Span(Bytes.wrap(HEX.parseHex(fields[1])), Bytes.wrap(HEX.parseHex(fields[2]))));
      }
    }
    return intent;
  }

  String format() {
    List<String> lines = new ArrayList<>(tableFileNames);
    extents.forEach(
        (name, range) ->
            lines.add(
                String.join(
                    " ",
                    name,
                    HEX.formatHex(range.start().unwrap()),
                    HEX.formatHex(range.end().unwrap()))));
    return String.join("\n", lines);
  }

  List<String> listFileNames() {
    return Stream.concat(tableFileNames.stream(), extents.keySet().stream()).toList();
  }
}
