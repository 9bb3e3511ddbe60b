# A forced move could leave one copy

- **Found by:** the tester of the operator's tools.
- **Symptom:** In one site of three nodes, `CALL muro.move_group(2, 'hq', 'hq')` deleted two copies, and the allocator added none.
  The loss of one disk then lost the table.
- **Cause:** Only the rule that a majority survives a site bounded the number of voters, and it is off below three sites.
- **Fix:** `SiteRule`, which both the procedures and the group's leader apply, demands three voters, or all nodes of a smaller
  cluster. `RepairPlanner` adds the missing copies of a group that already has too few, also while the allocator is paused.
- **Cost:** Such a call now gets 22023.
- **Tests:** `SiteRuleTest`, `MissingCopiesTest`.
