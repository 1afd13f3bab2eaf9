# A receipt during a restore

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** While `tar` restored a backup to a new disk, the running gateway saved a file there. `tar` then replaced it with the backup's file of that name.
A copy that had failed halfway was adopted too, and the original then refused.

**Cause.** The marker alone counted as proof of a complete copy, and `.trenza` can be extracted first.

**Fix.** A gateway adopts a copy only after 5 s without a change of ctime in it. That alone missed a restore that pauses or fails. `tar`, `cp -a` and `rsync -a` set a directory's mtime after its last file,
and a marker whose mtime differs from its ctime shows that one of them made the copy. A directory that has received a file since its mtime was set is then unfinished, for up to an hour.
So is one with a file whose mtime is not set: a failing `tar` still sets those of its directories.
Both rules also apply at a start without state, if the marker shows such a copy. Uploads wait for 30 s, and then fail, so that their vehicles try other gateways.
Changes that accompany those in the work directory are another node's uploads, and do not count.

**Other options.**

| Option | Why not |
| --- | --- |
| Give every file its tagged name, which no backup holds with other content | Consumers are promised the file's own name |
| Do so only for names that were ever used | A name that its consumer has freed is promised too, and no node knows the names that others or earlier releases saved |
| Keep a second link to repair from | `cp` overwrites in place, through every link. A real copy doubles the space, and keeps it after the consumer's removal |
| Accept the original until the copy has given a receipt | The original is usually under the copy's mount point, and [must then be refused](receipts-from-a-bare-mount-point.md) |

**Cost.** One listing of the whole copy, and up to 5 s after a fresh one. A file that is added to the copy by hand delays its adoption for an hour, or until the `touch` that the error names.

**Still open.** A restore into a store that is already in use replaces files whose receipts precede it, and only the first two options could prevent that. A pause of over 5 s is missed with `cp -r`, or exactly between
two directories: the gateway has no list of what a copy should hold, since consumers remove files.

**Tests.** `a_copy_gives_no_receipt_while_it_is_being_restored` and `a_copy_gives_no_receipt_while_its_restore_is_interrupted`. `a_restore_into_the_store_replaces_no_saved_file` is the expected failure.

An independent check, by a model, agrees about a store in use: the other program overwrites the only copy after the receipt, and under a promised name. It also found that [consumers were taken for a restore](consumer-taken-for-a-restore.md).

## Why a store in use cannot be protected

The restore may run while no gateway does, so only what exists at the receipt can protect a file. A later attempt tried each such means against `cp -a`, `tar -x` and `rsync -a`, as root and as the file's owner:

| Means | Result |
| --- | --- |
| Mode 0444 | The file was replaced in all six runs, with a second link present |
| The immutable flag | Not tried: it needs `CAP_LINUX_IMMUTABLE`, and stops the consumer's removal too |
| A second link under `.trenza` | It kept the content in all six, so the table above is wrong about `cp -a`. But the file is gone from the vehicle's directory until a gateway runs, and a consumer's removal frees no space and deletes no data until then. A gateway also cannot tell whether the consumer had taken the file before the restore, and would deliver it twice |

What remains is a name that no backup holds. That breaks the promise of 6fe6360 that a free name is used, on which consumers of recurring files rely.

Even that would not cover every restore. `rsync -a --delete backup/ store` makes the store equal to the backup, whatever names, links or copies a gateway has put there. The file would have to exist elsewhere for as long as any earlier backup does:
on the vehicle, which the receipt frees of it, or in a second store.

## A restore that fails before the markers

**Found by** an independent check of the operator's tools, by a model. `tar` failed in a vehicle's directory, which its archive had before `.trenza`. The gateway gave a receipt, and the second `tar` replaced that file.

**Cause.** Only a marker showed a restore, so the directory passed for the emptied store, or for a new one.

**Fix.** Without any marker, a directory that was born in the last hour with an earlier mtime shows it too. The existing rules then decide whether the copy is complete.
The first attempt let an entry under `.trenza` speak for the vehicles' directories, and refused the stores of `stored_formats`, which `tar --touch` has rewritten.

**Cost.** One listing of a store without markers.

**Tests.** The two that end in `after_tar_has_failed_before_the_markers`, `the_emptied_store_gives_no_receipt_after_tar_has_failed_in_an_unfinished_upload` and `a_backup_without_the_markers_is_accepted_in_the_emptied_store`.

**Still open.** The rule needs birth times, and one restored mtime. The same check found that `tar` continues after a failed write, as on a full disk, and sets every mtime. A gateway that first sees that copy once space is free sees a complete copy
with fewer or shorter files, as consumers may leave it: `a_copy_gives_no_receipt_after_tar_has_continued_past_an_error`.
`chown -R` or `chmod -R` after a failed `tar` renews every ctime, as does the `touch` with which an operator declares a copy complete: `a_copy_gives_no_receipt_after_a_failed_tar_and_chmod`.

An independent check of the store fixes, by a model, named two fixes that were not tried, so neither case is shown to be unfixable. For that `tar`, a gateway could record saved names in its state directory, and tag their reuse after an adoption.
For `chmod -R`, it could compare an mtime with the birth time and not the ctime. The first needs a new stored format, and the second changes the test that every rule of the detector uses.
