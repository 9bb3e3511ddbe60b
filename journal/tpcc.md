# TPC-C on one node

## Setup

The standard's schema with all its foreign keys, and its five transactions in their standard mix, from a small JDBC client: one statement per round trip, batches for the order lines, no think time.
2 warehouses, 8 terminals, `SERIALIZABLE`, and retries after 40001. The server had two cores of a shared, loaded machine. This is no audited benchmark, and not BenchBase.

## Results

One run each.

| Server | Transactions/s | Retries per transaction | Delivery |
|---|---|---|---|
| PostgreSQL 15 | 298 | 6.0 | |
| Muro, `new_order` clustered under its order | 52 | 0.04 | 1,450 ms |
| Muro, `new_order` in its own key order | 200 | 0.02 | 149 ms |

## The largest gap

`new_order` was stored under its order, and the order under its customer. The oldest new order of a district was therefore found through the orders' index,
[past all delivered orders](bugs/range-reads-childless-parents.md). That range was also locked, which blocked the inserts of new orders.

| Option | Verdict |
|---|---|
| Leave a table unclustered if its primary key is its foreign key, an ancestor is not stored in key order, and the key begins with the root's | Chosen. Its ranges can still be placed with their warehouse. |
| Leave every one-to-one grandchild unclustered | An account's details would leave their customer's site. |
| Give such tables a global index on their key | Every insert and delete would write a second, possibly distant entry. |
