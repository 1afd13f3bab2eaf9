# The tunnel granted networks to a name, not to a certificate

**Found by** independent checks of the tunnel and of routers, by a model.

**How it showed.** A replaced router sent from, and received for, a network that only its successor's certificate had. A revoked certificate's networks stayed
with a connected vehicle of that name. A return to the previous certificate stopped the tunnel. After a connector's restart, an absent vehicle's packets went to
the earlier holder of its network. An agent took its address from a certificate file that it had refused.

**Cause.** The connector kept one claim for each name, in memory, and verified it again only while the vehicle was absent. The agent read the file itself.

**Fix.** Each certificate has a claim, which `tunnel-claims.json` keeps and every change of trust verifies again. The claims decide which name has an address, and a stream
may use it only if the present certificate of its session names it too. The agent follows the endpoint's credentials.

Two valid certificates of one name share a network that both have. Giving it to the later one alone would stop the tunnel whenever a renewal is on trial, unsaved or undone.

Taking the session's certificate alone failed: a return to the previous one within 5 s looks like a late attachment, and the tunnel stayed dead. Such an attachment's networks now count too, until the next one.

Saved claims apply before they are verified, since verifying a fleet would prolong an upgrade's pause, and an absent vehicle's claim can only refuse packets.

**Cost.** The connector keeps and rewrites about 1 kB for each certificate. A claim from the moment before a crash or an upgrade may be unsaved.

**Test.** `two_routers_with_one_name_each_use_only_their_own_networks`, `an_absent_vehicle_keeps_its_network_across_restarts_until_it_is_revoked`,
`a_stream_uses_only_the_networks_of_its_own_certificate`, `a_refused_certificate_does_not_change_the_address`.
