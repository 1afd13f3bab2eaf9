# A resumable stream that was opened after `shutdown` hung

An independent check of the clients, by a model, opened a stream on a stopped endpoint. Writes succeeded, and reads never returned.

The guard that fails a stream when its task ends was created at the task's first poll, which never came. It is now created with the future, at
both ends, which also covers a runtime that stops before that poll.

Test: `a_stream_that_is_opened_after_a_shutdown_fails`.
