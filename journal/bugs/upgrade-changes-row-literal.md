# An upgrade swapped day and month in a view's row literal

- **Found by:** the tester of the operator's tools.
- **Symptom:** A view of 0c2ac4b6 with `'(01/03/2027,01/04/2027)'::period` had other rows after the upgrade.
- **Cause:** That release stored the literal as typed, and read it in the first field order that accepts it. The [fix of such literals](composite-literal-ignores-session.md) read stored ones in the default order.
- **Fix:** A stored row literal keeps the release's reading, and a dump spells that value out. New definitions store their values.
- **Test:** `EarlierDefinitionTest.storedViewKeepsTheFieldOrderOfItsRowLiteral`.
