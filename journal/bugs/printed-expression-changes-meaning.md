# A printed expression had another meaning

- **Found by:** the tester of applications. The seeded test added the comparison of nested rows.
- **Symptom:** after a restore or `ALTER COLUMN TYPE`, `cents / 100::numeric` was an integer division, so checks accepted invalid rows and defaults were 0.
- **Cause:** numbers and NULL were printed without their types. A type change parsed a text without the implicit casts, under the session's path.
  Record comparisons and null tests were printed as those of row constructors, and some internal functions under their internal names.
- **Fix:** `ConstantSyntax` prints a constant's type unless its literal has it. A type change keeps the implicit casts, as PostgreSQL does, and
  uses an empty path. The arguments of users' functions keep their casts, so that a later overload does not capture them.
- **Rejected:** printing implicit casts in dumps too. The restored index would have explicit casts, and no longer match a query or a conflict target.
- **Test:** `ExpressionRoundTripTest`.
