# Telling a crash from a tunnel

## Problem

Two minutes without coverage must close nothing, and a crashed peer must be reported. Both are silence.

## Gateway crash

The witness has since been replaced (`standby-connection.md`).

A restarted node has its reset key, so a stateless reset ends the question in one round trip. For a node that stays dead,
the client connects to another gateway as a witness. Two details were decided by the 3 s goal for monitors:

- The witness is dialled when the regular links have failed, without waiting for the satellite link's verdict, which
  alone takes 1.8 s. The watch ends as soon as any link hears the gateway.
- The witness connection stays for 3 s after the verdict. The 75 new dials then find a measured link and run in
  parallel, instead of waiting for a first one.

## Vehicle crash

Options:

1. **Stateless resets from the restarted client.** They work only if it has the same secret, source port and NAT
   mapping. Kept because RFC 9000 asks for it, but an agent binds new ports.
2. **ICMP port unreachable.** It would report a killed agent at once on loopback. Rejected: a carrier NAT sends the same
   message for an expired mapping, which is exactly the tunnel case.
3. **Ping every older connection whenever an identity connects.** No wire change, but 75 connections starting up cause
   2,775 pings.
4. **A process number in a transport parameter.** The ClientHello is readable, so it would link a vehicle's links.
5. **A process number in a 1-RTT frame.** Chosen. Older connections are pinged once for each new process, and fail only
   if they stay silent, so two live processes with one certificate still work.

A vehicle that dies and never returns is reported by the idle timeout. Nothing can do better without breaking the tunnel
case.

## Many dead gateways

With 8 of 24 gateways killed, one vehicle in 800 did not fail over until its gateway returned, 45 s later. A round of witness handshakes
lasts 3 s and tries a gateway every 0.8 s, so it always tried the same four, which were dead too. A dial now starts with the gateways that
the previous one did not reach. Longer rounds, or all gateways at once, would put more Initial packets into the queue of a modem without coverage.

## A process number that arrives late

A random schedule stalled a link with the crashed process's first 1-RTT packet in it. The gateway learned the old number after the new one,
pinged the live connection, and kept the dead one. Pinging every connection that follows a restart would fail live ones that enter a tunnel. So a connection
without a number is presumed to belong to the first process that appears after it, and is pinged only if that proves wrong.
