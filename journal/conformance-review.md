# Conformance review

A verdict and a file for each MUST and MUST NOT of the multipath draft (37) and of RFC 9000 sections 5, 8, 9 and 10 (93).
Those texts have no SHALL or REQUIRED. They are `draft-ietf-quic-multipath.md` at the tag `draft-ietf-quic-multipath-21`, and
`rfc9000.md` of quicwg/base-drafts. Each section has as many rows as it has keywords. Files are under `crates/trenza-proto/src`.

The verdicts are model-labelled, by a model that wrote none of the code. They come from reading it, not from a conformance suite.

## Verdict

At commit e0f8395 the review finds **no mismatch**. The rows marked with a letter depend on one of these interpretations;
a reader who rejects one should count its rows as mismatches.

| | Interpretation | Basis | What a stricter reader would object to |
| --- | --- | --- | --- |
| A | An address that one connection has validated is validated for the same peer's other connections, which share its congestion state | The texts say "endpoint", and exempt a 4-tuple that it "has previously validated" (9; multipath 3.1) | Most connections send no challenge to a new address |
| B | A packet that is discarded unprocessed and unacknowledged delivers no PATH_CHALLENGE | It is a loss to the peer; 21.9 allows dropping packets | A client discards those beyond seven a second, or a sixth of the link's rate, from a Trenza gateway that is no attacker |
| C | A migration is permitted only once the new address is validated | "If the recipient permits the migration"; sending data to an unvalidated address is a MAY (9.3) | Data goes to the old address until then |
| D | The challenge of the previous address may be paced, and is dropped if the path moves again first | 9.3.3 sets no deadline, and 9.3 lets an endpoint abandon other validations after a move | With 75 connections on a link, the last waits up to 11 s after a move, or 75 s without one |
| E | After the reset and one acknowledgment, the controller may jump to saved estimates | 9.4 requires the reset, and the first flight has initial values | The rate and half to all of the window come from the old address. Careful Resume allows no change of the remote endpoint, and waits until the whole first flight is acknowledged |
| F | Only the retransmission timer of one validation is limited by the PTO | Several challenges are a MAY, their frequency a SHOULD NOT (8.2.1), and validation may start "at any time" (8.2) | An arriving packet causes a challenge sooner, and a failed validation of a known address restarts after 3 s |

## Multipath draft

