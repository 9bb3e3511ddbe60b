# Resident memory grew with 10,000 connections (not reproduced)

- **Found by:** [a run of 35 minutes](../many-connections.md).
- **Tried:** 170 s at 2,000 operations/s with about 6,000 connections, on three nodes of 1 GiB with 1 million accounts.
- **Result:** The busiest node grew from 899 to 926 MiB, and the others from 747 and 710 to 884 and 852 MiB. None exceeded its size, but the run was too short to show a plateau.
- **Fix and test:** None.
