package ledgerline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import ledgerline.client.LedgerlineException.NotApplied;
import ledgerline.client.LedgerlineException.OutcomeUnknown;

/**
 * Gets one request answered, whichever node fails.
 *
 * <p>A copy that fails is replaced, and one that is slow is joined by another in a different zone. A node that fails,
 * or is overtaken by a later copy, is doubted. Requests avoid it until it answers that copy or a probe. Further copies
 * come out of a budget, so that they add little to a ledger that is overloaded. Times are in nanoseconds.
 */
final class Gateways {
    private static final int MAX_COPIES = 3;
    /** A node with so many copies under way gets no hedges, which bounds what a silent node holds up. */
    private static final int BUSY_COPIES = 32;
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(10);
    private static final long MILLISECOND = 1_000_000;
    private static final long PROBE_EVERY = 1000 * MILLISECOND;
    /** Each request adds this share of a copy to the budget, which holds at most {@code BUDGET_COPIES}. */
    private static final double BUDGET_SHARE = 0.2;
    private static final double BUDGET_COPIES = 100;
    /** A copy that the budget cannot pay for looks again this often. */
    private static final long BUDGET_POLL = 50 * MILLISECOND;
    /** A copy is free this long after the last one, which is what the ledger's Retry-After asks for. */
    private static final long FREE_AFTER = 1000 * MILLISECOND;
    private static final Pattern EXPIRED = Pattern.compile("\"expired\"\\s*:\\s*true");
    private static final Pattern UNAVAILABLE = Pattern.compile("\"error\"\\s*:\\s*\"unavailable\"");
    private static final Pattern UNKNOWN_ID = Pattern.compile("\"error\"\\s*:\\s*\"unknown_id\"");

    private static final class Node {
        final String url;
        int copies;
        String zone;
        boolean isDoubted, isKnown, isProbed;
        long answeredAt = System.nanoTime(), probeAt = answeredAt;

        Node(String url) {
            if (!url.matches("https?://.+") || URI.create(url).getHost() == null) {
                throw new IllegalArgumentException(url + " is not a node's address; write it as https://HOST:PORT");
            }
            this.url = url.replaceAll("/+$", "");
        }
    }

    /** What became of one copy: an answer, or else a problem. */
    private record Reply(Node node, byte[] answer, String problem, boolean mayHaveRun, boolean isLasting,
            boolean isOverloaded) {
        Reply(Node node, byte[] answer, String problem, boolean mayHaveRun, boolean isLasting) {
            this(node, answer, problem, mayHaveRun, isLasting, false);
        }

        Reply inDoubt() {
            return new Reply(node, answer, problem, true, isLasting, isOverloaded);
        }
    }

    /**
     * One copy's body, which counts how often it is sent. With {@code jdk.httpclient.enableAllMethodRetry}, the JDK
     * resends a request whose connection broke, and reports only what became of the last try.
     */
    private record Body(byte[] bytes, AtomicInteger sendings) implements HttpRequest.BodyPublisher {
        @Override
        public long contentLength() {
            return bytes.length;
        }

