# A gateway's key can use a connector's services as any vehicle

A gateway passes the vehicle's certificate to the connector, which verifies it but gets no proof that the vehicle holds the key. [Security](../docs/security.md) states that.

A signature of the vehicle over the connector's challenge would close it only if connectors required one. They must serve agents of 0.5, which send none, and only the gateway can say which release a vehicle has.
Even then, the gateway reads and writes every stream, so it could act as any vehicle that is connected to it. Closing that needs TLS from the vehicle to the connector, inside the present connection.

Neither was built: the first protects nothing while 0.5 is supported, and the second is a new protocol. Revoking the gateways' certificate remains the remedy.

The expected failure is `known_issue_a_gateways_key_opens_no_connection_for_an_absent_vehicle`.