| Section | Requirement | Verdict | File |
| --- | --- | --- | --- |
| 2 | No multipath frame or mechanism unless both sides offer it | Met | `connection/frames.rs`, `connection/mod.rs` |
| 2.1 | `initial_max_path_id` is at most 2^32-1 | Met | `connection/establish.rs` |
| 2.1 | A larger one is a TRANSPORT_PARAMETER_ERROR | Met | `wire/parameters.rs` |
| 2.1 | Non-empty connection IDs when offering it | Met | `connection/establish.rs` |
| 2.1 | An offer with an empty ID is a PROTOCOL_VIOLATION | Met | `connection/establish.rs` |
| 2.1 | Abort with a nonce under 12 bytes | Not applicable: every TLS 1.3 suite has 12 | `tls/mod.rs` |
| 2.1 | The parameter is not remembered | Met: no 0-RTT | `connection/establish.rs` |
| 2.3 | Plain ACK frames are still processed | Met | `recovery/loss_recovery/` |
| 3.1 | A new path uses a new ID of an unused path ID | Met | `path/manager/lifecycle.rs` |
| 3.1 | Replies use an ID of the same path ID | Met | `path/manager/remote_ids.rs` |
| 3.1 | The client validates a new 4-tuple | Met (A) | `path/manager/lifecycle.rs` |
| 3.1 | The server validates it before sending data | Met (A): it gets no stream data until then | `path/manager/validated_links.rs`, `path/manager/challenges.rs` |
| 3.1 | PATH_RESPONSE goes on the challenge's path | Met | `path/manager/responses.rs` |
| 3.1 | An MTU of 1,200 bytes is validated | Met (A) | `path/manager/revalidation.rs` |
| 3.1 | A path that fails validation is not used | Met | `path/mod.rs` |
| 3.1 | It is closed explicitly | Met; validation goes on while no path could carry the frame | `path/manager/lifecycle.rs` |
| 3.1.2 | A new 4-tuple on an active path ID is a migration | Met | `connection/receive.rs` |
| 3.1.2 | A migration uses that path's IDs | Met | `path/manager/remote_ids.rs` |
| 3.2.1 | No IDs above the peer's maximum path ID | Met | `path/ids/` |
| 3.2.2 | Rotation stays within the path ID | Met | `path/manager/remote_ids.rs` |
| 3.4 | Abandoning sends PATH_ABANDON | Met | `path/ids/` |
| 3.4 | The sender retires the path's IDs at once | Met | `path/manager/lifecycle.rs` |
| 3.4 | The receiver answers, and retires them | Met; the answer waits for an open path | `connection/frames.rs` |
| 3.4 | Path IDs are not reused | Met | `path/ids/` |
| 3.4.3 | Unacknowledged packets of a deleted path are lost | Met, already when it is abandoned | `recovery/loss_recovery/` |
| 4 | The frames are sent only in 1-RTT packets | Met | `handshake/` |
| 4 | Elsewhere they are a PROTOCOL_VIOLATION | Met | `connection/establish.rs` |
| 4 | So is a path ID above the maximum | Met | `path/ids/` |
| 4 | Frames for a released path ID are ignored | Met | `connection/frames.rs`, `recovery/loss_recovery/` |
| 4.3 | Status sequence numbers increase | Met; a repetition keeps its number | `path/manager/lifecycle.rs` |
| 4.3 | A stale status is ignored | Met | `connection/frames.rs` |
| 4.6 | MAX_PATH_ID is at most 2^32-1 | Met | `path/ids/` |
| 4.6 | It is not below `initial_max_path_id` | Met | `path/ids/` |
| 4.6 | An invalid one is a PROTOCOL_VIOLATION | Met | `connection/frames.rs`, `wire/decode.rs` |
| 4.6 | One that raises nothing is ignored | Met | `connection/frames.rs` |
| 4.7 | A blocked frame above the local maximum is a PROTOCOL_VIOLATION | Met | `connection/frames.rs` |
| 4.7 | So is a Next Sequence Number that is too high | Met | `connection/frames.rs` |

## RFC 9000