        @Override
        public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
            sendings.incrementAndGet();
            HttpRequest.BodyPublishers.ofByteArray(bytes).subscribe(subscriber);
        }
    }

    private final List<Node> nodes;
    private final HttpClient http;
    private final String token;
    private final long hedgeAfter;
    private final int mostCopies;
    private volatile double median = 20 * MILLISECOND;
    private double budget = BUDGET_COPIES;

    Gateways(List<String> urls, String token, SSLContext sslContext, Duration hedgeAfter) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("give the address of at least one node");
        }
        var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        builder.connectTimeout(COPY_TIMEOUT.dividedBy(2));
        this.http = (sslContext == null ? builder : builder.sslContext(sslContext)).build();
        this.nodes = urls.stream().map(Node::new).toList();
        this.token = token;
        this.hedgeAfter = hedgeAfter == null ? 0 : hedgeAfter.toNanos();
        this.mostCopies = hedgeAfter == null ? 1 : Math.min(MAX_COPIES, nodes.size());
    }

    /**
     * Returns the body of the first 200. It must be safe for the request to arrive several times.
     *
     * <p>One whose body is null is a GET. The answer is empty if the ledger knows no such id.
     */
    byte[] post(String path, Map<String, String> headers, byte[] body, long deadline) throws InterruptedException {
        var request = HttpRequest.newBuilder();
        headers.forEach(request::header);
        if (token != null) {
            request.header("Authorization", "Bearer " + token.strip());
        }
        var replies = new LinkedBlockingQueue<Reply>();
        var asked = new HashMap<Node, Long>();
        long began = System.nanoTime(), nextCopy = began, freeAt = began;
        earn();
        int failures = 0, lasting = 0;
        boolean mayHaveRun = false;
        String problem = "no node answered in time";
        for (long now = began; deadline - now > 0; now = System.nanoTime()) {
            // One node may have an old token or certificate, so a lasting problem gets a second opinion.
            boolean isHopeless = lasting >= Math.min(2, nodes.size());
            if (isHopeless && asked.isEmpty()) {
                break;
            }
            boolean maySend = !isHopeless && asked.size() < mostCopies;
            if (maySend && now - nextCopy >= 0) {
                Node node = choose(asked.keySet(), now - freeAt >= 0);
                if (node == null) {
                    nextCopy = now + BUDGET_POLL;
                    continue;
                }
                asked.put(node, now);
                sendCopy(node, request.uri(URI.create(node.url + path)), new Body(body, new AtomicInteger()), replies);
                freeAt = now + FREE_AFTER;
                // Following the median keeps a ledger that is slow everywhere from getting everything twice.
                nextCopy = now + Math.max(hedgeAfter, (long) (1.5 * median)) * asked.size() * asked.size();
                continue;
            }
            Reply reply = replies.poll(Math.min(deadline - now, maySend ? nextCopy - now : Long.MAX_VALUE), NANOSECONDS);
            if (reply == null) {
                continue;
            }
            long sentAt = asked.remove(reply.node);
            if (reply.answer != null) {
                doubtOvertaken(asked, sentAt);
                median *= System.nanoTime() - began > median ? 1.05 : 0.95;
                return reply.answer;
            }
            if (reply.isLasting || lasting == 0) {
                problem = reply.node.url + ": " + reply.problem;
            }
            mayHaveRun |= reply.mayHaveRun;
            lasting += reply.isLasting ? 1 : 0;
            // One failure points at a node, and several at the whole ledger.
            long pause = Math.min(20L * failures++, 500) * MILLISECOND;
            nextCopy = System.nanoTime() + (long) (pause * ThreadLocalRandom.current().nextDouble(0.5, 1));
            long unpaidPause = (long) (FREE_AFTER * ThreadLocalRandom.current().nextDouble(1, 1.5));
            freeAt = failures == 1 && !reply.isOverloaded ? nextCopy : System.nanoTime() + unpaidPause;
        }
        // Only reads have no key, and they change nothing.
        if (headers.containsKey("Idempotency-Key") && (mayHaveRun || !asked.isEmpty())) {
            throw new OutcomeUnknown(path + " may or may not take effect, now or later (" + problem + ")");
        }
        throw new NotApplied(path + " had no effect (" + problem + ")");
    }

    private synchronized void earn() {
        budget = Math.min(budget + BUDGET_SHARE, BUDGET_COPIES);
    }

    private synchronized void doubtOvertaken(Map<Node, Long> asked, long winnerSentAt) {
        asked.forEach((node, askedAt) -> node.isDoubted |= askedAt - node.answeredAt > 0 && winnerSentAt - askedAt > 0);
    }

    private synchronized void startProbes() {
        long now = System.nanoTime();
        for (Node node : nodes) {
            if ((node.isDoubted || !node.isKnown) && !node.isProbed && now - node.probeAt >= 0 && nodes.size() > 1) {
                node.isProbed = true;
                var request = HttpRequest.newBuilder(URI.create(node.url + "/readyz")).build();
                var exchange = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
                exchange.copy().orTimeout(COPY_TIMEOUT.toNanos(), NANOSECONDS).whenComplete((response, error) -> {
                    if (error != null) {
                        exchange.cancel(true);
                    }
                    handleProbed(node, response);
                });
            }
        }
    }

    /** The response is null if there was none. */
    private synchronized void handleProbed(Node node, HttpResponse<Void> response) {
        node.isProbed = false;
        node.probeAt = System.nanoTime() + PROBE_EVERY;
        if (response != null) {
            node.zone = response.headers().firstValue("Ledgerline-Zone").orElse(node.zone);
            node.isKnown |= response.statusCode() == 200;
            node.isDoubted &= response.statusCode() != 200;
        }
    }

    /** Pays for a copy, and picks the node with the fewest under way among those most likely to answer. */
    private synchronized Node choose(Set<Node> asked, boolean isFree) {
        startProbes();
        var others = new ArrayList<>(nodes);
        others.removeIf(node -> asked.contains(node) || !asked.isEmpty() && node.copies >= BUSY_COPIES);
        // Nodes of one zone fail together, so a second copy there is only a last resort.
        var elsewhere = new ArrayList<>(others);
        elsewhere.removeIf(node -> asked.stream().anyMatch(it -> it.zone != null && it.zone.equals(node.zone)));
        boolean isOneZone = nodes.stream().map(node -> node.zone).distinct().count() == 1;
        if (!elsewhere.isEmpty() || !(isFree || isOneZone)) {
            others = elsewhere;
        }
        if (others.isEmpty() || !isFree && budget < 1) {
            return null;
        }
        Collections.shuffle(others);
        Comparator<Node> byDoubt = Comparator.comparing(node -> node.isDoubted);
        Node best = Collections.min(others, byDoubt.thenComparingInt(node -> node.copies));
        best.copies++;
        budget -= isFree ? 0 : 1;
        return best;
    }

    private void sendCopy(Node node, HttpRequest.Builder request, Body body, Queue<Reply> replies) {
        var built = (body.bytes == null ? request.GET() : request.POST(body)).build();
        var exchange = http.sendAsync(built, HttpResponse.BodyHandlers.ofByteArray());
        // A request's own timeout ends with the answer's headers, and a node may fall silent after those.
        exchange.copy().orTimeout(COPY_TIMEOUT.toNanos(), NANOSECONDS).whenComplete((response, error) -> {
            Reply reply = error == null ? judge(node, response) : judge(node, error);
            if (error != null) {
                exchange.cancel(true);
            }
            synchronized (this) {
                node.copies--;
                node.isDoubted = reply.answer == null;
                if (node.isDoubted) {
                    node.probeAt = System.nanoTime() + PROBE_EVERY;
                } else {
                    node.answeredAt = System.nanoTime();
                }
            }
            // An answer speaks for one sending, and a failure to connect for none.
            replies.add(body.sendings.get() > (error == null ? 1 : 0) ? reply.inDoubt() : reply);
        });
    }

    private static Reply judge(Node node, HttpResponse<byte[]> response) {
        int status = response.statusCode();
        if (status == 200) {
            return new Reply(node, response.body(), null, true, false);
        }
        String body = new String(response.body(), UTF_8);
        if (status == 404 && UNKNOWN_ID.matcher(body).find()) {
            return new Reply(node, new byte[0], null, true, false);
        }
        String problem = status + " " + body.substring(0, Math.min(body.length(), 1000));
        if (status >= 500) {
            // A proxy may say 503 of a request that it has passed on, so only the ledger's own word counts.
            boolean wasRefused = status == 503 && UNAVAILABLE.matcher(body).find();
            return new Reply(node, null, problem, !wasRefused, EXPIRED.matcher(body).find());
        }
        return new Reply(node, null, problem, false, status != 408 && status != 429, status == 429);
    }

    private static Reply judge(Node node, Throwable error) {
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            boolean isDistrusted = cause instanceof CertificateException;
            if (isDistrusted || cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException) {
                return new Reply(node, null, cause.toString(), false, isDistrusted);
            }
        }
        return new Reply(node, null, error.toString(), true, false);
    }
}
