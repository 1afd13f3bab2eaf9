# Small uploads took the descriptors of feeds

**Found by** an independent check of clients, by a model.

**How it showed.** With a backlog of small files on six vehicles, a gateway with the advised limit of descriptors refused `realtime` connections.

**Cause.** Each vehicle sends 64 small files at once, and each took a connection to S3, or three descriptors in a directory, outside the reserves.

**Fix.** A node saves at most a third of one reserve of them at once: 85, or fewer under a limit of 4,096. A wait for space holds no slot. A directory store also has [its own descriptor table](frozen-store-prevented-a-restart.md).

**Cost.** At 100 ms for each request, a node saves at most 850 small files a second to S3. Large files still take a connection each, and 64 more for the node.

**Test.** `small_files_share_a_limited_number_of_connections`.
