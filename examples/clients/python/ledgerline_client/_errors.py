"""The two ways in which a request can fail. A rejected event is a result, and not an error."""


class LedgerlineError(Exception):
    """An event has no result, or a read has no answer."""


class NotApplied(LedgerlineError):
    """The request has had no effect, and never will. It is safe to send again."""


class OutcomeUnknown(LedgerlineError):
    """The event takes effect once or not at all, possibly later. Sending it again may apply it twice."""
