# The console does not mark incomplete or outdated data (open)

- **Found by:** an operator's trial of the console.
- **Symptom:** During a partition, Sessions and Statements silently omit the nodes that do not answer. At a cut-off node, Tables shows old leaders beside a fresh time.
- **Cause:** These replies name neither the nodes that answered nor the age of the layout.
- **Fix:** Not attempted.
- **Test:** `OpenOutageBugsTest.consoleNamesTheNodesWhoseSessionsAreMissing`, for Sessions only.
