# A stopping agent cut messages off

**Found by** an independent check of connectors, by a model.

**How it showed.** On a working link, SIGTERM cut off 26 of 160 messages of 1 MB from the LAN, and logged none. It did not wait at all for a `realtime` message of 300 kB.

**Cause.** The drain and the count each took one look at a socket that the relay had just emptied. The drain also exempted every `realtime` backlog, which it took for a feed's.

**Fix.** The drain waits for each [record](connection-record.md) until a probe since SIGTERM has found its client open. The count follows a probe of its own.

**Cost.** A remote client with a backlog makes a stop take its whole 5 s in every class, and is counted although it may see its reset.

**Test.** `a_stopping_agent_delivers_long_messages_of_each_class_and_client`.

Messages were also [not counted at a connector's stop](delivery-receipts.md).
