package ledgerline.client;

/** An event has no result, or a read has no answer. A rejected event is a result, and not an exception. */
public abstract sealed class LedgerlineException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private LedgerlineException(String message) {
        super(message);
    }

    /** The request has had no effect, and never will. It is safe to send again. */
    public static final class NotApplied extends LedgerlineException {
        private static final long serialVersionUID = 1;

        NotApplied(String message) {
            super(message);
        }
    }

    /** The event takes effect once or not at all, possibly later. Sending it again may apply it twice. */
    public static final class OutcomeUnknown extends LedgerlineException {
        private static final long serialVersionUID = 1;

        OutcomeUnknown(String message) {
            super(message);
        }
    }
}
