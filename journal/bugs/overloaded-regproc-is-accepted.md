# An overloaded name is accepted as `regproc`

- **Found by:** the tester of clients.
- **Symptom:** `'charge'::regproc` names one of several overloads. PostgreSQL gives 42725.
- **Cause:** `ObjectIndex` keeps one OID per name.
- **State:** Open, and not attempted. A fix must also print such a function's name with its schema.
- **Test:** `OpenDifferenceTest.overloadedNameIsNoRegproc`, an expected failure.
