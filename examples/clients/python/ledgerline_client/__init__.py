"""Posts events to Ledgerline in batches, with idempotency keys, retries and hedging."""

from ._client import Client
from ._errors import LedgerlineError, NotApplied, OutcomeUnknown

__all__ = ["Client", "LedgerlineError", "NotApplied", "OutcomeUnknown"]
