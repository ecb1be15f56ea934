//! Keeps web pages away from a ledger that has no tokens.
//!
//! Any page can have its browser post to loopback, but the browser then adds an `Origin`. A page can
//! also point its own host name at loopback, and then read the answers, but the browser sends that
//! name as the `Host`. The console never posts, and is opened under one of the ledger's own names.
//!
//! Proxies and containers use names without a dot. Somebody on the local network can own such a name
//! too, so browsers may not use one. They always send `Accept-Language`, which no page can remove.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{MatchedPath, Request};
use axum::http::header::{ACCEPT_LANGUAGE, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::response::Response;
use ledgerline_config::Config;
use ledgerline_config::security::Role;

use super::access::{refuse, role_needed};
use super::connections::Use;
use super::error::Kind;

const NO_POSTS: &str = "a ledger without tokens takes no posts from web pages; \
                        leave out the `Origin` header, or add [security.tokens]";
const NO_STRANGE_HOSTS: &str = "a ledger on loopback without tokens does not answer to this \
                                `Host`; use `localhost` or an IP address, or add [security.tokens]";

/// The names under which a node may be asked.
pub(super) enum Hosts {
    /// It trusts a network, whose names for it are unknown.
    Any,
    /// The names in the configuration file, and those that no public web site can have.
    Local(Arc<[String]>),
}

impl Hosts {
    /// Without tokens, a node is on loopback unless its configuration file allows an insecure
    /// network.
    pub fn new(config: &Config) -> Hosts {
        if config.security.allow_insecure_network {
            return Hosts::Any;
        }
        let nodes = config.nodes.iter().map(|node| &node.http);
        let addresses = nodes.chain(config.log_servers.iter().map(|server| &server.http));
        Hosts::Local(addresses.filter_map(|address| name_in(address.as_bytes())).collect())
    }

    fn include(&self, host_header: &[u8], may_be_browser: bool) -> bool {
        let Hosts::Local(configured) = self else { return true };
        name_in(host_header).is_some_and(|name| {
            !name.contains('.') && !may_be_browser
                || name == "localhost"
                || name.ends_with(".localhost")
                || name.parse::<IpAddr>().is_ok()
                || configured.contains(&name)
        })
    }
}

/// The host of `host:port`, in one spelling.
fn name_in(address: &[u8]) -> Option<String> {
    let authority = Authority::try_from(address).ok()?;
    Some(authority.host().trim_matches(['[', ']', '.']).to_ascii_lowercase())
}

pub(super) async fn keep_out<Next: Future<Output = Response>>(
    hosts: &Hosts,
    route: &MatchedPath,
    request: Request,
    next: impl FnOnce(Request) -> Next,
) -> Response {
    let headers = request.headers();
    let may_be_browser = headers.contains_key(ACCEPT_LANGUAGE);
    let advice = if !request.method().is_safe() && headers.contains_key(ORIGIN) {
        NO_POSTS
    } else if headers.get(HOST).is_some_and(|host| !hosts.include(host.as_bytes(), may_be_browser))
    {
        NO_STRANGE_HOSTS
    } else {
        let needed = role_needed(request.method(), route.as_str());
        Use::note(&request, needed.unwrap_or(Role::Metrics), Role::Admin);
        return next(request).await;
    };
    refuse(request, Kind::Forbidden.because(advice)).await
}
