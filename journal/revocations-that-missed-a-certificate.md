# Three revocations by name left a certificate valid

**Found by** independent checks of the authority, by models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One empty file in `issued/NAME/` failed the command, which revoked nothing | Every record had to be readable, although the entry for the name needs none | A damaged record is skipped |
| `--unrecorded` succeeded with an offline root, and a certificate that the root had signed stayed valid | An intermediate authority's list cannot revoke it, and only a record shows who has signed | The intermediates revoke, and the command then fails and asks for `--root-key`. So it does for a damaged record |
| During a replacement of the authority, the manual's revocation "in both directories" succeeded twice, and the vehicle was served 70 s later | No server distributes the old directory's list. The warning needed a record of an old certificate | The manual has steps that work. The command warns while another root in `ca.pem` has not revoked the name within the last hour |

**Tests.** `an_empty_record_blocks_no_revocation`, `a_revocation_without_a_record_asks_for_an_offline_root`, `a_revocation_warns_until_both_authorities_have_signed_it`.
