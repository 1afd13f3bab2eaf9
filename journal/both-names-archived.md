# A file failed once both of its names were archived

**Found by** an independent check of clients, by a model.

**How it showed.** A file with the same name and content recurred, and S3 archived each saved object. The third upload failed for good.

**Cause.** An archived object cannot be compared, so it counts as other content, and a file had only two names.

**Fix.** If the second name is archived too, the file gets a random tag. Trusting the 12 digits of the hash in that name would give a receipt without evidence.

**Cost.** Each further upload of that file, also after a lost receipt, stores a copy.

**Test.** `a_file_whose_two_names_are_archived_gets_a_third`.

The same check showed that a file failed if the gateway could not read an earlier one of its name and size, after a consumer's `chmod` or under an S3 policy. Any refused read now counts like an archived object
(`a_file_whose_name_an_unreadable_one_has_gets_its_other_name`).
