# `local down` on a moved folder reported success, and stopped nothing

**How it showed.** The folder of a running cluster was renamed. `local down` said that the cluster was down, and its node still answered.

**The cause.** A process is known by the path in its command line, and the command looked only for the new path.

**The fix.** `cluster.json` has the path of the last start. If that path no longer holds a cluster, `local down` and `local up` first stop what runs under it, and `local resize` asks for `local up`. The original of a copied folder is left alone.

**What it costs.** Nothing. A move goes unnoticed if `cluster.json` was deleted, or if another cluster has since been put at the old path.

**The test.** `down_and_up_find_the_processes_of_a_moved_folder_and_spare_those_of_a_copied_one`.
