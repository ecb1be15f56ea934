//! Secrets, TLS, test certificates and checksummed [`frames`], for the connections that Ledgerline
//! makes or takes.
//!
//! The configuration says only where things are: a [`SecretSource`] names a file or a variable,
//! and [`TlsFiles`] name certificates. Loading them gives a [`Secret`], which cannot be printed,
//! and a [`Connector`] or an [`Acceptor`], which turn a TCP connection into a [`Socket`]. Their
//! defaults leave the connection as it is, so code that uses them has one path for both cases.
//!
//! What was read from files is a [`Renewed`] value, which follows them without a restart.
//!
//! [`Strangers`] and [`resources`] bound what anybody can take from a process without a credential.
//! A port drops the requests that have waited out one of the process's [`pauses`].

mod certificate;
pub mod frames;
pub mod pauses;
pub mod renewal;
pub mod resources;
mod secret;
mod socket;
mod strangers;
mod test_files;
mod tls;
mod trust;

pub use renewal::Renewed;
pub use secret::{Secret, SecretSource, without_secrets};
pub use socket::{Acceptor, Blocking, Connector, Socket, is_tls_failure, move_to, split};
pub use strangers::Strangers;
pub use test_files::TestFiles;
pub use tls::TlsFiles;
pub use trust::TrustedStream;
