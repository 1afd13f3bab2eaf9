# A crowded cell

24 vehicles in two cells took each other for loss-based flows, switched to CUBIC, and filled their own 1.5 MB queues: the feed was 5 to 7 s old.
Without that switch its p99.9 age is 184 ms, and an upload beside CUBIC gets 10 to 33% of the link instead of 33 to 46%.
