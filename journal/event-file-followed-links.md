# Root followed another user's link at `events.db`

**Found by** a search for other cases of root's following of links, by a model.

**How it showed.** It was read in the code, and not run. If root starts a daemon on a state directory of the daemon's user, a link at `events.db` makes SQLite create or write any file.

**Cause.** SQLite resolves a path's links itself.

**Fix.** The path is opened by the rules for root's paths. SQLite gets that file's real path with `SQLITE_OPEN_NOFOLLOW`, so a link that appears after the check fails too.

**Cost.** A few system calls at each opening.

**Test.** `root_follows_no_link_of_another_user_to_the_file`.
