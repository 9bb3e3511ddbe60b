# Payday on `small` against earlier releases

## Against 0.3.0

7 × 2 nodes on an idle 32-core machine; 0.3.0 and the newer commit alternately, three runs each. Latencies are in ms and **include** the network.
Every answer was right. Salaries apart, `plain` missed at most 0.0003%, and `mixed` at most 0.002%. The other sections were measured on 0.3.0 or earlier.

```sh
bin/muro cluster start --dir D --sites 7 --nodes-per-site 2 --cores-per-node 2
bin/muro bench payday --dir D --profile small --ids scattered --client-faults --transfer-form FORM --rate RATE \
  --history-rows 500000 --seconds 30 --min-warm-up-seconds 45 --max-warm-up-seconds 60
```

| | `plain`, 10,200/s: 0.3.0 | 7e01c42f | `mixed`, 2,000/s: 0.3.0 | dd50a7aa |
|---|---|---|---|---|
| Mean response time | 11.8, 9.8, 9.7 | 13.9, 9.7, 9.4 | 10.5, 10.7, 10.0 | 10.4, 11.4, 10.6 |
| Home read p50 | 0.7, 0.6, 0.5 | 0.6, 0.6, 0.5 | 0.7, 0.7, 0.7 | 0.7, 0.7, 0.8 |
| Home read p99 | 86, 44, 34 | 176, 21, 24 | 4.7, 4.8, 4.7 | 5.0, 11, 5.4 |
| Home transfer p50 | 39, 39, 39 | 39, 39, 39 | 40, 40, 40 | 40, 40, 40 |
| Interactive cross-region transfer p50 | 177, 170, 168 | **199, 197, 197** | 195, 196, 191 | 199, 197, 199 |
| CPU per operation over all nodes, µs | 1,023, 947, 778 | 964, 992, 801 | 2,471, 2,564, 2,602 | **2,724, 2,782, 2,872** |

An interactive transaction confirms its row counts, which can take another round.

## Against 0.2.0

7 × 2 nodes on an idle 32-core machine at 10,200/s; 0.2.0 and dab51666 alternately, three runs each. Only the newer nodes were pinned.
Latencies are in ms above the network baseline. Every answer was right.

```sh
bin/muro cluster start --dir D --sites 7 --nodes-per-site 2 --cores-per-node 2
bin/muro bench payday --dir D --profile small --ids scattered --history-rows 1000000 --seconds 30 \
  --min-warm-up-seconds 60 --max-warm-up-seconds 80
```

| | 0.2.0 | dab51666 |
|---|---|---|
| Home read p50 | 1.1, 0.9, 0.9 | 0.5, 0.5, 0.5 |
| **Home read p99** | 9.2, 6.2, 7.3 | **16, 133, 35** |
| Home transfer p50 | 3.4, 2.8, 2.9 | 2.1, 2.2, 2.1 |
| **Home transfer p99** | 16, 12, 14 | **24, 177, 45** |
| **Cross-region transfer p99** | 18, 13, 14 | **23, 205, 63** |
| CPU per operation over all nodes, µs | 1,188, 1,080, 1,087 | 554, 731, 701 |
| Convergence, s | 35, 30, 35 | 25, 25, 25 |
| **Load through head office, s** | 29, 26, 27 | **37, 32, 34** |

In these 30 s, a minute after the load, p99 is worse than that of 0.2.0 in every run. The cause is not known;
[the tail is worst in the first 10 s](payday-on-41-sites.md#the-tail-on-one-machine), before the peak.
