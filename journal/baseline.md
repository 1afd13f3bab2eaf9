# The baseline

Commit **bb9e823** is the baseline: the first on which the library, the agent and the gateway run every case beside
the peers. Later versions are measured against it, alternately and with the commands of `docs/benchmarks.md`.

The machine was a shared 32-vCPU AMD EPYC virtual machine with compilers running, at a load average of 45 to 90.
The runs had scheduling priority and the emulator did not lag, but CPU figures under that load are up to twice
those of an idle machine: use the ratios.

## Emulated links

Median (worst) of five seeds; a missed target is bold. A slash separates a peer's best settings for the two figures.

| Case | Figure | Target | Library | Agent | noq | tquic | MPTCP |
| --- | --- | --- | --- | --- | --- | --- | --- |
| F1 | worst age, ms | 65 | 52.6 (52.6) | 52.8 (53.2) | 288 (295) | 133 (133) | 153 (236) |
| F2 | worst age, ms | 65 | 55.7 (56.5) | 56.4 (56.6) | 320 (441) | 111 (135) | 207 (237) / 1,323 (1,501) |
|  | longest gap, ms | 125 | 117 (143) | 94.8 (138) | 318 (333) | 105 (146) | 685 (1,705) / 818 (914) |
| F2-75 | worst age, ms | 65 | 54.4 (55.3) |  |  |  |  |
|  | longest gap, ms | 125 | 83.3 (85.0) |  |  |  |  |
| F3 | p99.9 age, ms | 40 | 35.8 (37.7) | 36.4 (37.1) | 83.9 (105) | 67.9 (69.0) | 209 (219) |
| F4 | p99.9 age, ms | 50 | 38.2 (39.1) | 39.5 (40.3) | 95.8 (107) / 110 (161) | 80.3 (84.4) / 366 (389) | 230 (236) / 432 (611) |
|  | rate, Mbit/s | 17 | 18.0 (17.9) | 18.0 (17.9) | 2.36 (2.30) / 9.3 (7.1) | 2.78 (2.68) / 18.5 (18.4) | 2.54 (2.53) / 17.8 (17.7) |
| F4-75 | p99.9 age, ms | 50 | 37.4 (38.4) |  |  |  |  |
|  | rate, Mbit/s | 17 | 17.9 (17.9) |  |  |  |  |
| T1 | rate, Mbit/s | 19 | 19.2 (19.1) | 20.5 (20.4) | 21.5 (21.4) / 19.2 (19.2) | 0.05 (0.05) / 0.05 (0.05) | 18.8 (18.1) / 17.9 (17.7) |
|  | longest gap, ms | 60 | 8.2 (13.2) | 8.6 (13.8) | 313 (367) / 231 (232) | 15,986 (15,988) / 15,984 (15,986) | 685 (803) / 708 (843) |
| T1-cell | rate, Mbit/s |  | 19.0 (18.9) | 18.9 (18.9) | 19.2 (19.2) | 19.2 (19.2) | 19.0 (19.0) |
| T2 | capacity, % | 90 | **78.9 (78.2)** | **87.7 (82.4)** | 32.4 (29.2) | 92.9 (92.6) | 89.3 (87.3) |
| T2-5 | capacity, % | 87 | **80.4 (74.2)** | 87.7 (80.3) | 14.8 (12.6) | 91.0 (90.7) | 86.8 (84.9) |
| C1 | p99 age, ms | 557 | 237 (1,699) | 406 (1,679) | 9,308 (10,739) / 5,449 (14,665) | 1,113 (2,891) | 3,255 (5,469) / 4,275 (4,327) |
|  | late frames, % | 3 | **3.4 (15.2)** | **6.7 (23.6)** | 7.3 (11.7) / 8.7 (12.7) | 6.1 (11.3) | 60.3 (78.5) / 57.6 (79.3) |
|  | rate, Mbit/s |  | 0.97 (0.72) | 1.01 (0.78) | 1.72 (1.53) / 1.68 (1.35) | 0.84 (0.78) | 1.50 (1.39) / 1.59 (1.24) |
| C2 | p99 age, ms | 596 | **1,087 (2,838)** | **723 (4,302)** | 3,315 (27,962) / 12,519 (27,439) | 2,796 (16,296) / 1,192 (14,166) | 3,260 (17,776) |
|  | late frames, % | 3.8 | **18.7 (43.7)** | **36.1 (81.7)** | 13.3 (36.7) / 13.4 (36.4) | 16.5 (37.4) / 7.7 (30.2) | 62.1 (93.3) |
|  | rate, Mbit/s |  | 0.54 (0.15) | 0.53 (0.16) | 0.87 (0.38) / 0.87 (0.39) | 0.25 (0.11) / 0.30 (0.15) | 0.78 (0.39) |
| C3 | p99 age, ms | 360 | 106 (214) | 130 (287) | 1,926 (13,635) / 1,988 (22,993) | 720 (1,535) | 2,547 (12,538) / 3,924 (never) |
|  | late frames, % | 1.20 | **1.40 (5.2)** | 0.0 (10.5) | 3.3 (9.7) / 4.7 (9.1) | 2.40 (3.5) | 33.6 (60.5) / 25.2 (63.2) |
|  | rate, Mbit/s |  | 4.1 (3.8) | 4.3 (4.0) | 5.0 (4.7) / 4.8 (3.8) | 5.0 (4.3) | 5.0 (3.5) / 4.7 (3.7) |
| C4 | p99 age, ms | 285 | 134 (787) | 179 (428) | 1,900 (1,954) | 570 (1,186) / 645 (3,751) | 2,329 (3,760) / 2,037 (4,509) |
|  | late frames, % | 0.03 | 0.0 (6.6) | 0.0 (1.47) | 5.0 (9.9) | 0.27 (3.4) / 0.07 (1.60) | 27.1 (31.8) / 31.7 (35.5) |
|  | rate, Mbit/s |  | 3.9 (3.5) | 4.1 (3.3) | 3.6 (3.1) | 3.2 (2.76) / 4.1 (3.4) | 4.4 (4.0) / 4.6 (3.7) |

