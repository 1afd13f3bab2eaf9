# The fleet view in a large cluster

## Problem

Four costs grew with the fleet times the nodes: the first poll of each connection returned the whole table, so did the store query at each start,
every poll scanned all rows for the node's own, and each status call scanned the nodes for each vehicle. Each row also held up to 32 gateway addresses.

## Options

| Option | Result |
| --- | --- |
| Two or three aggregators | Not built. Each node's page lists the whole fleet, so each node must receive every row once anyway. Aggregators would add an election and a hop, and send the fleet to every node themselves |
| Relay absent nodes' rows periodically | Not built. Each hop adds its transit to a row's times, so a copy would always look newer, and drift |
| **Own rows from each node; the others once for each connection, from one peer at a time** | A node receives each row once. It converges like the whole-table fetch, at a limited rate |

## Measurements

Gateways on four shared cores of a loaded machine, development builds, with a saved fleet of 8,000 offline vehicles (10.6 MB) and no agents. One run each, so only the bytes
and the memory are reliable. One node restarts without its state, and "peers sent" is all that the other nodes send in the next 25 s.

| 20 nodes | Before | First attempt | Final |
| --- | --- | --- | --- |
| Peers sent | 3,326 MB | 1,026 MB | 56 MB |
| Peak memory of the restarted node | 482 MiB | 83 MiB | 84 MiB |
| Its CPU time | 4.1 s | 2.1 s | 1.1 s |
| Peak memory at a cold start of all | 611 MiB | 135 MiB | 135 MiB |

The first two columns include exchanges that were still running after the cold start. Three nodes of c840116 and three new ones all listed the same nodes, and a restarted one all 800 vehicles.

## Wrong guess

The first attempt let peers return a node's own rows, which it needs after losing its disk. Each returned copy counted as a change, and went to every peer again: 11 GB with 64 nodes.
A copy of an own row is now ignored unless it is over a second newer.
