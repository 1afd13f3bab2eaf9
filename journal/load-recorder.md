# The load recorder is part of the tests

**Problem.** The [final check of release 0.5](final-check.md) could not be repeated, because its scripts were discarded. A later independent check, by a model, wrote them again on a harness of its own.
`tests/known_issues/recorder` is a new implementation of that method on the tunnel's testbed.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What may CI assert? | Rules that use only the order of events. A write is recorded before its system call and a read after it, all on one event loop | The earlier slack of 0.1 to 0.3 s for a false end of file and a resumption after a crash, which a loaded host exceeds |
| When is an end of file after a reset excused? | If a write on that socket has taken the reset, which is then not `EPIPE` | Any error within 0.1 s |
| When does a run end? | Once every upload has ended, and every message has arrived or is counted | A fixed wait |
| Which lost messages must be counted? | Those of each agent's last process. Half of the agents never restart | An ending process's too: no client knows whether it had accepted the connection |
| Where are defects planted? | In a computed record | A real record without faults, which passes the rules of timing only on an idle host |
| How are faults drawn? | Each loop shuffles all of its kinds, and waits for a busy daemon | Independent draws that skip a busy daemon, so that a short run misses kinds |
| How is a gateway overloaded? | A quota in a control group, relative to its measured use, with a period of about 10 ms | More load, which the recorder's one thread cannot generate |
| How does a run show that a renewed certificate is used? | The first one expires during the run. It lasts two days at least, so it is overdue from the start, and the server starts late | A certificate that becomes due during the run, which would stay valid for 16 hours |
| When does a message wait? | While its whole forward delivers nothing, since it queues behind earlier ones. Of 212 waits after outages in one run, 24 messages remained, at about 1.1 times the bound | Each message's own first byte, which counts the time that a backlog takes to drain |

**Limits.** The agent counts a message in doubt that may have arrived, so its count can hide an uncounted loss of the same forward. The tunnel's route follows connector faults at once, as an ideal VRRP would.
The earlier harness could also take an interface down, run clients on another host, and run a directed sequence. Directed cases belong in `checks/`.

**Cost.** CI's case takes 100 s beside the other checks, with about 3,200 connections and 100 faults.

**Tests.** `test_record_under_faults`, and `test_planted_defect_is_reported` with 47 defects.
