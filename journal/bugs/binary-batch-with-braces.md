# A binary batch ran as fragments if one of them looked like JSON

**Found by** the project's own list of known issues. Script: `binary_batch_runs_as_fragments`.

**How it showed.** Two binary events that were posted to `/batch` ran as four, and credited cards that nobody had named.

**Cause.** One line of the form `{...}` was taken as proof that the body held lines of JSON.

**Fix.** The stream's codec now says whether it reads only text, as the JSON codec does. For any other codec, a body
that has a line feed and is not text gets 400. A binary event whose every byte happens to be printable cannot be told
from lines of text.

**Cost.** A custom text codec must return true from `reads_only_text`, or one line of bad UTF-8 refuses its whole batch.

**Test.** `a_binary_batch_is_refused_whatever_its_pieces_look_like` in `crates/server/src/http/batches.rs`.
