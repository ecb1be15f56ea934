//! Sending a writer's files to the checkpoint store while it makes the next ones.
//!
//! A file that is sent at the network's full speed fills the queues that an epoch's payloads must
//! pass too. So a writer that takes its time has each file *spread* over as long as it took to
//! make.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService, ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};

use super::Result;
use super::location::{CONNECT_TIMEOUT, REQUEST_TIMEOUT};
use super::objects::{Objects, Task, block_on, spawn};

/// Several small files may be on their way together, but only one of the largest.
const MOST_SENDING_BYTES: usize = 24 << 20;
/// Caps the time over which one file is spread, so that a writer that was stalled does not also
/// upload slowly.
const LONGEST_SPREAD: Duration = Duration::from_secs(1);
/// A spread file is sent in pieces of this size: about a millisecond of a small machine's
/// bandwidth.
const PIECE_BYTES: usize = 128 << 10;

/// One writer's uploads, which are cancelled with this. Its methods block.
pub(super) struct Uploads {
    objects: Objects,
    /// Each with its size, oldest first.
    sending: VecDeque<(usize, Task<Result<()>>)>,
    /// When the writer began its next file.
    pub begun_at: Instant,
    /// Whether the files are spread.
    pub spreads: bool,
}

impl Uploads {
    pub fn new(objects: &Objects) -> Uploads {
        let (sending, begun_at) = (VecDeque::new(), Instant::now());
        Uploads { objects: objects.clone(), sending, begun_at, spreads: false }
    }

    pub fn send(&mut self, path: String, bytes: Bytes) -> Result<()> {
        let spread = self.spreads.then(|| Spread(self.begun_at.elapsed().min(LONGEST_SPREAD)));
        self.wait_until_at_most(MOST_SENDING_BYTES.saturating_sub(bytes.len()))?;
        let (objects, size) = (self.objects.clone(), bytes.len());
        let upload = spawn(async move { objects.upload(&path, bytes, spread).await });
        self.sending.push_back((size, upload));
        self.begun_at = Instant::now();
        Ok(())
    }

    /// Returns once every file is durable.
    pub fn finish(mut self) -> Result<()> {
        self.sending.drain(..).try_for_each(|(_, upload)| block_on(upload))
    }

    fn wait_until_at_most(&mut self, bytes: usize) -> Result<()> {
        while self.sending.iter().map(|(size, _)| size).sum::<usize>() > bytes
            && let Some((_, oldest)) = self.sending.pop_front()
        {
            block_on(oldest)?;
        }
        Ok(())
    }
}

/// Marks a request whose body is to be sent evenly over this time.
#[derive(Clone, Copy)]
pub(super) struct Spread(Duration);

/// Makes clients for S3 that heed [`Spread`], as `object_store`'s own takes a body only whole.
#[derive(Debug)]
pub(super) struct SpreadingConnector;

#[derive(Debug)]
struct SpreadingClient {
    usual: HttpClient,
    spreading: reqwest::Client,
}

impl HttpConnector for SpreadingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let usual = ReqwestConnector::default().connect(options)?;
        let option = |key| options.get_config_value(&key).filter(|value| value != "false");
        // Only `object_store`'s own client honours these options, so it is used if any of them is
        // set.
        let special = [ClientConfigKey::ProxyUrl, ClientConfigKey::AllowInvalidCertificates];
        if special.into_iter().any(|key| option(key).is_some()) {
            return Ok(usual);
        }
        let mut builder = reqwest::Client::builder()
            .connect_timeout(CONNECT_TIMEOUT)
            .timeout(REQUEST_TIMEOUT)
            .https_only(option(ClientConfigKey::AllowHttp).is_none())
            .http1_only();
        if option(ClientConfigKey::NoSystemCertificates).is_some() {
            builder = builder.tls_certs_only([]);
        }
        let failed = |error| object_store::Error::Generic { store: "S3", source: Box::new(error) };
        Ok(HttpClient::new(SpreadingClient { usual, spreading: builder.build().map_err(failed)? }))
    }
}

#[async_trait]
impl HttpService for SpreadingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(&Spread(time)) = request.extensions().get() else {
            return self.usual.execute(request).await;
        };
        // Uploading a file again does no harm, so every failure may be retried.
        let failed = |error| HttpError::new(HttpErrorKind::Request, error);
        let (head, body) = request.into_parts();
        let frames: Vec<Bytes> = body.into_data_stream().try_collect().await?;
        let request = self.spreading.request(head.method, head.uri.to_string());
        let request = request.headers(head.headers).body(spread_over(time, &frames));
        let response: hyper::Response<reqwest::Body> = request.send().await.map_err(failed)?.into();
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(failed))))
    }
}

fn spread_over(time: Duration, frames: &[Bytes]) -> reqwest::Body {
    let pieces = frames.iter().flat_map(|all| all.chunks(PIECE_BYTES).map(|it| all.slice_ref(it)));
    let pieces: Vec<Bytes> = pieces.collect();
    let (start, gap) = (tokio::time::Instant::now(), time / pieces.len().max(1) as u32);
    let in_turn = move |(number, piece)| async move {
        tokio::time::sleep_until(start + gap * number).await;
        Ok::<Bytes, std::convert::Infallible>(piece)
    };
    reqwest::Body::wrap_stream(stream::iter((0..).zip(pieces)).then(in_turn))
}
