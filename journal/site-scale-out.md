# Scale-out of a site

## Question

Does a site of one-core machines serve more as it grows? The aim is 20,400 operations/s on 12 machines and 61,200 on 24, with a region of the real size.

One machine cannot answer this. Cold JVMs that share cores spend their time compiling: at 3 × 8 nodes, 2,400 operations/s saturated six cores. And most
reads of a large site hop to another node, whose cost on loopback says little about a network.

The smallest setup has one site of 6, 12 or 24 one-core machines, and two sites of four two-core machines for its followers. Each site has 732,000 accounts.

## First result

[The earlier measurements](measurements-before-0.6.0.md#sites-of-many-small-machines) have the figures. All three sizes collapsed at 20,400/s; their best 5 s were 4,500, 8,500 and 12,900/s.
Warm, 12 and 24 machines then served 400/s each without a miss. So throughput doubled with the machines, at a quarter of the aim. 61,200/s was not tried.

| Cause | Evidence |
|---|---|
| The network's cost per packet | At 400/s a machine handled 4,700 packets a second and was about 70% busy, of which its node took 28 points. The rest is about 90 µs per packet. |
| One node decides | Each client connection soon waits for the slowest leader. With 24 machines, the first had no idle time while most were a third to a half idle. |
| The first node of a site has the most work | It had 13 replicas, and 14 others had one: it keeps the copies of unsplit regions and global indexes. It also got about 850 packets a second more than the others, which equals the reads of `products`, whose read lease it holds. |
| Compilation | Seven minutes after the start, the optimizing compiler took 29% of a saturated node's CPU time, as much as its node loop. |

The roofline on this network is 12 packets per operation at 90 µs, so about 950 operations/s per core if the node itself took no time. The aim of 1,700 needs fewer packets or a cheaper network.

## The hop

Four of a read's six packet transfers belong to its hop.

| Option | Verdict |
|---|---|
| Batch the calls | Not built. They already share a flush, but at the peak a gateway of 24 calls each leader only 30 times a second. |
| Mirror every group on every node | Not built. Each write would cost 23 polls, and there are only 7.5 reads per write. |
| **Mirror groups without writes on every node** | Chosen. `products` was read 35 to 75 times a second per node, below the threshold of 100, and only four nodes could mirror it. |
| **Keep the call connection of a slow peer** | Chosen, and not timed. It was closed after 0.5 s, so an overloaded node got a TLS handshake from each node of its site. |

With seven local nodes at 2,400/s, a read statement now makes 0.95 hops and 0.10 mirror hits. An earlier run with eight nodes had 1.07 and none; the number of nodes
explains 0.02 of that. **So the hop is neither rare nor cheaper.** Only clients that connect to the node with their rows would avoid it.

## Second question

After those two changes: does a site of six machines carry a quiet site's 830 operations/s, and which size carries 20,400/s on this network? Both must hold before 41 sites are tried.
The candidates are 24 machines of one core, as before, and 24 of two cores.

Neither held, so 41 sites were not tried. These machines lost up to 74% of their time to the hypervisor, and a TCP connection within the site of two-core machines took 33 ms to open. The
run therefore says nothing about the two changes: the collapsed sites read too slowly to start a mirror.

It did show that a cold site of six one-core machines misses at 830/s. Right after the load, the compilers took 14 to 50% of each core. I compared their options on 3 × 3 pinned
local nodes, one per option and site, in one run: a load, then three minutes at 140/s per node.

| Options | Compilers' CPU time, s |
|---|---|
| `CompileThresholdScaling=0.05`, the default | 31, 46, 56 |
| The JVM's own thresholds | 15, 23, 29 |
| The quick compiler only | 5, 5, 5 |

The nodes had between 0 and 14 replicas, so their costs per operation are not comparable, and the default is unchanged.

## Third question

What does a packet cost on these machines without Muro, and what changes that cost: the rate, the number of connections, the receiver's scheduling policy, or
a thread that keeps the core from halting? An echo server on one core and a client on four answer that. Loopback has no such tunnel.

| Requests/s | Connections | The server | Its machine's CPU, without steal | Packets received; sent |
|---|---|---|---|---|
| 2,000 | 8 | Normal, real-time or batch policy | 39, 41, 36% | 2,400; 2,000 |
| 2,000 | 8 | Sleeps 2 ms after each poll | 27% | 2,300; 1,900 |
| 2,000 | 200 | Real-time | 51% | 3,800; 2,000 |
| 6,000 | 64 | Any of these | 54 to 57% | 7,000; 5,900 |
| 20,000 | 200 | Real-time; sleeping | 77; 71% | 25,000; 20,000 |

Each row is one run of 4 s. **My model of 90 µs per packet was wrong.** That is the price of a packet that travels alone. The tunnel batches the packets of one pair of machines, and a
packet in a batch costs about 5 µs. So a busy flow is cheap, and traffic spread thinly over many peers is expensive. A rarely used connection adds a bare acknowledgement to each answer.

## Fourth question

With the allocator's later fixes and the warm-up of the code, what limits a site of 24 one-core machines, and which messages does a node send per operation? Does a quiet site of five
carry 830/s? The setup has sites of 24, 12, 12 and 5 machines, and a generator each.

The site of 24 still collapsed, at 9,800/s. This run's answers were not checked. All 24 machines were saturated now, so the first node is no longer the limit.

| A machine of that site | Tunnel and kernel | Steal | Compilers | Node loop | Session loop | Packets received/s |
|---|---|---|---|---|---|---|
| Idle | 8% | 0 to 7% | | 4% | | 300 |
| At 35 operations/s | 14% | 0 to 15% | 5 to 10% | 6% | 2% | 600 |
| Overloaded, answering 250/s | 30% | 20% | 17% | 15% | 8% | 2,200 |

Steal of 20% at saturation suggests that the host's own work for a machine counts against its one core. Eight minutes after the start, the compilers had still not finished.
The site of five carried 830/s, with misses in its first 45 s. An emulator's host received 7,500 packets a second from an idle cluster, and 13,000 at 830/s.

## Fifth question

Which collector and compiler options suit one core? The 48 equal machines of one site get four sets of options, in one run. And which shape of a site carries 20,400/s:
48 × 1, 12 × 2 or 6 × 4 cores? They are three sites of one cluster, and hot in turn.

| Options, twelve machines each, at about 200 operations/s per machine | Both loops, share of a core | Compilers |
|---|---|---|
| ZGC and early compilation, the default | 17 to 21% | 5 to 14% |
| The serial collector | 16 to 20% | 6 to 14% |
| The same with the JVM's own thresholds | 18 to 28% | 8 to 14% |
| The same with the quick compiler only | 28 to 33% | 0 |

The defaults stay: the quick compiler's code costs what it saves, and for good, and the serial collector paused for up to 450 ms.

| Site | Offered | Answered | Missed |
|---|---|---|---|
| 48 × 1 | 9,600/s | 9,100 to 10,000/s, saturated | 15%, mostly in one stall of 30 s |
| 12 × 2 | 20,400/s | 13,000 to 17,000/s, saturated | 15% |
| 6 × 4 | 20,400/s | All, with half of the cores idle; 27,400/s from a backlog | 1.3%, after a dip of 20 s |

Every answer was right. Idle polling was off. **48 one-core machines serve no more than 24.** With 47 peers no two packets share a batch, and the tunnel takes 35% of the core at 200 operations/s.
On 6 × 4, mirrors answered 84% of the rounds. Two other causes showed:

| Cause | Evidence | Change |
|---|---|---|
| A thread at idle priority delays a safepoint while a compiler or a compaction has the core | 0.5 to 0.9 s many times, and once 4.5 s, which cost the node its leases | Such threads get batch priority while there is a competitor |
| A lookup of a hint timed out after 40 ms, and then asked four more nodes and the index | 2,900 lookups/s at 9,600 operations/s | Its owner gets 250 ms |

## Sixth question

With those changes, does throughput grow from 3 to 8 machines of four cores, and from 12 to 24 of two, and does one of them carry the peak without a miss? And which requests did
the site of 48 send during its stall, 2,400 a second from each node? A cut of 4 s should show them; it did not on two local nodes.

Both 8 × 4 and 24 × 2 carried the peak without a miss, so throughput grows from 12 to 24 machines of two cores. The run of 3 × 4 was stopped before its peak. These were other machines, and the
generator had twice the connections, since its pool of reads assumes 25 ms each. So the gain of either change alone is not known. Safepoints above 0.1 s fell from 171 to 15, the longest
from 4.5 to 0.6 s; the first count includes the serial collector's pauses and has ten times the one-core nodes. The remaining long ones were on one core, where the compilers now get batch priority too.

During the cut, each node repeated its reads 1,700 times a second: every blocked session asked a voter each 60 ms. Now one call per group and 50 ms does so. Whether that caused the stall of
30 s or only accompanied it is not known.
