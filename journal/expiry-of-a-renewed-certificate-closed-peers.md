# At the expiry of a certificate that they had renewed, gateways closed their peers' connections

**Found by** an independent check of the programs with renewing certificates, by a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Each gateway closed its peers' connections with `InvalidPurpose`, and warned that the fleet view was incomplete until they had reconnected | A cluster's server checked a client as a vehicle and then as a node, and returned the first error. Only an expiry lets a connection outlive a renewed certificate, and that error was hidden | The certificate's role selects the check. An expired or revoked node is now also refused with its true reason |
| Connectors warned that the certificate of every renewed vehicle was no longer valid | A session keeps its previous certificate, to recognize late attachments, and each invalid one was reported | It is a warning only if a stream's permission rests on that certificate |

No stream was affected, and the fix has no cost.

**Test.** `the_expiry_of_renewed_certificates_closes_no_peer_and_warns_of_no_vehicle`.
