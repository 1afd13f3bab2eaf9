# `finished` succeeded although no node had logged the end

**Seen by** an independent check of the library, by a model, in 6 of 2,700 distributed streams. Some of its nodes dropped their `Receiver` after 20 reads.

**Trace.** Two more runs logged the offset of each drop. They had 4 such streams in 1,800, and in each a node had dropped its `Receiver` at exactly the last byte.

**No change.** A `Receiver` that is dropped after it has returned every byte, and after the end has arrived, ends cleanly, as its documentation says. A node that reads a request of known length and then only replies depends on that.
