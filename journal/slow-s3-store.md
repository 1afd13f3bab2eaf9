# A slow S3 store

Found by independent checks of uploads and packaging, by models.

| Effect | Cause | Fix | Test in `s3::faults` |
| --- | --- | --- | --- |
| At 12 Mbit/s, a 64 MiB file was never saved | Eight segments shared the link, exceeded the 30 s timeout together, and were repeated together | A write that timed out is repeated with the time that all pending writes need at 1 Mbit/s | `a_write_that_takes_longer_than_the_request_timeout_is_completed` |
| 160 uploads took 1,100 MiB, against a bound of 512 | Each comparison with a saved object read eight parts, outside the node's limit | They use the slots of written parts: 317 MiB | `comparisons_share_the_part_limit_of_the_node` |
| A file failed if an archived object had its name and size | The comparison's read is refused | That object counts as other content | `a_file_whose_name_an_archived_object_has_gets_its_other_name` |

New files took 1,068 MiB in that test. An upload that waited for a slot held 2.5 MiB, and now holds 2. Runs then gave 881 and 930 MiB, and 618 with
`max_buffered_bytes` at 64 MiB. The difference is in the streams' receive windows, which grow because a part is read in one burst. Now only four
uploads of a node may grow their windows, and the others keep 512 KiB (`window_keeps_its_size_once_its_growth_is_disabled`), which carries 40 Mbit/s at 100 ms. One run then gave 572 MiB; the manual's bound now names the windows, and is 654 MiB there.

A long timeout for every write would delay the retry of each lost request. A window that adapts the concurrency was not built, because it
would also shrink for a server that is only slow to answer. The cost of the choice is a wasted first try on such a link: that file takes 137 s,
and 192 MiB instead of 128. A file that is sent again after it was archived is stored a second time.
