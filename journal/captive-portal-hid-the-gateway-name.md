# A captive portal's DNS answer hid the gateway

Found by an independent check of the clients, by a model. An agent started beside a Wi-Fi portal that answered each query with its own address. It had no connection after 45 s, although a modem worked.

**Cause.** The links were not asked after a fast answer of the system's resolver. When they were asked, only the first answer counted, and the portal is the nearest server.

**Fix.** The links are also asked if no gateway answers 1 s after the system's answer. All answers of one lookup are merged as they arrive, and the handshake decides.
While no gateway answers, those of the previous lookup stay too, so that the portal's next answer cannot remove an address that is being dialled.

**Cost.** While no gateway answers, each link, backups included, gets two queries for each name and name server every 2 to 3 s. A wrong address stays listed until the next lookup.

**Test.** `a_name_is_resolved_beside_a_captive_portal_that_answers_first`.
