# Saved files stayed despite a retention of 0

**Found by** an independent check of uploads, by a model.

**How it showed.** On an overlay whose upper layer is out of reach, an unprivileged agent kept the saved files of a root producer until space was short.

**Cause.** A file that may have a hidden mapping was retained without a limit, whatever the setting.

**Fix.** `spool_retention_s = 0` always applies.

**Cost.** With that setting, a later write through such a mapping is lost, like any other late write.

**Test.** `a_retention_of_zero_applies_although_mappings_are_hidden`.
