# Enrolment, renewal and revocation through a server

Keys and revocation lists were copied by hand, and an expired certificate took a vehicle off the air.
Only the chosen options were built and measured; the others were rejected on the arguments below.

## Where the state lives

- **A database beside the directory** would have given two sources of truth, and older tools read only the files.
- **A "used" mark on the token, and a record**, are two writes. A kill between them either frees the token or burns it.
- **Chosen:** the record's file name is the token's hash, so one rename records the certificate and uses the token. A renewal's name is a hash of
  the old serial number and the new key, which makes a lost answer repeatable in the same way.

Requests share the directory's lock and lock only their name, so their flushes overlap. `flock` prefers no waiter, so a second lock stops new
requests while a revocation waits. Networks are reserved when the token is made; a check at enrolment would read every record for every vehicle.
8,000 enrolments with an intermediate, 64 at a time, took 10.4 s on three cores that the server shared with its clients and with eight other tests.

## Traps

- rcgen derives a serial number from the public key, so a renewal that keeps its key would have repeated one. Those serial numbers are random now.
- Earlier roots have a path length of 0. webpki ignores a trust anchor's constraints and OpenSSL does not, so `cert intermediate` signs the root's
  certificate again, and tokens pin its key instead of its bytes.
- A list whose signer a process does not know applies by its key identifier. That is safe for an operator's file, but a gateway could have forged one.
  Received lists therefore travel with their intermediates, and need a verified signature.
- `retain_revocations` lets an older list replace a newer one with the same entries, which would discard a fresh signed time. Received lists are
  a separate input, merged so that their order does not matter.
- The new certificate was first tried with `set_credentials`, which the next reload of the files undoes. A vehicle's first list arrives just as its
  overdue renewal starts, and one run in six lost that race. The reloader now holds the trial identity itself.
- A server whose clock jumps ahead would sign a time past the gateways' expiry, and lock out every vehicle with an unset clock. It signs again only just after
  a gateway's certificate was valid by its clock.

## Late renewal

An expired vehicle cannot reach a gateway. A direct connection to the server needs a route that vehicles may not have, and admitting every expired
certificate would weaken expiry for all. Gateways instead learn the allowed names from the server, and serve such a connection one renewal and nothing else.

## Data

Polling once a minute at about 5 kB would cost a vehicle 200 MB a month. It holds one idle stream at each gateway instead, and names the lists that it has.
A list is sent as `standard`, so that it yields to the feed, and as `realtime` after 10 s, for links that carry nothing else.

## Expired gateway certificates

A daily signed time bounds how old an expired certificate can be that a vehicle with an unset clock accepts. It cannot close the gap: a replay of an
earlier day gives the vehicle the same bytes as an honest gateway did on that day.
