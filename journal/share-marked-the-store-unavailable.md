# One vehicle's full share marked the whole store as unavailable

**Found by** an independent check of the store's status, by a model, from the source.

**How it showed.** A vehicle held 5 of a store's 8 MiB, and its next small file was refused. The gateway reported `store_error`, which fires the alert and sends every vehicle's uploads to other gateways, although those had room.

**Cause.** A share's refusal was a full disk, and a full disk for a small file is a failure of the store.

**Fix.** The refusal says whether a vehicle that holds nothing could have saved the file. If so, it leaves the store's state unchanged. The vehicle's own status and the gateway's log still name the share.

**Test.** `a_vehicle_at_its_share_leaves_the_store_available`.
