# One failed address of a dual-stack gateway reset its connections

**Found by** an independent check of the core, by a model.

**Cause.** The address check needed a primary that answers, and the search needed that no other gateway answers. With a standby, neither ran before the verdict.

**Fix.** At the other gateway's first answer, the client dials the silent gateway's known aliases, and the unidentified addresses of its entry or of another family.
Dialling every unidentified address was rejected, since a crash would then cost each other gateway a handshake from every vehicle.

**Cost.** One handshake attempt for each such address and regular link when a gateway falls silent.

**Test.** `link_changes_to_the_gateways_other_address_while_the_standby_answers`.

## On a lossy link

A simulation at 300 ms and 5% loss still had a reset: the check sent two Initial packets, and both answers were lost. Beside a silent primary it now sends three, and the verdict's
timeout doubles while the check is answered, or once it has completed. Three losses in a row still lead to the verdict.

**Test.** `change_to_the_other_address_on_a_lossy_link_closes_no_connection`.
