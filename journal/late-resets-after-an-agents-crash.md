# Resets after an agent's crash came late, or not at all

Independent checks of load and of recorded histories, by models, found two cases.

**A loop of crashes.** After more than eight within 2 s, the dead processes' connections stayed open until the idle timeout. A gateway took no new
process for a restart beyond eight for one certificate, so that a fleet with a shared certificate does not ping itself, and the dead ones counted.
It now counts only processes whose liveness check is not pending, and tracks up to 512 in all. Test: `each_process_of_a_crash_loop_loses_its_connection`.

**A satellite link.** The service's reset took 8.2 s instead of 7: 1 s until the new process tells the old gateway, 5 s for its liveness check, and 2 s
in which a live process might attach again. The connector asks the old process for a report when the new one appears, so those 2 s now end at most 6 s
after that request. A live process with the same certificate that has not answered by then, and has no attachment, loses its stream up to 2 s sooner.
Test: `a_crashed_clients_stream_fails_with_its_last_attachment_if_that_ends_late`.

**No return (open).** A vehicle without power is as silent as one in an outage, which has to be survived for 5 minutes. ICMP errors are no proof, since a NAT sends them for a live vehicle too.
`crash_without_return` shows it.
