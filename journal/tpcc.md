# TPC-C on one node

## Setup

The standard's schema with all its foreign keys, and its five transactions in their standard mix, from a small JDBC client: one statement per round trip, batches for the order lines, no think time.
2 warehouses, 8 terminals, `SERIALIZABLE`, and retries after 40001. The server had two cores of a shared, loaded machine. This is no audited benchmark, and not BenchBase.

## Results

One run each, around cf9e656c:

| Server | Transactions/s | Retries per transaction | Delivery |
|---|---|---|---|
| PostgreSQL 15 | 298 | 6.0 | |
| Muro, `new_order` clustered under its order | 52 | 0.04 | 1,450 ms |
| Muro, `new_order` in its own key order | 200 | 0.02 | 149 ms |

Three alternated runs of 20 s just before 8db19cd5, with a warm JVM, varied with the machine's load:

| Server | Transactions/s | Retries per transaction |
|---|---|---|
| PostgreSQL 15 | 250, 174, 638 | 6.1, 5.9, 1.6 |
| Muro | 268, 289, 364 | 0.02 |

What remains is the latency of a statement after the first write: each locked read passes through the node loop and takes about 1 ms. No method stands out in the profile.

## The largest gap

`new_order` was stored under its order, and the order under its customer. The oldest new order of a district was therefore found through the orders' index,
[past all delivered orders](bugs/range-reads-childless-parents.md). That range was also locked, which blocked the inserts of new orders.

| Option | Verdict |
|---|---|
| Leave a table unclustered if its primary key is its foreign key, an ancestor is not stored in key order, and the key begins with the root's | Chosen. Its ranges can still be placed with their warehouse. |
| Leave every one-to-one grandchild unclustered | An account's details would leave their customer's site. |
| Give such tables a global index on their key | Every insert and delete would write a second, possibly distant entry. |
