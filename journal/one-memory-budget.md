# Keeping oversized batches within the memory budget

**The problem.** A producer's batch may have 200,000 records and 16 MiB, and a lane takes it whole. On a node of 512 MiB
the budget allows a lane's batch 512 KiB. Eight lanes with three such epochs took 1,050 MiB
([the bug](bugs/oversized-batches-overran-memory.md)).

| option | verdict |
| --- | --- |
| Lower the limit on a batch | It would refuse what is documented to work. |
| Run a producer's batch in parts, over several epochs | Not tried. Its verdict and sequence number belong to one record of the order log. Existing logs hold whole batches, whose results name their epoch, so a replay would still have to cope with those. |
| Count such batches against the epochs in flight | Not tried. It bounds neither one epoch with a batch in every lane, nor a replay, and it would leave a small node with one epoch in flight. |
| Have every buffer wait for room in one shared counter | Not tried. An epoch frees memory only once every lane's batch has run, so waiting can deadlock. The oldest epoch would have to be exempt, and that alone is too large. |
| **Spill all that is over a batch's share, and run few large jobs at once** | Chosen. It needs no agreement between nodes, changes no result, and works the same in a replay. The peak was 232 MiB. |

The spill is the one shared counter, and it never waits while the disk works: what does not fit goes to a file.
