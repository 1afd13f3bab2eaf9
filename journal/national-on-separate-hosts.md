# A national fleet on separate hosts

## The question

Do the shipped programs hold `national` at full size (8,000 vehicles, 160,000 connections) on separate hosts, with 20 ms between two sites,
through a site's power loss and a partition between the sites?

One machine cannot answer it. On 32 vCPUs the largest valid run with the programs has 800 vehicles, and one with 1,200 is invalid. The full size passes every check
in virtual time, but a simulated node has no CPU limit, no kernel, no connector and no disk, so that says nothing about the surviving site's load.
Only separate hosts lose their unsynced writes, and go silent without a reset.

A plain UDP flow runs beside the load, because the hosts' network added 24 to 341 ms at p99.9 to earlier runs (`earlier-lab-runs.md`).
