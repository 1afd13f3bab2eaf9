# The event history

## Problem

With both modems dead for 15 s, no process logged anything. Stalls lived in the agent's memory, five at most, and had no cause.
Apart from the tests' results, the choices below rest on reasoning: the rejected options were not built or measured.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Database | SQLite without extensions. It has a hard size limit, returns errors for a damaged file, and operators can read it | redb: no C code, but expiry, shares and indexes would be ours to write |
| Delivery | The receiver's cursors say what is missing | A delivered mark on the vehicle: a flash write for each acknowledgment, and a lost gateway loses what it has acknowledged |
| Cluster | Every node stores everything, and receives each record once | Two copies and queries to all nodes: less disk, but an answer depends on which nodes are up |
| Writes | A buffer, a token bucket, and a connection that closes when idle | A thread and an open file for each history: a load generator runs thousands of agents in one process |
| A stall across a crash | Each process records the interval that it saw, and a reader joins overlaps | A liveness mark on the vehicle's flash each second |
| Clock | Time since boot, dated by a gateway's answer | The vehicle's system clock, which may start in 1970 and step |
| Feed age | A step function whose levels double from 0.5 s, and the stalls | A sample every 10 s: 8,640 records a day for each vehicle |

## Traps

- The class in a `control` request becomes the default of the gateway's whole connection. Events therefore name their class in their own messages.
- A dying link first looks slow, and then the backlog's delivery does. A condition is a cause only if it lasts 1.5 s, or is the longest.
- Every class may use a backup link when no regular one works. The sender resets its stream as soon as no regular link's answers are timely.

## A gateway's crash was recorded as the failure of every link

A link's state was that of its route to the gateway in use. After a crash, both links were `failed` for 1.8 to 2.5 s, while the standby answered on them.

| Option | Result |
| --- | --- |
| Describe a link by its best route to any gateway | Not built: an idle standby's route stays healthy long after its link has died |
| Record a failure only once it has lasted 5 s | Not built: it hides every short outage |
| Keep the link `suspect` until its gateway answers on another link, or the standby fails on this one too | Kept. A real failure appears one sample later, or in a total outage when the standby's probe fails |

Without a standby, a silent gateway and silent links give the vehicle the same packets. The event then says what was measured: "no answer from the gateway".

Copying a whole history to a new gateway was measured to write 43 times its size. It happens once for each gateway, and is not reduced.