At this commit the agent's video went through a TCP forward, without a deadline.

R1 took 52.9 (55.0) ms through the library, and 51.7 (57.0) ms after a port change. The peers' R1 figures at this commit
are void. The metric looked only 20, 100 and 500 ms ahead of each read, and a CUBIC sender's full queue kept delivering
through that, so tquic scored 0.1 ms although it stalled later. With every 100 ms of the next second checked (1b346b3),
Trenza took 51.4 ms, noq 113 and tquic 243; after a port change, 51.7, 49.6 and 74.7.

## CPU and memory

Median (worst) of three runs, alternating with noq.

| Case | Figure | Trenza | noq | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| S1 | KiB per connection, 4 paths | 9.16 (9.29) | 101 (103) | 0.09 | 10 KiB |
| S2 | µs per received packet | **26.3 (26.9)** | 58.2 (64.5) | 0.45 | ratio 0.25 |
| S3 | Gbit/s per core | **3.76 (3.66)** | 4.13 (3.50) | 0.91 | ratio 2 |
| S4 | full handshakes per second and core | **1,858 (1,821)** | 1,101 (1,040) | 1.69 | ratio 2 |
| S4-resumed | handshakes per second and core | 4,017 (3,635) | 1,451 (1,385) | 2.77 | |
| forward-1 | Gbit/s per gateway core | 3.79 (3.30) | | | |
| forward-5000 | gateway µs per record | 15.4 (17.8) | | | |
| agent | % of a core | **5.66 (5.66)** | | | 5 |
| agent | MiB | 11.9 (11.9) | | | 32 |

S3 is the noisiest: an earlier commit, ca7ae47, gave 7.04 Gbit/s beside noq's 4.59.

## What the misses showed

- **T2.** The first controller reached 91.9% but gave F4 an age of 106 ms. Its replacement (e7377ee) cut that to 38 ms,
  and then reached only 79 to 88% on real sockets, with runs as low as 50%. At 1b346b3 it reached 91.7%.
- **Late frames on traces.** The best peer is tquic's redundant scheduler, whose frames never wait for one stalled modem.
  On the two slowest pairs, Trenza's upload also gets only about 60% of noq's rate.
