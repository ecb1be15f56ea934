# Renewing certificates and secrets without a restart

**The problem.** Files were read at the start. In a trial with a certificate of 25 s, renewed in good time, every probe stayed green after the expiry, because open connections
are not checked again. `status` called a log server safe to restart, and after the restart it could not rejoin.

| option | verdict |
| --- | --- |
| Reload on SIGHUP | Certificate managers and Kubernetes send none |
| inotify | Must watch the right folders through swapped symlinks, and misses network file systems |
| Read the files for each connection or request | Puts a disk under every request, and notices a bad file only when it is needed |
| One thread compares the files' bytes twice a second | Chosen. It is a few small reads, and does not care how a file was replaced. A request pays a read lock for each role |

None of these was timed. Modification times were passed over because `cp -p` and some mounts keep them.

**Half-written files.** A certificate and its key are two writes, and a cut token may still look like one. So a change is taken only when two looks agree, and the bytes are
the same after loading. A renewal is checked harder than a first load: its dates, its hosts, and for the mesh its own `ca`. One that is refused is tried at every look, since
it may only be early.

**One value for the life of the process.** The mesh and the Kafka client are made anew at each state sync. If that read the files again, a renewal under way could end the node.
So a table that is global to the process hands out the value that it has. It is also where the alerts and the metric come from, which therefore describe what is in use, and not what is on disk.

**Kafka's password** cannot change in the file and on the brokers at one moment, and SCRAM has one password for a user. So a refused new password falls back to the last one that worked.
The store's key has no such fallback, since S3 lets two keys be valid at once.

**Reading a certificate's dates.** rustls does not tell them. `x509-parser` would add five crates, so about 60 lines walk the certificate with `yasna`, which `rcgen` already brings.

**Metrics.** The same change took keys out of the labels. Hashing them was the other option, but wallet numbers are too few to hide behind a hash. A scraper's token gets
`/metrics` and nothing else, in place of a status with some fields left out, so that no field added later can leak. Rejections' reasons stay as labels, being `&'static str`.
