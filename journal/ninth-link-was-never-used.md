# The ninth link was never used

**Found by** an independent check of the transport, by a model.

**How it showed.** Eight modems had paths, and then the cheapest and fastest link appeared. It stayed `unproven`, even with seven modems dead, although an agent may have 16 links.

**Cause.** A connection had eight path IDs, whatever its links.

**Fix.** A client with eight or more links offers four IDs more than it has links, and a gateway follows its maximum, up to 20. Twenty for every connection would add to the memory and the
first packets of each vehicle with four links. Choosing the best eight would need measurements of links without a path.

**Cost.** None below eight links. A gateway of 0.5 still allows eight.

**Test.** `each_of_sixteen_links_gets_a_path_although_the_first_are_dead_or_the_last_is_late`.
