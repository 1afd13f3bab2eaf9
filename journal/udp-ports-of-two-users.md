# A UDP reply reached another vehicle when two users' daemons shared a host

**Found by** an independent check of leads, by a model.

**How it showed.** Two connectors ran as different users. 46 to 59 of 600 replies for one vehicle reached another, without a warning.

**Cause.** Each user had a private table of source ports.

**Fix.** Tables are readable by all, and each read merges those of the other users. One table that all may write was rejected: any local user could then free a port.
A foreign table can only withhold ports, which any user can already do by binding them. A table that is still private, as one of release 0.5, gives the status's warning.

**Cost.** One `stat` for each read of a table. Local users can read which hash of a vehicle's name has which port.

**Test.** `udp_ports_between_users`.
