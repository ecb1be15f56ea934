import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import ledgerline.client.Client;
import ledgerline.client.LedgerlineException;
import ledgerline.client.Scan;

/** Puts the Java library behind the protocol that support.py describes. */
public class Driver {
    private static final PrintStream OUT = new PrintStream(System.out, true, UTF_8);

    public static void main(String[] arguments) throws Exception {
        var builder = Client.builder(List.of(arguments[0].split(",")))
            .token(arguments[1].isEmpty() ? null : arguments[1])
            .timeout(Duration.ofSeconds(Long.parseLong(arguments[3])))
            .hedgeAfter(Duration.ofMillis(Long.parseLong(arguments[6])))
                .batchesInFlight(Integer.parseInt(arguments[4]))
            .bufferBytes(Long.parseLong(arguments[5]));
        if (!arguments[2].isEmpty()) {
            builder.trust(Path.of(arguments[2]));
        }
        var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        try (Client client = builder.build()) {
            int count = 0;
            for (String line; (line = input.readLine()) != null; ) {
                int number = count++;
                String[] words = line.split(" ", 2);
                try {
                    if (words[0].equals("read")) {
                        report(number, client.read(words[1]).strip(), null);
                    } else if (words[0].equals("pages")) {
                        Object[] prefix = words[1].substring(1, words[1].length() - 1).split("\\|");
                        var pages = new ArrayList<String>();
                        for (Scan scan = Scan.of("entries", prefix).descending().min(5).limit(1000); scan != null; ) {
                            var page = client.page(scan);
                            pages.add(page.json());
                            scan = page.next().orElse(null);
                        }
                        report(number, pages.toString(), null);
                    } else if (words[0].equals("find")) {
                        Object[] value = words[1].substring(1, words[1].length() - 1).split("\\|");
                        report(number, client.page(Scan.by("by_name", value).limit(2).descending().cursor("a-_1")).json(), null);
                    } else if (words[0].equals("outcome")) {
                        String id = words[1].substring(1, words[1].length() - 1);
                        report(number, client.outcome("transfers", id).orElse("null"), null);
                    } else {
                        var future = words[1].startsWith("0x")
                            ? client.send(words[0], HexFormat.of().parseHex(words[1].substring(2)))
                            : client.send(words[0], words[1]);
                        future.whenComplete((result, error) -> report(number, result, error));
                    }
                } catch (LedgerlineException error) {
                    report(number, null, error);
                }
            }
        }
    }

    private static void report(int number, String result, Throwable error) {
        OUT.println(number + (error == null ? " ok " + result.replace("\n", "") : " " + error.getClass().getSimpleName() + " " + error.getMessage()));
    }
}
