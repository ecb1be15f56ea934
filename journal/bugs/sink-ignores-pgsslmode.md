# The sink connected in plain text under `PGSSLMODE=require`

**Found by** an independent test of the connectors, by a model.

**How it showed.** It took `PGPASSWORD` from the environment, and connected without TLS.

**Cause.** The driver reads no environment variable.

**Fix.** The sink reads `PGSSLMODE` and `PGSSLROOTCERT`, and refuses a mode that it does not know.

**Cost.** None.

**Test.** `the_sink_takes_tls_from_the_environment`.
