# Estimating the p99

`doctor` has a few seconds to say what p99 a deployment will have, perhaps before the ledger exists. [Its page](../docs/doctor.md#the-estimate) states the model.
