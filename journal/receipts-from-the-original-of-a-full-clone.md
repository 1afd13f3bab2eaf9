# Receipts from the original of a full disk's clone

**Found by** the model that wrote [the fix for clones](receipts-from-the-original-of-a-clone.md), as a limit of it. A full disk is a usual reason for a clone.

**How it showed.** The clone gave receipts, and so did the original when it was mounted again. Four cases did so on ext4 images:

| Trigger | Cause | Fix |
| --- | --- | --- |
| The clone is full | A generation that did not fit was skipped, but an empty file needs no block | The last generation is renamed, which needs none either. Without one, no file is published and no receipt is given until it fits |
| The state directory is full | The failed write of the record was ignored | The record is overwritten in place |
| The record cannot be written at all | The same | Uploads are refused |
| The original has no generation, because it was full from this gateway's first start | It looked like a store that had been emptied | The record holds the ctime of the generation's directory. A removal renews that of the nearest remaining directory, so an older one shows a disk that never had the generation |

The last rule also covers a clone from before the gateway's first start.

**Other options.** Refusing all uploads while either disk is full would stop a gateway whose logs have filled `/var`, and would leave a reserved upload holding the space that its receipt needs.
Each node's generation as an extended attribute of the root would need no clock, but ext4 has one block for those of all nodes, and NFSv3 has none.

**Cost.** A gateway whose state directory is read-only, or full on a copy-on-write file system, refuses uploads after its next start or a new mount of the store; vehicles then use other gateways.
A power loss during the write in place can leave an invalid record, which has the same effect until it is removed. So does emptying `.trenza` while the store's clock is behind that of the last start.

**Tests.** `power_loss::cloned_store`.
