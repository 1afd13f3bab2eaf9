# `cert` and `enroll` followed a less privileged user's links

**Found by** reading both commands, by a model, for the mistake of `store adopt`.

**How it showed.** In a test. The certificate server's user could make root create files in any directory through a link such as `issued`, and copy a private file with a certificate into a public record.
An agent's user that owns the key's directory could link `own.key.pending` to any key, which `enroll` then installed and gave to that user.

**Cause.** Both commands used paths, also to change an owner.

**Fix.** They open everything with `trusted_path`, and create, rename and change owners through descriptors. Files of the state directory, which `check` and `store` also read as root, are opened without following links.
`enroll` now also syncs the key's owner and the removal of the pending key, and both commands sync the directories that they create. After a power loss, the key could belong to root again.

**Rejected.** Dropping to the directory's owner: that user often cannot read `--root-key`, or reach the directory's parent.

**Cost.** Root refuses a link to a file that another user has placed in these directories. An enrolment costs two more directory syncs.

**Tests.** `identity/links.rs`, `what_cert_and_enroll_have_reported_survives_a_power_loss`.
