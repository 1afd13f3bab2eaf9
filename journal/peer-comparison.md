# Comparing with peers fairly

The targets are ratios to noq, tquic and kernel MPTCP. A ratio means something only if the peer is tuned as
well as a careful user would tune it, and if nothing but the transport differs between the runs.

## One workload

Each stack implements a small interface (connect, open a stream of a class, send a frame with a deadline).
The senders, the verifying receiver and the metrics are written once. Each run is a process with client,
emulator and server, so both ends share a clock, and a peer's panic costs one run. The links lose nothing
during the first 3 s, so that a lost handshake packet does not decide a result.

## MPTCP on the same emulator

A second emulator driver for IP packets would have meant a second implementation of timing and NAT. A plain
IP-in-UDP tunnel would have cost MPTCP 28 bytes a packet and hidden it from the NAT. The tunnel instead drops
the IP header and the TCP ports, checksum and urgent pointer, which are exactly 28 bytes, and rebuilds them from
the outer addresses. MPTCP reaches 89% of two 20 Mbit/s links at 3% loss through it. After a rebinding it never
recovers, since neither kernel opens a new subflow.

## Choosing settings

No setting of a peer is good in every case, so each case searches all of them: 12 for noq, 12 for tquic and 8
for MPTCP. Every setting gets one shorter run, the best three for each metric get three more, and the winners
run on seeds that the search did not see. Choosing the best of the reported runs would have rewarded luck.
Where two metrics have different winners, both are reported. The search is noisy where a metric rests on one
sample, so the winner is a good setting and not provably the best.

noq's failover (F1, worst age, median of three runs) depended on details of the application:

| Application | Best setting's worst age |
| --- | --- |
| No path timeout (the default) | never recovers |
| Path timeout, pings from both sides, path reopened at once | 499 ms |
| The same with a 2 ms maximum ACK delay | 546 ms |
| The same, reopening after 500 ms | 291 ms |

The timeout cannot be below three probe timeouts, and the data in flight is resent after three more, so the
ACK delay looked like the cause. Alone it gained nothing. The second guess was that a new path's long initial
probe timeout lengthens the drain period. The source shows that this timer uses only the abandoned path's RTT,
so the reason why waiting helps is unknown. The comparison uses the last row.

## tquic stalls beside a 650 ms link

In T1 every tquic setting fell to almost nothing. To rule out our event loop, `tquic_client` and `tquic_server`
1.6.0 downloaded 30 MB through `trenza emulate` with `--enable-multipath`:

| Links | Result |
| --- | --- |
| 20 Mbit/s at 30 ms | 13.1 s |
| The same, and 2 Mbit/s at 60 ms | 12.1 s |
| The same, and 2 Mbit/s at 650 ms | 15 MB after 38 s, with no packet lost |

So tquic's own tools also slow down severely, though less than with our loop and its 8 MiB windows.

The cause was found later. `INITIAL_CHAL_TIMEOUT` in tquic's `connection/path.rs` is 25 ms and doubles with each attempt, and a challenge that has timed out is forgotten,
so a response after 650 ms matches none of the early ones. With 1,000 ms, T1 reaches 19.2 Mbit/s with a gap of 8.7 ms. The stall says nothing about tquic's scheduler.

## Timing on a busy machine

A run at 40 Mbit/s costs a quarter of a core on the test machine, nearly all of it in context switches. With
compilers running beside 80 parallel runs, the emulator was over 10 ms late in nearly every run, and F3 read
38.9 ms instead of 32.8. `nice -n -10` did not prevent that, because the kernel groups processes by session. Real-time
priority (`chrt -r 1`) made it worse: F3 read 70 ms. A session of its own with `/proc/self/autogroup` at -20
removed the lag. The report names every row in which more than 0.1% of a run's packets were late.

## Benchmarks

noq gets an endpoint, a port and a single-threaded runtime for each worker, so that it shares no lock between
cores. With four workers it fell behind in S1 (83,000 of 100,000 records a second), and its backlog counted as
memory (139 KiB a connection against 101), so both stacks get six. That costs Trenza too: the fewer packets
a worker gets, the more of its time goes to waking up.

## Outliers in F1

With seed 2, commit 64ee3de exceeded F1's 65 ms in 23 of 48 runs, and the first release in none of 48. That looked like a regression, and is none.
On 1,000 other seeds, counting only runs without a late packet in the emulator, 41 of 709 runs exceeded it, and 41 of 752 on the release. The worst ages were 153 and 221 ms.
Probably a few more packets move one of that seed's losses to the moment of the failure, so one seed does not compare two builds.

## Mistakes in the harness

- The search first used 15 s pieces of the traces, which often held no outage. tquic's p99 age in C1 was 1,113 ms after
  one search and 2,109 ms after the next. Trace cases now search on whole runs (1,150 ms), but in C3 it still ranged from
  720 to 1,416 ms over the three searches. Against the best peer figure of any search, C4's p99 age and the agent's late
  frames in C1 are borderline or missed.
- At tquic's stream limit the video sender stopped for good, which made one run 100% late. It now loses one frame.
- The first recovery metric credited a full queue with an instant recovery; see `baseline.md`.
