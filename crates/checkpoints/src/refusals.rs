//! Takes the credentials out of a store's refusals, before they become errors and log lines.
//!
//! S3 repeats a session token beside a refusal's code and message, also in hexadecimal. Other servers
//! may repeat anything that they were sent.

use ledgerline_security::without_secrets;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};

const MOST_BYTES: usize = 16 << 10;
/// A header or query parameter is a credential if its name has one of these words.
const SECRET_NAMES: [&str; 5] = ["authorization", "token", "sig", "secret", "-key"];

/// The library's own way to connect, with refusals cleaned.
#[derive(Debug)]
pub(super) struct CleaningConnector;

#[derive(Debug)]
struct CleaningClient(HttpClient);

impl HttpConnector for CleaningConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CleaningClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[async_trait::async_trait]
impl HttpService for CleaningClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let secrets = secrets_in(&request);
        let response = self.0.execute(request).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        // The status is the answer, even if its explanation is cut off.
        let body = body.bytes().await.unwrap_or_default();
        let body = String::from_utf8_lossy(&body[..body.len().min(MOST_BYTES)]);
        let body = code_and_message(&body).unwrap_or(body.into());
        let body = without_secrets(&body, secrets.iter().map(String::as_str));
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn secrets_in(request: &HttpRequest) -> Vec<String> {
    let headers = request.headers().iter();
    let headers = headers.filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?)));
    let query = request.uri().query().unwrap_or_default().split('&');
    let sent = headers.chain(query.filter_map(|pair| pair.split_once('=')));
    sent.filter(|(name, _)| SECRET_NAMES.iter().any(|word| name.to_lowercase().contains(word)))
        // What comes before an S3 signature is no secret, and names the region.
        .map(|(_, value)| value.split_once("Signature=").map_or(value, |(_, last)| last).to_owned())
        .collect()
}

fn code_and_message(xml: &str) -> Option<String> {
    let element = |name: &str| {
        let (_, rest) = xml.split_once(&format!("<{name}>"))?;
        Some(format!("<{name}>{}</{name}>", rest.split('<').next()?))
    };
    Some(format!("<Error>{}{}</Error>", element("Code")?, element("Message").unwrap_or_default()))
}
