# Three alerts missed their cases

**Found by** an independent check of the operator's tools, by a model, with Prometheus and the shipped rules.

| Alert | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `TrenzaSpoolFailing` | It never fired for a file that the store cannot take | The file counted as failed for 5 minutes, and not during the 6 minutes of its next attempts | It counts until it is saved, changed or removed |
| `TrenzaMessagesDropped` | It missed the messages of an outage or a switch-off of over 10 minutes | `increase` needs a sample from before the loss in its window | The count is also compared with the last one from before the gap. `trenza_agent_instance` shows a restart, after which an equal count is of other messages |
| `TrenzaCertificateExpiring` | It was active for every vehicle with a short certificate that the server renews | The rule knew only the remaining time | `trenza_certificate_expires_soon` has the process's own verdict. Release 0.5 lacks it, and keeps the former rule |

**Cost.** Two more metrics. After a gap of over 2 hours without a restart, earlier drops raise the alert once more; a longer window would read weeks of a fleet's samples at each evaluation.
A start time could not show the restart, since a vehicle with an unset clock has the same one at each boot.

**Tests.** `a_failed_file_counts_as_failed_until_it_is_saved_or_changed`, `messages_that_an_unreachable_vehicle_has_dropped_raise_an_alert`, `a_short_certificate_raises_an_alert_unless_a_server_renews_it`.
