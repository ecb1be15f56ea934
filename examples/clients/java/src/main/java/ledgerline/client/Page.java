package ledgerline.client;

import java.util.Optional;
import java.util.regex.Pattern;

/** What a scan found, as the JSON of {@code GET /v1/tables/{table}/rows}. */
public record Page(Scan scan, String json) {
    /** The ledger writes the cursor before the bracket that opens the rows, which may have a column of that name. */
    private static final Pattern CURSOR = Pattern.compile("[^\\[]*\"next\":\"([^\"]+)\"");

    /** The scan of the following page, unless no row follows. */
    public Optional<Scan> next() {
        var cursor = CURSOR.matcher(json);
        return cursor.lookingAt() ? Optional.of(scan.cursor(cursor.group(1))) : Optional.empty();
    }
}
