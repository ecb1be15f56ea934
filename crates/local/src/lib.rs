//! Fetches and runs Kafka and an S3 server as local processes.
