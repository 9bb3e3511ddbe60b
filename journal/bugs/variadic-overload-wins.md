# A variadic overload won wrongly

- **Found by:** the tester of public reports.
- **Symptom:** beside `f(numeric)`, `f(10)` called `f(VARIADIC numeric[])`, and `f(10.5)` got 42725. Overloads for two composite types were ambiguous.
- **Cause:** the packed array counted as an exact match. Only the kinds of types were compared.
- **Fix:** each element is scored, the overload without an array wins a tie, and another enum or row type does not fit.
- **Test:** `CompositeValueTest`.
