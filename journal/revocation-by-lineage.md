# Revoking certificates that the authority has forgotten

## Problem

A list names serial numbers, and an authority that was restored from a backup lacks those that it issued since. `revoke --name` then exited with 0, and the vehicle stayed in service.
A revocation of a name must cover every earlier certificate and none from a later token, although certificates are backdated by a day and any clock can be wrong.

## Options

Only the chosen one was built; the others were rejected on these arguments.

| Option | Why not |
| --- | --- |
| Revoke by name and `notBefore` | A readmitted vehicle's backdated certificate is born revoked, and one wrong clock decides either way |
| The directory bars the name, gateways show the server the certificates that they see, and it revokes those without a record | The vehicle is served until the next poll, it needs a server, and the next restore loses the bar or revokes a readmitted vehicle |
| A counter for each name | A restore resets it, so the next revocation misses a readmitted vehicle, and the next token is born revoked |
| An extension of the list | Release 0.5 drops it when it signs, and takes a list without it for a complete successor |

## Decision

Each certificate states a *generation*: the time of the operator's token or `cert issue`, raised past every known revocation of its name. A renewal inherits it, and adds a digest of its parent.
A revocation adds the entry "this name, below this generation", chosen above the clock and above every record. The clock orders what the directory has forgotten, and the records order what a wrong clock has dated, so a miss needs both faults at once.
`revoke --certificate` adds "whatever has this ancestor".

The entries have the form of serial numbers. Everything that keeps, merges and distributes lists therefore keeps them too, also in release 0.5 and OpenSSL. Recorded certificates are still listed by their own numbers, for peers of 0.5.

An entry binds only below the authority that signed it, so every authority whose key is present signs it. The server refuses a renewal or a token on an entry of its present root, or of an unrevoked intermediate below that.
Another authority's entry reaches only its own certificates and their recorded renewals. [At first it reached every certificate of the name](replaced-authority-revoked-new-certificates.md).

## Cost and limits

A certificate grows by about 35 bytes, by 26 more if the server issues it, and by 17 for each of up to eight ancestors. A revocation adds about 40 bytes to the list of each authority.
`--certificate` misses a descendant that is more than seven unrecorded renewals away, unless it names the first of the line; `--name` has no such limit.
A restore also loses the key of an intermediate authority that is newer than the backup, and only the root can revoke what that has signed. The server keeps such an authority's certificate once a gateway shows it, and `cert revoke` then fails without the root's key.

**Tests.** `no_sequence_serves_a_revoked_certificate_or_a_former_name` in `trenza-pki`, and `identity/restores.rs`.