| Section | Requirement | Verdict | File |
| --- | --- | --- | --- |
| 5.1 | IDs cannot be correlated | Met: encrypted | `connection_id/mod.rs` |
| 5.1 | No ID is issued twice | Met | `path/ids/` |
| 5.1 | Zero-length IDs share no port | Not applicable: IDs have 18 bytes | `connection_id/mod.rs` |
| 5.1.1 | Sequence numbers increase by 1 | Met | `path/ids/` |
| 5.1.1 | Issued IDs are accepted until retired | Met, also after a move to another worker | `endpoint/receive.rs`, `endpoint/server.rs` |
| 5.1.1 | No more IDs than the peer's limit | Met | `path/ids/` |
| 5.1.1 | Too many are a CONNECTION_ID_LIMIT_ERROR | Met | `path/ids/` |
| 5.1.2 | Retire Prior To is applied first | Met, in Handshake packets too | `path/ids/`, `path/manager/remote_ids.rs`, `connection/handshake_pacing.rs` |
| 5.1.2 | No ID is forgotten without retirement | Met | `path/manager/remote_ids.rs` |
| 5.2 | An error in a partly processed Initial closes the connection | Met | `connection/establish.rs` |
| 5.2.1 | A client discards other versions | Met | `endpoint/receive.rs` |
| 5.2.2 | Small packets of unknown versions are dropped | Met | `endpoint/receive.rs` |
| 5.2.2 | Other unmatched packets are dropped | Met | `endpoint/accept.rs` |
| 5.2.3 | No stateless reset oracle | Met: a key for each node, and the token covers the steering byte | `connection_id/mod.rs` |
| 8 | At most three times the bytes to an unvalidated address | Met (A) | `path/manager/addresses.rs`, `path/manager/challenges.rs` |
| 8.1 | The same during the handshake | Met | `handshake/` |
| 8.1 | All received bytes count | Met; undersized Initial and 0-RTT packets are dropped before they are attributed | `endpoint/receive.rs` |
| 8.1 | A client's Initial datagrams have 1,200 bytes | Met | `handshake/` |
| 8.1 | A client sends a packet on PTO | Met | `handshake/` |
| 8.1 | It is a Handshake packet if there are keys, else an Initial | Met | `handshake/` |
| 8.1.1 | Retry and NEW_TOKEN tokens are distinguishable | Met | `crypto/token.rs` |
| 8.1.2 | A Retry token is in every later Initial | Met | `handshake/` |
| 8.1.3 | So is a NEW_TOKEN token | Met | `handshake/` |
| 8.1.3 | A Retry token is not used for later connections | Met | `endpoint/client.rs` |
| 8.1.3 | Tokens cannot be linked to their connection | Met | `crypto/token.rs` |
| 8.1.3 | Each is unique | Met | `crypto/token.rs` |
| 8.1.3 | A token goes only to its server | Met | `endpoint/dial/` |
| 8.1.3 | A Retry token is used at once | Met | `handshake/` |
| 8.1.3 | The server tries to validate a token | Met | `endpoint/accept.rs` |
| 8.1.4 | Tokens are hard to guess | Met | `crypto/token.rs` |
| 8.1.4 | They have integrity protection | Met | `crypto/token.rs` |
| 8.1.4 | They bind the client's IP address | Met | `connection/control.rs` |
| 8.1.4 | The limit applies if that address changed | Met | `endpoint/accept.rs` |
| 8.1.4 | Replay is prevented or limited | Met | `endpoint/accept.rs` |
| 8.2.1 | Challenge data is unpredictable | Met | `path/manager/challenges.rs` |
| 8.2.1 | Challenges are padded if the limit allows | Met | `path/manager/challenges.rs` |
| 8.2.1 | A padded challenge follows an unpadded one | Met (A) | `path/manager/revalidation.rs` |
| 8.2.1 | Small challenges and responses are not discarded | Met | `connection/receive.rs` |
| 8.2.2 | Each challenge is echoed | Met (B) | `path/manager/responses.rs` |
| 8.2.2 | The response is not delayed | Met, given a connection ID and amplification credit | `path/manager/challenges.rs` |
| 8.2.2 | It goes on the challenge's network path | Met | `path/manager/responses.rs` |
| 8.2.2 | The initiator does not enforce that | Met | `path/manager/addresses.rs` |
| 8.2.2 | Responses are padded | Met | `path/manager/challenges.rs` |
| 8.2.2 | But not beyond the limit | Met | `path/manager/challenges.rs` |
| 8.2.2 | One response for each challenge | Met | `path/manager/responses.rs`, `path/manager/duplicates.rs` |
| 8.2.3 | An unpadded validation is repeated with padding | Met (A) | `path/manager/revalidation.rs` |
| 9 | No migration before the handshake is confirmed | Met | `path/manager/lifecycle.rs` |
| 9 | `disable_active_migration` is obeyed | Met | `path/manager/lifecycle.rs` |
| 9 | A peer that disobeys it is dropped or validated | Not applicable: never sent | `connection/establish.rs` |
| 9 | A changed peer address is validated | Met (A) | `path/manager/addresses.rs`, `path/manager/validated_links.rs` |
| 9 | A client discards packets from unknown addresses | Met | `connection/receive.rs` |
| 9.3 | Subsequent packets go to the new address | Met (C) | `path/manager/addresses.rs` |
| 9.3 | Validation of it starts | Met (A) | `path/manager/addresses.rs` |
| 9.3 | Spoofing is guarded against | Met | `path/manager/addresses.rs` |
| 9.3.2 | Failed validation reverts to the last validated address | Met: the path has not left it | `path/manager/addresses.rs` |
| 9.3.2 | Without one, the connection closes silently | Not applicable: it is always kept | `path/mod.rs` |
| 9.3.3 | The old path is challenged | Met (D) | `path/manager/revalidation.rs` |
| 9.4 | Old packets do not affect the new path's estimates | Met (E) | `path/manager/lifecycle.rs` |
| 9.4 | Controller and RTT are reset unless only the port changed | Met (A, E) | `link/mod.rs`, `congestion/model/mod.rs` |
| 9.4 | The challenge timer is no more aggressive than PTO | Met (F) | `path/validation.rs` |
| 9.5 | No ID from two local addresses | Met | `path/manager/migration.rs`, `connection/close.rs`, `path/mod.rs` |
| 9.5 | No ID to two destinations, except after a rebinding | Met | `path/manager/remote_ids.rs`, `path/ids/` |
| 9.6.1 | A client stays if the preferred address fails | Met: it always stays | `connection/establish.rs` |
| 9.6.2 | It validates the preferred address first | Not applicable: not used | `connection/establish.rs` |
| 9.6.2 | The server sends from its original address until then | Not applicable: not offered | `connection/establish.rs` |
| 9.6.2 | The server probes from the preferred address | Not applicable: not offered | `connection/establish.rs` |
| 9.6.2 | The address is not used for other connections | Met: it is not stored | `wire/parameters.rs` |
| 9.6.3 | The client moves once it is validated | Not applicable: not used | `connection/establish.rs` |
| 9.6.3 | The server guards against spoofing there | Not applicable: not offered | `connection/establish.rs` |
| 9.7 | Flow labels are unlinkable | Not applicable: the kernel sets them, and the AF_XDP back end sets none | |
| 10.1 | The idle timeout is at least three PTOs | Met | `connection/timers.rs` |
| 10.2.1 | Without keys, closing obeys the amplification limit | Not applicable: keys are kept | |
| 10.2.1 | Closing does not amplify to unvalidated addresses | Met | `connection/close.rs` |
| 10.2.2 | Nothing is sent while draining | Met | `connection/close.rs` |
| 10.2.2 | Nothing follows a received close | Met; frames are not read while closing | `connection/close.rs` |
| 10.2.3 | After confirmation, a close is in a 1-RTT packet | Met | `connection/establish.rs`, `connection/close.rs` |
| 10.2.3 | An application close is converted in long headers | Met | `connection/close.rs` |
| 10.2.3 | Its reason is cleared | Met | `connection/close.rs` |
| 10.3 | Errors use CONNECTION_CLOSE, not a reset | Met; after a client's restart, only in answer to a packet | `connection/close.rs` |
| 10.3 | A reset is under three times its trigger | Met | `endpoint/receive.rs` |
| 10.3 | Packets that are too small are discarded | Met | `wire/header.rs`, `crypto/protection.rs` |
| 10.3 | Resets have a short header | Met | `endpoint/receive.rs` |
| 10.3 | Any packet that ends in a token is a reset | Met | `endpoint/receive.rs` |
| 10.3.1 | Unmatched and undecryptable datagrams are compared | Met, on every worker | `endpoint/receive.rs`, `endpoint/reset_batch.rs` |
| 10.3.1 | Unused and retired IDs' tokens are not | Met | `path/manager/remote_ids.rs` |
| 10.3.1 | The comparison leaks nothing | Met: keyed hash and constant time | `wire/identifiers.rs` |
| 10.3.1 | A match starts draining | Met | `connection/close.rs` |
| 10.3.2 | Reset tokens are hard to guess | Met: HMAC | `connection_id/mod.rs` |
| 10.3.2 | The ID's length is recoverable | Met: fixed | `connection_id/mod.rs` |
| 10.3.2 | An ID and key serve one connection | Met: a 40-bit counter, which starts at a random value in each process | `endpoint/table.rs` |
| 10.3.2 | A reset ID is not reused | Met likewise | `endpoint/table.rs` |
| 10.3.2 | No token serves two IDs | Met | `connection_id/mod.rs` |
| 10.3.3 | A reset is smaller than its trigger | Met | `endpoint/receive.rs` |

