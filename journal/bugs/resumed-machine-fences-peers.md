# A resumed machine fenced the peers that had restarted meanwhile

**Found by** the tester of the disk fixes. The [fencing of replaced hosts](replaced-host-not-fenced.md) caused it.

**Symptom.** A node was paused with its boot clock stopped, and two others restarted. When it resumed, both exited.

**Cause.** By its boot clock, their previous processes had been alive a moment ago, so they seemed to overlap the new ones.

**Fix.** The age of such evidence includes time that only the wall clock shows, as a lease's does. A machine that resumes with both clocks behind is outside
the assumptions, and can still make a restarted peer exit once.

That let a forward step of the wall clock lift the fence of a replaced process. So a process is also fenced once another has run after this node
first heard of it, which needs only the order of two local events.

**Test.** `ProcessRegistryTest`.
