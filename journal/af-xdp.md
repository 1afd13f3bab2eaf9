# AF_XDP

## Problem

With sockets, 42% of a worker's time at the peak's traffic is kernel time: 4.3 of 10.2 µs for each received
packet. The roofline promised 0.16 µs instead of 1.2 to receive, and 1.6 instead of 4 to send.

All runs below: the peak's traffic across a veth pair, 8-vCPU EPYC virtual machines, sockets and AF_XDP
alternately, three runs each. Cores of the node's process, user + kernel, medians.

## Reaching the owning worker

An AF_XDP socket receives only from the queue that it is bound to, and the card chooses the queue by address. With
four workers, three of four datagrams arrive at the wrong one.

| Option | 2 workers, 142,000 packets/s | 4 workers, 142,000 packets/s |
| --- | --- | --- |
| Sockets | 0.75 + 0.58 | 0.89 + 0.68 |
| The endpoint's existing handover | 1.07 + 0.31 | 1.38 + 0.39 |
| Sockets, second series | 0.70 + 0.57 | 0.84 + 0.62 |
| Mailboxes in the back end | 0.82 + 0.30 | 0.94 + 0.37 |

I expected the existing handover to be good enough, since it was already there. It made AF_XDP slower than sockets: 4.6 µs for each
datagram that changes workers. It parses the header twice, allocates, and delivers outside the receive batch, so the
owner's prefetching and wake-up moderation do not apply. The mailboxes deliver into the receive batch, and cost about 1 µs.

Not built: computing the steering hash in the XDP program, with one socket for each pair of worker and queue. It would save
that microsecond. It needs frame memory and a fill ring shared between workers, which the `xdp` crate does not offer.

## Libraries

| Job | Chosen | Rejected |
| --- | --- | --- |
| Rings and frame memory | `xdp`: Rust only | `xsk-rs` builds libxdp, a C library. `xdpilone` is under the EUPL |
| Loading and attaching | `aya`, given an ELF file that `object` writes at start | A compiled object file in the repository; raw `bpf` system calls |
| Headers and checksums | `etherparse` | |

The program is a list of 16-bit comparisons for each local address, so assembling it at start is shorter than a
map lookup would be.

## Next hops

- Answering to the source MAC address of received frames is wrong with asymmetric routes, and the sender is often not the
  worker that saw the frame.
- `bpf_fib_lookup` refuses unless forwarding is enabled on the interface.
- Chosen: netlink queries, cached for 0.5 s. The kernel neither resolves nor probes a neighbour that it never sends to, so
  the first message to each next hop in that time takes the socket.

## Surprises

- Behind veth or virtio, a local sender's UDP checksum is only the sum of the pseudo header, and XDP cannot see the offload flag.
  That value is accepted. QUIC authenticates the payload anyway.
- A gateway that restarted at once failed with `EBUSY`, because the kernel releases a dead process's queues in deferred work. The
  process test found it; binding now waits up to 2 s.
- The whole machine gains less than the kernel column suggests, since on veth the sender's core pays for the receive softirq and the
  copy into the frame.

## Why it is off by default

It saves about 10% of the node's CPU time in copy mode, where most of the remaining time is the protocol's. That does not pay for four capabilities
and a bypassed firewall on most gateways. Zero-copy mode on a real card was not measured.

## Method and figures of the finished back end

The lab runs the traffic of the fleet's peak across a veth pair:

```sh
cargo build --release -F trenza/xdp
ip netns add gateway; ip netns add fleet
queues="numrxqueues 4 numtxqueues 4"
ip -n gateway link add eth0 $queues type veth peer name eth0 $queues netns fleet
ip -n gateway address add 192.0.2.1/24 dev eth0; ip -n gateway link set eth0 up
ip -n fleet address add 192.0.2.2/24 dev eth0; ip -n fleet link set eth0 up
lab="target/release/trenza-lab hosts"
$lab prepare scenarios/hosts/capacity.toml --directory run --nodes 192.0.2.1:4433 --share-count 1 --scale 0.1 --start-delay-s 5
ip netns exec gateway $lab node --directory run --index 0 --workers 4 --xdp-interface eth0 &
ip netns exec fleet $lab fleet --directory run --index 0 --threads 4
wait; $lab check --directory run
```

CPU time for each received packet, with one sent for every 4.6 received. Median and range of three alternating runs on 8-vCPU AMD EPYC
virtual machines, in copy mode. The scenario was shortened to 32 s with a warm-up of 16 s.

| Workers and queues | Packets/s | Back end | User, µs | Kernel, µs | Whole machine, µs |
| --- | --- | --- | --- | --- | --- |
| 1 | 73,000 (`--scale 0.05`) | Sockets | 5.4 (5.2–5.9) | 4.2 (4.1–4.4) | 29.9 (29.1–30.0) |
| 1 | 73,000 | AF_XDP | 6.0 (5.9–6.2) | 2.4 (2.3–2.5) | 29.4 (28.5–29.9) |
| 4 | 142,000 | Sockets | 5.8 (5.8–6.1) | 4.8 (4.4–4.8) | 29.2 (28.2–29.3) |
| 4 | 142,000 | AF_XDP | 6.8 (6.7–7.1) | 2.6 (2.5–2.7) | 28.3 (27.9–28.8) |

The node needs 10 to 13% less CPU time. Its figures include verifying every byte and writing a record of each read. The whole machine's include the load
generator's 20 to 24 µs, whose lag made three of the six runs with four workers invalid. Every byte arrived in all of them. Physical network cards and zero-copy mode are not measured.
