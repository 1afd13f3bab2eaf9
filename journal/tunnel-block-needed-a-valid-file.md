# A misspelt key left the tunnel's networks unblocked at boot

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** After a reboot with one unknown key in `agent.toml`, 5 of 5 datagrams for `routes` left unencrypted.

**Cause.** `trenza tunnel block` needed the whole file to be valid, and the agent did not start either.

**Fix.** The command then reads what it needs value by value, past errors of syntax too, blocks those networks, and still fails with the file's error.

**Cost.** A mistake in `routes` itself, or in the name `[tunnel]`, still leaves that network open.

**Test.** `an_invalid_configuration_still_blocks_its_routes`.
