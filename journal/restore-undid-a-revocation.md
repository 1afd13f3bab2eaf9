# A restore of the authority undid a revocation

**Found by** an independent check of the identity tools, by a model.

**How it showed.** The revoked vehicle renewed through a newly installed gateway, and then every process served it.

**Cause.** The server trusted only its own list, and a renewal escaped the revocation of its parent.

**Fix.** A gateway sends the server each list that its bulletin lacks. The server verifies and keeps them, and revokes what it has issued meanwhile. A renewal also keeps its [lineage](revocation-by-lineage.md), so a process that has the revocation refuses it at once. A token that the restore has brought back is refused by its generation.

Lists now travel in more directions, so an intermediate authority's list must have its signer's own name and key identifier. A receiver without that certificate would take it for a damaged list of the issuer that it names.

A list could also omit entries after its predecessor's `nextUpdate`, which a restored authority reaches with a clock that is 20 years ahead. That now holds only for lists that last under ten years.

**Cost.** A merge reads every record under the directory's lock.

**Test.** `the_server_takes_back_the_revocations_that_a_restore_has_lost`, `a_list_from_the_far_future_lifts_no_revocation`.

## Used tokens

A restore made a used token work for a second key, unless the operator removed `tokens/`. The bytes are those from before the use, but the inodes are not.

**Fix.** A token's file holds its own birth time, and one with another birth time grants nothing. A restore in place could delete the record and keep that file, so the use replaces the file too.
A repeated request for the same key is answered from the record, before that check. Inode numbers were rejected: ext4 reuses them at once, and FAT changes them with the mount.

**Cost.** A move of the directory to another file system ends its unused tokens, and the refusal says so. Each enrolment writes one more file.

**Tests.** `a_restored_token_enrols_no_second_key`, `used_token_after_restore`.

## Not fixable

A disk's snapshot equals the earlier directory in its birth times too, and the vehicle that got the certificate may not have connected since. No process can then know of the token's use (`used_token_after_snapshot`).

The same holds for a network that was assigned after any backup (`assigned_network_after_restore`). A copy could be recognized as for tokens, but it does not say which networks are taken, so it would have to refuse all of them until every certificate has been renewed.
The connectors know the networks of vehicles that have connected, and no protocol lets the authority ask them. They give a network that two certificates have to the later one.
