# One clock that was ahead locked a vehicle out

**Found by** an independent check of the operator's tools, by a model (a gateway a year ahead), and the project's own notes (a vehicle 20 years ahead with no confirmation).

**Symptom.** After one handshake with the wrong gateway, the vehicle took the other gateways' 90-day certificates for expired, also after a restart. `trenza check` failed on a vehicle whose clock was unset.

**Cause.** Only an accepted handshake could correct the vehicle's time, and that time decided which handshakes were accepted.

**Fix.** A certificate that has expired by the vehicle's estimate is accepted if it is valid at the time that its gateway states, and had not expired at the earliest time that the vehicle must assume:

| The system clock | Earliest time |
| --- | --- |
| Is within the own certificate's validity | The system clock |
| Is not, and a gateway was connected in the last 10 s | The confirmation |
| Is not, otherwise | The start of the own certificate |

That handshake's confirmation then corrects the estimate. A confirmation that contradicts an earlier one is ignored if it would expire a connected gateway, so two gateways that disagree reset nothing.
`trenza check` uses the same clock, but takes the authority's start as its evidence, so that it still refuses a certificate that starts tomorrow.

**Trade-off.** A vehicle without a clock cannot tell a gateway that corrects a wrong confirmation from the holder of an expired key who states an old time. Availability wins: such a holder, if it also controls the
network, is now accepted by those vehicles for any certificate that expired after theirs began, and not only since the last confirmation. Revocation does not depend on the time, and a vehicle whose clock is right concedes nothing.
A floor on which two gateways agree was rejected: a site's nodes share their time source, and one node may have two addresses.

**Not fixed.** A vehicle whose clock is past the gateway's expiry but within its own certificate's validity refuses the gateway. Its clock looks right, and accepting would void expiry for every vehicle.

An independent check, by a model, agrees with both arguments: in each case the vehicle sees the same as it would with an expired key, and revocation still holds. It adds that the trade-off also covers a clock
that is behind but within the own certificate's validity, even against a later confirmation, and that the fix had wrongly excused [an expired intermediate authority](expired-intermediate-and-a-wrong-clock.md).

**Tests.** `certificate_time/wrong_clocks.rs`.

A second independent check, by a model, looked for a fix of `expired_gateway_with_unset_clock`. Every input of that vehicle (its clock, its files and the handshake) is what it would have had 290 days earlier, when it had to connect.
Only a further trusted party with a fresh signature could tell the two apart, and the authority's key is offline. A revocation does work.

A monotonic clock does not help either: it does not run while the vehicle is off, so 290 days and one second of that leave the same files.

## Lockouts that look like an expiry

An independent check, by a model, reproduced both remaining lockouts with a gateway certificate of 90 days: a vehicle's clock that is 120 days ahead, and an unset clock with a list that a clock 120 days ahead has dated.
Take the world in which 120 days have really passed, and the holder of the expired key states the old time. The vehicle has the same clock, the same files and the same handshake in both, so whatever connects in one accepts an expired certificate in the other.
`cert revoke` is in the same position: if it held the list's date back because the gateways' certificate seems expired, it would do so after a real expiry too.

Only a fresh signature of another party could tell the worlds apart. A certificate server could give one, through a new exchange with a gateway that the vehicle does not trust yet; that was not built, and a fleet need not have a server.
A later revocation under a correct clock has more entries, and so replaces the misdated list wherever it arrives.

**Tests.** `vehicle_clock_past_gateway_expiry` and `list_dated_past_gateway_expiry` are expected to fail.
