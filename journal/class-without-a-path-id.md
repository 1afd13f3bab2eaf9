# A class stalled when its only working link had no path ID

**Found by** an independent check of the core, by a model, with nine links and eight path IDs.

**Cause.** A path migrated to a link without one only if no path was healthy, although the healthy ones might all bar the class.

**Fix.** A path also migrates to a link that permits a class without a healthy path. The one that moves has failed, or other healthy paths carry all its classes.
Without such a path nothing moves, or the single path to a peer without multipath would alternate between two restricted links.

**Test.** `class_whose_only_working_link_has_no_path_id_gets_a_path`.
