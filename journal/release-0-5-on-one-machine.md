# Release 0.5 on one machine

Release builds without profile-guided optimization, on a 32-vCPU AMD EPYC virtual machine. Ages are the feed's p99, p99.9 and worst, in ms.

## A NAT's reboot, against release 0.4

`nat_reboot --tun` at full size, alternating, with commit 9504eb5d. A run is invalid if the generator lags by over 10 ms. No run of release 0.4 was valid, so there is no valid ratio.
The host withheld CPU time during the first pair: its vCPUs waited for 202 and 372 s, against 4 to 14 s later.

| Release | Generator's lag, ms | Stalls | Ages | Packets a second received | Cores; MiB |
| --- | --- | --- | --- | --- | --- |
| 0.4 | 344 | 182,903 | 6,422; 9,600; 17,311 | 468,000 | 10.0; 3,005 |
| 0.5 | 36 | 20,163 | 1,479; 2,983; 4,957 | 348,000 | 8.3; 2,254 |
| 0.4 | 66 | 9 | 82; 447; 1,337 | 356,000 | 7.5; 2,295 |
| 0.5 | 2 | 0 | 38; 81; 424 | 329,000 | 7.1; 1,973 |
| 0.4 | 30 | 2,948 | 274; 1,298; 3,174 | 358,000 | 7.5; 2,303 |
| 0.5 | 2 | 0 | 32; 81; 234 | 329,000 | 7.0; 1,980 |

## The programs

[The benchmarks](../docs/benchmarks.md#the-fleet) have `site_loss` and `saturated_upgrade`. `national --scale 0.1`, with 800 vehicles, ran during that first pair and was invalid, with a lag of 11.7 ms.
It had no stall and ages of 44, 107 and 326, against a goal of 100 for p99.9.

`node_faults --scale 0.25` with its three gateways first looked like a bug: status flows stopped at the crash for good. The two survivors need 22,500 descriptors each, and the machine allows 20,000.
A second run's logs show the gateways refusing streams for that reason, and a fourth gateway removes it. The first run's logs were not kept, and why only it never recovered is not known.

| Commit | Gateways | Ages | Failed checks |
| --- | --- | --- | --- |
| 9504eb5d | 3 | 54; 92; 208 | 2,292 stalls, 51,515 messages unread at the end, and the goals for p99 and reconnects |
| 4e5b312a | 3 | 63; 118; 283 | The goals for p99 and reconnects, which took 27.5 s |
| 4e5b312a | 4 | 37; 78; 233 | None |
