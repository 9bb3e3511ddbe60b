# The service cannot read its configuration

- **Found by:** the tester of applications.
- **Symptom:** On the host that ran `cluster configure`, a node under systemd exited with "Permission denied".
- **Cause:** The installation's steps gave the host's directory to the service, but not the right to enter its parent.
- **Fix:** They now do. The password and the keys below that parent have mode 0600.
- **Test:** None; the steps need root.
