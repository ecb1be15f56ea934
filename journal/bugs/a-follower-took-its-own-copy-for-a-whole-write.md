# A follower took its own copy for a whole write

A follower writes a small document's copy, and then the original. One was interrupted between the two. It then read the copy, found nothing to change, and never wrote the original.
So the backup held `standing.json` only once, and `backup verify` said for ever that it was missing.

A follower now writes its standing, its `--keep` and the settings again whenever a read has found only the copy. That takes no further request in a healthy backup.
Seed 48 of `simulate-cluster --backup --pages` showed it.
