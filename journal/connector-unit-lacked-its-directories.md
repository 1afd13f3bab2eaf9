# The connector's unit could not write to its directories

**Found by** an independent check of identity and packaging, by a model.

**How it showed.** With another `state_directory`, the packaged connector wrote no state, and `trenza status` failed.

**Cause.** The generator wrote no drop-in for the connector.

**Fix.** It now does, with `state_directory`, `qlog_directory` and the paths of the administrator's drop-ins.

**Cost.** None.

**Test.** `each_unit_can_write_to_its_configured_directories`.
