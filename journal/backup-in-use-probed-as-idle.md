# A backup link that alone carried a class was probed as an idle one

**Found by** an independent check of the core, by a model. Beside a working modem for `realtime` only, other classes waited up to 25 s after a rebinding or an outage of the backup.

**Cause.** Any working regular link put the backup on standby, whatever its `classes`.

**Fix.** A backup is on standby only if each of its classes has such a link. The connections' classes are not consulted, since any connection may open a stream of any class.

**Cost.** A backup that is the only link of a class is probed like a regular link, about 700 MB a month. Its `classes` can exclude that class.

**Test.** `backup_that_alone_carries_a_class_recovers_within_the_bound`.
