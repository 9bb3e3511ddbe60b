# Infinite dates and timestamps

**Problem.** Open-ended periods commonly end at `'infinity'`, which got 0A000. In 0.4.0, `WHEN OTHERS` caught that error and undid a valid block.

## Representation

| Option | Assessment |
|---|---|
| A separate Java class (not built) | Every comparison, codec and cast of a value would need a second case. |
| The day after the last finite one (not built) | Arithmetic without a special case would give a plausible finite date. |
| `MIN` and `MAX` of each `java.time` class (chosen) | Comparisons, codecs and kernels are unchanged. Arithmetic without a special case fails its range check. |

The comparison with PostgreSQL in `InfiniteDateTimeTest` found one missed case, the cast to `timestamp`. It gave 22008, not a wrong value.

- Statistics count infinities beside the histogram. Inside it, one infinite row would distort the interpolation of its bucket.
- The allocator ignores them when it starts a slice at the latest time, since no later insert would reach that slice.
- `make_timestamptz` appended its zone to a literal, so the zone `'infinity'` would have become the result. It now resolves the zone.
- Two artifacts of PostgreSQL 15 are reproduced: `age` reads `infinity` as a day in 294277, and an unsigned overflow maps some Julian days below -32044 to valid dates.

## Cost for finite values

The token parser of 9b66d3fa took 500 ns for an ISO date and 1,260 to 2,140 ns for a timestamp in one run, which was slower than 0.4.0.
`CanonicalTimestamps` now reads the ISO forms of all three types. The table gives ns per call in three JVMs, each of which alternated the
versions on a shared, loaded machine and took the lower quartile of 101 rounds.

| Operation | 0.4.0 | Now |
|---|---|---|
| Parse a date | 317, 378, 313 | 29, 36, 30 |
| Parse a timestamp | 957, 939, 952 | 94, 93, 91 |
| Parse a timestamptz with an offset | 80, 114, 110 | 81, 113, 109 |
| Parse a timestamptz without one | 704, 748, 832 | 75, 73, 88 |
| Convert a timestamptz to microseconds and back | 15, 8, 13 | 16, 8, 15 |
| The same for a timestamp | 45, 40, 43 | 39, 35, 37 |
| Add an interval | 28, 35, 45 | 29, 36, 48 |
| Format a timestamptz | 116, 122, 123 | 116, 126, 125 |

A first version that matched a template per field was 25 ns slower than 0.4.0 for a timestamptz with an offset.

`COPY` of 100,000 rows with a date and three timestamps, on three nodes with emulated links, took 3.67 to 5.47 s in 0.4.0 (median 4.1) and now
takes 2.81 to 3.95 s (median 3.3), in eight alternating runs. That includes all other changes since 0.4.0.
