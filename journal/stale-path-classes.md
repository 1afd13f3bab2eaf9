# A path kept the classes of another link

**Found by** an independent check of known issues, by a model. With the path IDs used up, one path migrated to a satellite link for `realtime` only, and then to the modem.
The gateway never sent other classes on it again.

**Causes.** PATH_CLASSES has no sequence number, so the satellite link's late frame replaced the modem's. In the opposite order, it would permit a barred class on the metered link.
A second cause had that effect too: the modem's frame took effect on arrival, while the path stayed on the satellite link until the modem's address was validated.

**Fix.** Every PATH_CLASSES frame follows a PATH_STATUS frame in its packet, and is ignored if that one is obsolete. The wire format is unchanged.
A policy from an address to which the client is migrating takes effect when the path moves.

**Tests.** `delayed_path_classes_frame_does_not_bar_a_class` and `path_that_leaves_a_restricted_link_sends_no_barred_class_on_it`.
