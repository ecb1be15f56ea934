package ledgerline.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;

/** How events become a request's body, and its answer becomes results. */
enum Form {
    /** An event that fits only with nothing around it. It is alone in its batch. */
    ALONE("events", "application/octet-stream"),
    LINES("batch", "application/x-ndjson"),
    FRAMES("frames", "application/octet-stream");

    static final int MAX_EVENTS = 1000;
    /** It counts the whole body, as a proxy does. nginx takes exactly this much by default. */
    static final int MAX_BYTES = 1 << 20;
    /** A frame begins with its length. That is also more than a line's end takes. */
    static final int LENGTH_BYTES = Integer.BYTES;

    final String route;
    final String contentType;

    Form(String route, String contentType) {
        this.route = route;
        this.contentType = contentType;
    }

    /** Lines if every event is one line of text, and otherwise frames. */
    static Form of(List<byte[]> events) {
        if (events.get(0).length + LENGTH_BYTES > MAX_BYTES) {
            return ALONE;
        }
        return events.stream().allMatch(Form::isOneLine) ? LINES : FRAMES;
    }

    byte[] join(List<byte[]> events) {
        var body = new ByteArrayOutputStream();
        for (byte[] event : events) {
            if (this == FRAMES) {
                body.writeBytes(ByteBuffer.allocate(LENGTH_BYTES).putInt(event.length).array());
            }
            body.writeBytes(event);
            if (this == LINES) {
                body.write('\n');
            }
        }
        return body.toByteArray();
    }

    /** Throws a {@link RuntimeException} if the answer ends within a frame. */
    List<String> split(byte[] answer) {
        if (this != FRAMES) {
            return new String(answer, UTF_8).lines().toList();
        }
        var results = new ArrayList<String>();
        for (var rest = ByteBuffer.wrap(answer); rest.hasRemaining(); ) {
            int length = rest.getInt();
            results.add(new String(answer, rest.position(), length, UTF_8));
            rest.position(rest.position() + length);
        }
        return results;
    }

    private static boolean isOneLine(byte[] event) {
        boolean isAscii = true;
        for (byte it : event) {
            if (it >= 0 && it < ' ' && it != '\t') {
                return false;
            }
            isAscii &= it >= 0;
        }
        try {
            return isAscii || UTF_8.newDecoder().decode(ByteBuffer.wrap(event)).hasRemaining();
        } catch (CharacterCodingException notText) {
            return false;
        }
    }
}
