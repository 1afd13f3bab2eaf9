# The simulated client's routing

## Problem

`explore` measured a routing that no program has. A review of the source, by a model, named three differences from the agent.

| Difference | Now |
| --- | --- |
| Connections were not movable, so a demotion took a feed's standby and gave it nothing | They allow supersession. The feeds then dial their own connection, and the other flows stay, like a direct service's |
| Each feed had its own route table | The feeds of one kind on one connection share one, like the streams of a forward. A random schedule has one feed of each kind |
| Nothing answered `replace_route` | The feeds dial around that gateway. While they share the standby's gateway, they dial a substitute, as the library does |

Moving the whole session instead would have needed a checker that excuses those closes. The checker is unchanged.

## Result

32 of the 10,000 schedules from seed 1510000000 failed before, and 32 after. The differences explained no failure of this range.

## What still differs

- A feed is a distributed stream that ends at the gateway. No connector, session request or relay is simulated.
- With `connection_layout = "per_flow"`, each feed has its own connection, as in a library program. The agent's feeds share one, so after a failover they need one handshake and not one each.
- Only scenarios with `movable_feeds = true` have this routing, as every random schedule does. The scenario files keep their client. With it in all of them, three tests of overloaded gateways failed in a build with other changes too, one with 2,112 stalls. That was not traced.
  A demotion there costs a handshake, as in the agent, and also leaves an idle connection that the agent would close.
  An independent check, by a model, then found one stall with that setting on busy gateways (seed 7005), and on four seeds with an upstream queue of 5 s, 112, 14, 102 and 32 instead of 7, 24, 136 and 16. One of those had 8 after the queue's end.
