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
The store's key had no such fallback at first, since S3 lets two keys be valid at once. The check below added one.

**Reading a certificate's dates.** rustls does not tell them. `x509-parser` would add five crates, so about 60 lines walk the certificate with `yasna`, which `rcgen` already brings.

**Metrics.** The same change took keys out of the labels. Hashing them was the other option, but wallet numbers are too few to hide behind a hash. A scraper's token gets
`/metrics` and nothing else, in place of a status with some fields left out, so that no field added later can leak. Rejections' reasons stay as labels, being `&'static str`.

## A check by a reader who had not written it

The promises were those of [the manual](../docs/how-to/security.md#renewing-certificates-and-secrets), and that no label holds anything from a row, a key or an event.
One secured cluster of two nodes, three log servers and a broker ran under a light load, on a machine that was far overloaded. Every post came on a new connection.
Its authorities, certificates, four tokens and Kafka password were renewed in place and by a swapped symlink, in right and wrong orders. Then the broker got a new
certificate, the old authorities were removed, and each process was restarted in turn.

- Renewed certificates and tokens were in use within 1.2 s. Each process was ready within 1.7 s of its restart.
- All 292 posts were applied, and only two tries failed, each at a node that was being restarted. The 21,187 events that Kafka acknowledged had one result each, and the balance was exact.
- In each partition the first result had `ledgerline-epoch`, and its values never fell.
- None of the 14,296 different lines that the token `metrics` fetched held a planted id, key, wallet, currency or path, while `/v1/status` showed the hot key.
  Nor did any of 1,525 from a second cluster that hung on a poison event.

| finding | verdict |
| --- | --- |
| An HTTP certificate that came before its authority was used at once. `status` could then ask no process, and said that results did not flow. The alert said that the old files were still in use, which held only for the mesh | Fixed. It waits until the `ca` beside it would accept it |
| A wrong store key was used at once, so that every request failed. A key that is half replaced, or too new for the store, does the same | Fixed. One `HEAD` tries a new key first, and is repeated each second until it passes. Falling back after a 403 would have failed a real request, and the library does not say which key signed it |
| An emptied token file keeps its tokens, and raises `renewal_refused` | Kept. A full disk or a failed fetch of secrets empties a file too, and would stop all posts. Writing a new token revokes the old within a second, as the manual now says |
| A token that is cut to 20 characters replaces the whole one | Kept. Nothing tells it from a short token that was meant, and a writer would have to stall for half a second within one line |
| Open connections outlast their authority | Kept, as the manual says. Not tried |

The tests of both fixes failed first. The second was seen only against a mock, as the local store takes no keys.
The trial was repeated after the fixes. The early certificate now waited, and the overview stayed healthy. All 820 posts and 10,489 events from Kafka counted once, and nothing leaked.
