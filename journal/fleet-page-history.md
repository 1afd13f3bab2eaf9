# The fleet page's history showed what nobody had measured

**Found by** an independent trial of the fleet page, by a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A link was green while its vehicle had no power | A state lasted until the agent's next event | Green and amber marks leave out the times in which no gateway heard the vehicle, or its agent did not run |
| A flapping link was green or red for minutes | Its events are limited to one a minute, and green marks covered short red ones | The time before an event with `skipped_count` is amber, and red is drawn last |
| Twenty short stalls hid a long one | The list had the newest | It has the newest 5 and the longest 15 |
| Link failures had no text on a phone or for a keyboard | They were tooltips | Two more lists |
| A stale page offered a dead gateway | It ignored `answering` | It offers those that last answered |
| A finished stall grew by 1.5 s after restarts | See below | |

Two mechanisms could prolong a finished stall; which of them the trial saw is unknown. A gateway dates the stalls in a report by the report's transit, so another gateway, or a restarted one, added a shifted copy,
and the listing took the union. It now ignores such copies. An agent that had sent a stall's end, but crashed before it stored that, was followed by a process that prolonged the stall. A measured end now outranks that version.

**Cost.** None measured.

**Test.** `fleet::page_history`, in Chromium; `a_delayed_report_does_not_prolong_a_stall`; `a_measured_end_replaces_one_that_a_restart_has_inferred`.
