# 10,000 connections for 30 minutes

Three nodes with two pinned cores each, and the client, on one separate 8-core virtual machine:

```sh
muro cluster start --dir D --sites 3 --cores-per-node 2
muro bench steady --dir D --connections 10000 --rate 7650 --seconds 2100
```

The cold start missed operations; the measured period missed none, and every answer was right. The p99 is the median of the 5 s windows in the five minutes before; sizes are one node's, in MiB.

| Minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 |
|---|---|---|---|---|---|---|---|
| Home read p99, ms | 4.4 | 3.8 | 3.2 | 4.3 | 3.3 | 11.4 | 4.4 |
| Home transfer p99, ms | 54 | 54 | 53 | 55 | 53 | 63 | 55 |
| Live heap | 186 | 154 | 158 | 180 | 148 | 190 | 186 |
| Resident | 2,293 | 2,506 | 2,630 | 2,816 | 2,911 | 3,000 | 3,095 |
| Log | 147 | 147 | 147 | 147 | 147 | 147 | 147 |
| Store | 304 | 419 | 618 | 844 | 909 | 1,100 | 1,216 |

The whole run's home read p99 was 18.5 ms. The cause of the slow minutes 25 to 30 is unknown.

Resident memory did not level off. The row cache becomes resident as it fills, and had reached 640 of its 655 MiB at the end. That explains
the last minutes' growth, but only a longer run can show the plateau. The store grew with 1.8 million transfers.

An earlier run at 5,100/s for 30 minutes had the same shape, with read p99s of 8.1, 4.4, 4.0, 3.2, 3.7 and 6.2 ms. The first attempt failed in the
client: with a platform thread per connection, it could not keep up on two cores.
