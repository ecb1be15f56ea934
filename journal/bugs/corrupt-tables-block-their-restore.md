# Corrupt tables took the room that their restore needed

**Who found it.** An independent test of storage, by a model.

**How it showed.** One byte flipped on a disk that was half full. The node moved its tables to `store/set-aside/`, and waited for room for ever.

**The cause.** They were kept for a person to look at, until the next corruption.

**The fix.** Only their label and the note of the damage stay. A start also deletes what an earlier release has kept there.

**Its cost.** The damaged file is gone before anybody can examine it.

**The test.** The state store's test of damaged row files now demands that they are deleted.
