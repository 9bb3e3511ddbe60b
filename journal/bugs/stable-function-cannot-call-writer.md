# A stable function cannot call a writing one (open)

- **Found by** a reviewer of the code, and confirmed against PostgreSQL, which allows it. Muro fails with 0A000 and writes nothing.
- **Cause:** A statement of a non-volatile routine is refused if it may write through another routine.
- **Fix:** Not tried. Plans evaluate a stable call once for many rows, or for rows that nobody reads, so the number of writes would silently differ from PostgreSQL's. Declare the function `VOLATILE`.
- **Test:** `OpenDifferenceTest.stableFunctionCallsAWritingOne`, an expected failure.
