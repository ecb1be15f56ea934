package ledgerline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/** Which rows of an ordered table or an index {@link Client#page} reads. Each method returns a changed copy. */
public final class Scan {
    /** Such as {@code tables/entries}. */
    private final String source;
    /** Their values are escaped. */
    private final Map<String, String> parameters;

    private Scan(String source, Map<String, String> parameters) {
        this.source = source;
        this.parameters = parameters;
    }

    /** The first 100 rows whose keys begin with these columns. */
    public static Scan of(String table, Object... prefix) {
        return new Scan("tables/" + escape(table), Map.of("prefix", columns(prefix)));
    }

    /** The first 100 rows that have this value of an index. Such a scan takes no {@link #min} or {@link #max}. */
    public static Scan by(String index, Object... value) {
        return new Scan("indexes/" + escape(index), Map.of("value", columns(value)));
    }

    /** The most rows of a page, up to 1,000. */
    public Scan limit(int rows) {
        return with("limit", rows);
    }

    /** Begins with the highest key. */
    public Scan descending() {
        return with("order", "desc");
    }

    /** The lowest value of the column after the prefix. */
    public Scan min(Object value) {
        return with("min", value);
    }

    /** The highest value of the column after the prefix. */
    public Scan max(Object value) {
        return with("max", value);
    }

    /** Goes on after the page whose {@code next} this was. */
    public Scan cursor(String next) {
        return with("cursor", next);
    }

    String path() {
        var pairs = parameters.entrySet().stream().map(it -> it.getKey() + "=" + it.getValue());
        return "/v1/" + source + "/rows?" + pairs.collect(joining("&"));
    }

    private Scan with(String name, Object value) {
        var changed = new TreeMap<>(parameters);
        changed.put(name, escape(value));
        return new Scan(source, changed);
    }

    private static String columns(Object[] values) {
        return Arrays.stream(values).map(Scan::escape).collect(joining(","));
    }

    private static String escape(Object value) {
        if (value instanceof byte[] bytes) {
            return escape("\\x" + HexFormat.of().formatHex(bytes));
        }
        return URLEncoder.encode(value instanceof BigDecimal number ? number.toPlainString() : value.toString(), UTF_8);
    }
}
