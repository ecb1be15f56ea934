# `backup verify` called a point missing that a follower had let go

**Who found it.** The cluster simulator, with `10 --backup --native` at 0f77bb58.

**How it showed.** A whole backup failed its verification until the next point was written.

**The cause.** Two followers wrote points half a second apart. One deleted an old point, which the other had already
listed as kept.

**The fix.** A point is not missed if one of the last four points has left it out.

**What it costs.** Up to four more reads for each missing point.

**The test.** Only that seed, which passes with the fix.
