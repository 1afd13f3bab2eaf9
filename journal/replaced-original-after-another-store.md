# A replaced original gave receipts again

**Found by** an independent check of the store's identity, by a model.

**How it showed.** A store was copied and adopted, so its original was refused. After `upload_store` had once named an unrelated store, the original gave receipts again, on a gateway without peers.

**Cause.** The record kept only the latest pin, which says nothing about unrelated stores.

**Fix.** It also keeps the last pin of each of 8 stores that the gateway has left. They apply only to this gateway, since its peers may have moved on with those stores.

**Test.** `a_replaced_original_stays_refused_after_the_use_of_another_store`.
