# Two gateways behind one modem

## Problem

Links belong to one gateway. Once each forward chooses its own, an upload to one gateway and video to another have two controllers on one modem queue, and no order of classes.

## Options

One controller for each interface would be exact, but a dead gateway's packets would fill its window just when the standby has to send, and its RTT baseline would mix two routes.
The other options were measured in virtual time (`shared_modem.rs`): one 40 ms link with a 3 s queue, an upload and a monitor to gateway 1, and a second flow. Worst ages over 40 s, in ms:

| Rate, second flow | One gateway | Two independent controllers | Exclusive turns | Each counts the other's packets |
| --- | --- | --- | --- | --- |
| 500 kbit/s, upload: monitor | 57 | 185 | 127 | 56 |
| 2 Mbit/s, upload: monitor | 32 | 50 | 134 | 31 |
| 2 Mbit/s, video at 64%: monitor, video | 34, 59 | 113, 465 | 87, 105 | 31, 60 |
| 10 Mbit/s, video at 64%: monitor, video | 24, 53 | 120, 9,920 | 72, 121 | 25, 58 |

(The video ages of the last column are those of the final 2 s.)

**Exclusive turns** let one link send at a time, by class, alternating every 500 ms within one. That restored the order of classes, but each controller took what the other had left in the
queue for its baseline, and the queue crept up.

**Counting the other's packets** was chosen. The default controller already predicts the queue from bytes sent, and estimates the rate from bytes sent between two RTT samples, so each
link ends up with a model of the whole modem, corrected by its own samples. A link also waits while its sibling has a higher class, or drains the queue to measure its baseline.
The modem is used as fully as with one gateway, within 2%.

An idle standby is not told of the other's packets: without samples, a 5% error in its rate would predict 100 ms of queue after 2 s. The CUBIC and max-filter controllers get the order of classes only.
The downlink is not shared, because gateways do not talk to each other.
