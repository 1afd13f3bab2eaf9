# Video is late while its gateway is paused repeatedly

**Open.** The test is `video_with_repeated_pauses`. In simulation, 3.15 Mbit/s on two links of 4 Mbit/s is 9.05 s late after 40 pauses of 300 ms, 50 ms apart.

**Tried.** An [earlier entry](unstable-tests.md) blamed RTT samples that include the pause. A gateway that omitted RECEIVE_TIME after a pause, so that the client took no sample,
gave identical ages in nine patterns of pauses. With 300 ms the links fail in each pause, which already rejects those samples.

**Cause.** The ACK timeout stops the sender. The 30 ms link keeps its rate, but sends for only 90 ms of each 350: 45 kB. The 60 ms link adds 5 to 20 kB, and could add about 50.
The flow needs 138 kB. A fix has to keep sending without acknowledgments after the gateway has reported a pause, which lengthens the queue after a [fall of the rate](rate-falls.md)
and at an overloaded gateway. That was not built.
