# Frame resets that the lab did not record

**Found by** `explore`, on seed 771002115.

**How it showed.** `false_saved_bytes` counted 6,024 bytes of video, in a schedule that needs no fault: one link with an RTT of 526 ms and 5% loss.

**Cause.** The receipt was true, and the lab's record was incomplete. A video's receipt may pass one incomplete frame for each reset that the receiver has seen. The header of the video's control stream was lost once,
so seven frames expired and were reset before the backend knew of the flow. The session read those resets, and recorded them for no flow.

**Fix.** The session counts such resets, and records them when the flow's header arrives. The checker is unchanged: each frame that a receipt passes still needs its own reset, and must be past its deadline.

**Test.** `frames_that_are_reset_before_their_control_stream_arrives_are_recorded`.
