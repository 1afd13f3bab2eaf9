# Messages that ended with the agent were counted nowhere

**Found by** the final check of release 0.5, by a model: 719 of 91,419 messages.

**Cause.** The counter ended with the process, and a crash also left no log.

**Fix.** Each forward writes the number of its undelivered messages to the state directory, and the next process logs and counts it.

| Option | Result |
| --- | --- |
| Save the messages | Not built. A restart could not tell which of them had left, unless each send waited for a sync |
| Save them only at a clean stop | Not built. The unseen ones could be saved, but a long one's end is in its client's kernel, and a backlog can take gigabytes of a router's flash within the 10 s of a stop. The usual stop is the end of a shift, after which a message would arrive hours late, and its 5 minutes have passed. A bounded file could still save a few short ones across a restart of seconds, so this is a choice, and no proof. The spool is the durable way |
| Sync each change | Not built. A client with one connection for each sample would wear out a router's flash |
| **Write each change, and sync every 3 s during a backlog, and at a stop** | Chosen. The page cache outlasts a crash of the process |

**Cost.** A crash misses the messages of its last 70 ms, a long one that was closed in its last second, and those in the listener's queue. A power loss misses 3 s more. A remote client with a backlog is counted although it may be open.

**Tests.** `messages_are_delivered_or_counted_at_the_agents_stop`, `messages_are_delivered_or_counted_at_the_agents_crash`.
