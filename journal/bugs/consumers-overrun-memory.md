# Many consumers took a node past its memory, and a few could stall the rest

**Who found it.** An independent test of a node's bounds, by a model.

**How it showed.** 300 consumers of results took a node with `memory_mib = 1024` to 2,600 MiB
(`many_consumers_overrun_memory`). Three that stopped reading stalled another for 35 s, and one reader of old records
could stall all others.

**The cause.** A fetch copied its records first, and then waited for room. A response kept its room for up to 38 s, and
one with old records kept 16 MiB whatever its size. Other large responses took no room at all.

**The fix.** A response that finds no room is dropped, and made again once there is some. A fetch takes at most half of
the free room, so that responses shrink until sockets buffer them whole. The room for reading old records is given back
before the write. A client that reads nothing for 5 s while others wait is disconnected. The script's node now takes 205
MiB.

**What it costs.** While room is short, records are copied twice and fetches return less. Old and recent records now
share the room of unwritten responses.

**The test.** Those in `crates/kafka-server/tests/requests/memory.rs`, and
`a_consumer_that_stops_reading_gives_its_room_up_to_one_that_waits`.