## Address discovery

The text is `draft-ietf-quic-address-discovery.md` of quicwg/address-discovery, at commit b151223. These verdicts are the second review's, and outside the verdict above.
A server only provides
observations, and a client only requests them.

| Requirement | Verdict | File |
| --- | --- | --- |
| A parameter value above 2 is a TRANSPORT_PARAMETER_ERROR | Met | `wire/parameters.rs` |
| The parameter is remembered for 0-RTT | Not applicable: no 0-RTT | |
| Sequence numbers increase within a connection | Met | `path/address_discovery.rs` |
| The frame appears only in the application data space | Met | `connection/establish.rs` |
| It is not sent to a peer that did not request it | Met | `path/address_discovery.rs` |
| Receiving it unrequested is a PROTOCOL_VIOLATION | Met | `connection/frames.rs` |
| It is sent on every new path, the handshake's included | Deviation: after the handshake, and with each challenge of a new address | `connection/establish.rs`, `path/address_discovery.rs` |
| A retransmission takes the same path | Deviation: a new observation replaces it, on the path that carries control frames | `connection/control.rs` |

## First review

This section and the next two describe earlier code. Deviations 1 to 8 are those of the [third review](#third-review); 9 was rescues beyond the
congestion window, and 10 is that of address discovery.

| Defect | Effect | Test in `tests/protocol/misbehavior` |
| --- | --- | --- |
| Retired sequence numbers were only forgotten below the oldest active ID | The 33rd probe beside an unchanged path closed the connection | `migration_ids.rs` |
| A server without a spare ID never answered a probe | A link that worked only upwards took the one spare, and a working link then stayed unusable | `migration_ids.rs` |
| A probe's ID was dropped unretired when the old interface went down | The pool of four shrank for good | `migration_ids.rs` |
| A probe's ID had no reset token registered | A gateway's restart went unnoticed during a migration | `migration_ids.rs` |
| An ID was kept when an interface restarted, or the server's own address changed | Linkable addresses although spares existed | `migration_ids.rs` |
| A peer with a zero-length ID was expected to supply another | Its migration was never answered | unit test in `path/candidates.rs`, written with the fix |
| A NEW_TOKEN token lifted the amplification limit, any number of times for 24 hours | Reflection by replay | `tokens.rs` |
| NEW_TOKEN named the first path's address | A useless token, or one for an unvalidated address | `tokens.rs` |
| A server repeated its handshake to a silent, unvalidated address for 15 s | Packets to a forged source long after the last copy | `handshakes.rs` |
| Datagrams with 1-RTT packets earned no credit during the handshake | A later retransmission than necessary | `handshakes.rs` |
| The idle timeout's floor ignored backup paths; a late refusal was not in a 1-RTT packet; a reset with a long header was missed | Corner cases of section 10 | `termination.rs` |

`trenza-lab explore --count 600` failed 9 schedules before the review and 3 after it, with other changes in between.
The four amplification failures went with the first group of fixes, which had the token fix. The one packet to a forged
address came from a repeated handshake; the first guess, a candidate that was never removed, was wrong.

The explored schedules rarely use up connection IDs. `any_one_link_resumes_delivery_after_random_faults` does, with and
without multipath. On 1,800 seeds, 136 connections did not resume within 30 s while the server waited for a spare ID;
with deviation 3 on the server too, all resumed within the bound.

For token replay, a set of used tokens was the alternative. It needs memory, and holds only for one worker and until a
restart. Keeping the limit needs no state, and costs a round trip only if the server's flight exceeds three datagrams
for each of the client's.

No reachable panic was found. Links are removed only with their last member, timers and queues look them up with
`get_mut`, and a path never moves to the link that it is on.

## Second review

A different model read the changes since fa883bd: rescues, the handshake queue, paced draining and the overload throttle.
It also added the address discovery draft, which the first review had left out.

| Finding | Outcome |
| --- | --- |
| The handshake's path never got an OBSERVED_ADDRESS frame | Sent with HANDSHAKE_DONE. Later paths on a validated link still get none: deviation 10 |
| A server closed a restarted client's connection without a frame, to spare the new process's handshakes. A client that was only paused heard nothing for up to 5 s | The frame is kept, and sent only in answer to a packet |
| Rescues pass the congestion window (RFC 9002 section 7), and an arriving packet resets the challenge backoff | Listed in deviations 9 and 4 |
| The first destination ID of a `realtime` connection has 17 bytes, not 16 | No requirement is broken, since the length links no two IDs. An observer learns the class |
| The handshake queue keeps four datagrams of a ClientHello | Harmless: the client retransmits the rest |

## Cost of strict conformance

Each deviation that the recovery bound was said to need was switched off by itself, and the 142 protocol tests were run.

| Switched off | Result |
| --- | --- |
| 1: answering a duplicate's challenge | The failover test fails when every packet is raced |
| 3: a client reusing an ID | Delivery does not resume after an interface restarts many times in an outage, nor after random faults |
| 3: a server reusing an ID | Delivery does not resume after random faults |
| 4: the cap on a migration's backoff | Delivery resumes too late after random faults |
| 4: challenges prompted by arriving packets | A link that was silent for minutes is not used again in time |
| 4: half the probe timeout for another stack's failed path | Nothing fails. **Removed**, with a third initial challenge in its place |
| 5: one challenge of the old address for all connections | No protocol test fails. `spoofed_copy.toml` sends 90 MB for each vehicle instead of 44, and of 8,000 random schedules, one with copies passes the bound instead of none |

Deviations 2, 6 and 7 are requirements of the design: no data to an unvalidated address, state shared by a link, and bounded queues.

## Third review

The first review listed eight deviations in these sections. A third model read the texts and the code again without relying on that list, and then each
change until the commit above. [Recovery without breaking a MUST](conforming-recovery.md) has the fixes and their costs.

| Deviation | Behaviour | Judgement |
| --- | --- | --- |
| 1 | Challenges in duplicate packets were answered | Broke 8.2.2 |
| 2 | No data goes to a new address before its validation | Permitted (C) |
| 3 | An ID was reused when no spare was left | Broke both rules of 9.5 |
| 4 | Challenges were repeated faster than the PTO | The capped and reset backoff broke 9.4; a burst is permitted (F) |
| 5 | One challenge of the old address served a whole link | Broke 9.3.3 |
| 6 | A link's congestion state was kept at a new address | Sharing is permitted (A). Resetting only the window broke 9.4 |
| 7 | Queued responses were delayed or dropped | Dropping broke 8.2.2 |
| 8 | At most 1,000 possible resets a second reached the other workers | Broke 10.3.1 |

Twelve further mismatches were not among them, most in rows that the list called met. All are fixed.

| Section | Mismatch |
| --- | --- |
| Multipath 3.1 | Copies of stream data went to a new path before its validation |
| Multipath 3.1 | An MTU validation that timed out was forgotten |
| 5.1.2 | Handshake packets kept an ID that Retire Prior To had retired |
| 8.1 | A handshake that probed another gateway stayed open without a PTO |
| 8.2.1 | Challenges of an address that another connection had validated were not padded |
| 8.2.2 | A client acknowledged, but did not answer, a challenge on an interface that the path had left |
| 9.5 | The path's ID went to a second address: another connection's, a duplicate's, or the old one just after a move |
| 9.5, 5.1.2 | Introduced by the fix of deviation 3: an ID that became the path's own could still be given to a candidate, and be used after its retirement |
| 10.1 | The idle timeout's floor used a PTO that was capped below the standard one |
| 10.2.3 | The loser of a handshake race sent its close in a Handshake packet after HANDSHAKE_DONE |
| 10.3.1 | A reset token was accepted before its ID had been used |
| 10.3.2 | Random 40-bit serial numbers repeat after about a million connections in one slot |

The review was wrong twice. Its first advice on deviation 6 allowed a jump at the first RTT sample, which turned out to be the challenge's own, so that no
packet had initial values. And it missed that a closing connection reused its ID from a restarted interface, which an assertion in the test network found.
Reading does not find everything; such assertions are the better guard.

## Where the text leaves a choice

Bare section numbers are those of RFC 9000. `conforming-recovery.md` has the alternatives and their costs.

| Section | Requirement | How Trenza meets it |
| --- | --- | --- |
| 8.2.1, 8.2.2 | Pad challenges and responses to 1,200 bytes | Between Trenza endpoints, the challenge of a rebound address and the client's response are not padded on an undersized link, or once the validation has taken three probe timeouts (one on a link of over 300 ms). Nor are those of a new link, or of a migration to one, that answers only small packets, if a class has no other. The MTU is then validated separately |
| 8.2.2 | Answer each challenge once, without delay | A packet whose challenge would not be answered is discarded unprocessed and unacknowledged: if 16 responses wait for that address, if a client has left it, or if it seems to send copies of another's packets. Towards a Trenza gateway, a link also admits only seven such packets a second, or a sixth of its rate |
| 9.3 | If a migration is permitted, send to the new address | It is permitted once the address is validated. Until then that gets challenges, responses, acknowledgments and copies of stalled bytes |
| 9.3.3 | Challenge the previous address | Every connection does, in turn: one a second on each link while the path is still there, and at least seven a second after it has moved |
| 9.4 | A challenge timer no shorter than the PTO | The timer starts at the PTO of RFC 9002 and doubles without a cap. The initial RTT is 150 ms. A packet that arrives from the address may cause a further challenge, which is more often than 8.2.1 recommends. A failed validation of an address that is known to the endpoint may start anew every 3 s |
| 9.4 | Reset congestion control and RTT unless only the port changed | The state belongs to the link, and a new link starts from initial values. If its first acknowledgment has the old RTT, it resumes the old rate, with half to all of the old window. Other connections that move there share that state |
| 9.5 | Use no connection ID for two addresses | A client keeps half of each path's IDs, and at least three, for links that are known to work. It finds those with a 1,200-byte datagram of a reserved version every 200 to 500 ms, which a server answers with Version Negotiation. While a class has no link, a Trenza server also gets a small echo request. With neither an address nor a spare, it closes with `NO_VIABLE_PATH` |
| 10.3.1 | Compare every undecryptable datagram with the reset tokens | Each worker compares it at once, and passes it to the others within 50 ms |

Section 9.5 has a cost. An interface that goes down within one to three round trips of starting to work uses up an ID. With few IDs left, a link therefore gets one only
after up to 490 ms of uptime. That is too short for a long RTT. After about 23 such restarts
in a row with no other link working (fewer without multipath, or just after paths were abandoned), the last ID waits until a link has answered for 5 s. That passes the bound of
promise 3, but keeps the connection.

A foreign client that leaves the server one ID can be answered at only one address. That is the source of its newest non-probing packet, or of a probing
packet that no other has followed for a probe timeout.
