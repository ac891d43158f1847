//! An archive in an S3-compatible bucket. It uses only `GetObject` and `PutObject`.
//!
//! `object_store` signs the requests. Its client would hold a whole upload in memory, and hides the
//! error codes that tell a missing bucket from a missing key.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, CONTENT_RANGE, IF_NONE_MATCH, RANGE};
use http::{HeaderName, Method, StatusCode};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::HttpRequestBody;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Body, Certificate, Client, Response};
use rustls::crypto::CryptoProvider;
use serde::Deserialize;
use tokio::runtime::{Builder, Runtime};
use zledger_config::S3Config;
use zledger_replica::{ArchiveStore, ObjectPart, StoreError};

use super::call::{
    NO_DEADLINE, READ_TIMEOUT, WRITE_TIMEOUT, Worker, create_call, create_timeout_error,
    require_completion,
};
use crate::scheduling::ThreadClass;

/// What Signature Version 4 encodes in a key.
const ENCODED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');
/// S3 asks clients to repeat a request after an internal error or a slow-down.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(200)];

#[derive(Debug)]
pub(super) struct Bucket {
    connector: Arc<Connector>,
    /// `None` only during the drop.
    runtime: Option<Runtime>,
    bucket_url: String,
    prefix: String,
    /// Whether the store has answered a conditional write with 501.
    lacks_conditional_writes: AtomicBool,
}

struct Connector {
    client: Client,
    /// The keys are explicit, so nothing asks an instance metadata service for any.
    credential: AwsCredential,
    region: String,
    /// The URL of the keys' prefix, with a trailing slash.
    base_url: String,
}

impl fmt::Debug for Connector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.base_url)
    }
}

/// The body of an S3 error.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct ErrorDocument {
    code: String,
}

impl Bucket {
    pub fn new(config: &S3Config) -> anyhow::Result<Self> {
        _ = CryptoProvider::clone(&zledger_config::get_provider()).install_default();
        let (keys, certificates) = (config.load_keys()?, config.load_ca_certificates()?);
        let certificates = certificates.iter().map(|it| Certificate::from_der(it));
        let client = Client::builder()
            .tls_certs_merge(certificates.collect::<Result<Vec<_>, _>>()?)
            .https_only(!config.allow_http)
            .http1_only()
            .build()?;
        let bucket_url = format!("{}/{}", config.endpoint.trim_end_matches('/'), config.bucket);
        let prefix = match object_store::path::Path::parse(&config.prefix)?.as_ref() {
            "" => String::new(),
            prefix => format!("{}/", utf8_percent_encode(prefix, ENCODED_CHARACTERS)),
        };
        let base_url = reqwest::Url::parse(&format!("{bucket_url}/{prefix}"))?.into();
        let (key_id, secret_key) = (keys.access_key_id, keys.secret_access_key);
        let credential = AwsCredential { key_id, secret_key, token: None };
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(4)
            .thread_name("archive")
            .on_thread_start(|| ThreadClass::Background.enter())
            .enable_all()
            .build()?;
        Ok(Self {
            connector: Connector { client, credential, region: config.region.clone(), base_url }
                .into(),
            runtime: Some(runtime),
            bucket_url,
            prefix: config.prefix.clone(),
            lacks_conditional_writes: false.into(),
        })
    }

    fn run_call<T: Send + 'static, Call: Future<Output = Result<T, StoreError>> + Send>(
        &self,
        (timeout, deadline, chunks): (Duration, Duration, &mut dyn Iterator<Item = Bytes>),
        call: impl FnOnce(Arc<Connector>, Worker<T>) -> Call + Send + 'static,
    ) -> Result<Option<T>, StoreError> {
        let ((caller, worker), connector) = (create_call(), self.connector.clone());
        let run = async move { worker.send_result(call(connector, worker.clone()).await) };
        let task = self.runtime.as_ref().expect("only the drop takes it").spawn(run);
        let result = caller.wait_for_result((timeout, deadline), chunks);
        task.abort();
        result.unwrap_or_else(|| Err(create_timeout_error(timeout)))
    }
}

impl Drop for Bucket {
    /// A plain drop of a runtime panics on a thread of another.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl ArchiveStore for Bucket {
    fn get_address(&self) -> String {
        format!("{}/{}", self.bucket_url, self.prefix)
    }

    fn get_failure_domain(&self) -> Result<String, StoreError> {
        Ok(self.bucket_url.clone())
    }

    fn read_object(&self, name: &str, range: Range<u64>) -> Result<ObjectPart, StoreError> {
        self.read_object_within(name, range, NO_DEADLINE).map(require_completion)
    }

    fn read_object_within(
        &self,
        name: &str,
        range: Range<u64>,
        deadline: Duration,
    ) -> Result<Option<ObjectPart>, StoreError> {
        let name = name.to_owned();
        self.run_call(
            (READ_TIMEOUT, deadline, &mut std::iter::empty()),
            async move |connector, worker| {
                let mut delays = RETRY_DELAYS.into_iter();
                loop {
                    match (
                        connector.fetch_range(&name, range.clone(), &worker).await,
                        delays.next(),
                    ) {
                        (Err(StoreError::Unavailable(_) | StoreError::Refused(_)), Some(delay)) => {
                            tokio::time::sleep(delay).await;
                        }
                        (result, _) => return result,
                    }
                }
            },
        )
    }

    /// It does not repeat a request, because `chunks` is consumed. The uploader does.
    fn write_object(
        &self,
        name: &str,
        size: u64,
        chunks: &mut dyn Iterator<Item = Bytes>,
    ) -> Result<(), StoreError> {
        let mut headers = vec![(CONTENT_LENGTH, size.to_string())];
        if self.lacks_conditional_writes.load(Ordering::Relaxed) {
            match self.read_object(name, 0..1) {
                Err(StoreError::Missing(_)) => {}
                result => return result.map(drop),
            }
        } else {
            headers.push((IF_NONE_MATCH, "*".to_owned()));
        }
        let key = name.to_owned();
        let (status, code) = self
            .run_call((WRITE_TIMEOUT, NO_DEADLINE, chunks), async move |connector, worker| {
                let chunks = futures_util::stream::try_unfold(size, move |remaining_bytes| {
                    let request = (remaining_bytes > 0).then(|| worker.request_chunk());
                    async move {
                        let Some(request) = request else { return Ok(None) };
                        let chunk = request.await.or(Err(io::ErrorKind::UnexpectedEof))?;
                        let remaining_bytes = remaining_bytes.saturating_sub(chunk.len() as u64);
                        io::Result::Ok(Some((chunk, remaining_bytes)))
                    }
                });
                let body = Some(Body::wrap_stream(chunks));
                Ok(read_status(connector.send_request(Method::PUT, &key, headers, body).await?)
                    .await)
            })
            .map(require_completion)?;
        if status == StatusCode::NOT_IMPLEMENTED {
            self.lacks_conditional_writes.store(true, Ordering::Relaxed);
        }
        match status {
            // The object exists. Some stores say so with 304.
            StatusCode::PRECONDITION_FAILED | StatusCode::NOT_MODIFIED => Ok(()),
            _ if status.is_success() => Ok(()),
            _ => Err(StoreError::Refused(format!("{name}: {status} ({code})"))),
        }
    }
}

impl Connector {
    /// The signature does not cover `body`. Each object is read back and verified before any use.
    async fn send_request(
        &self,
        method: Method,
        name: &str,
        headers: Vec<(HeaderName, String)>,
        body: Option<Body>,
    ) -> Result<Response, StoreError> {
        let url = format!("{}{}", self.base_url, utf8_percent_encode(name, ENCODED_CHARACTERS));
        let builder = http::Request::builder().method(method.clone()).uri(&url);
        let builder = headers.into_iter().fold(builder, |it, (name, value)| it.header(name, value));
        let mut signed = builder.body(HttpRequestBody::empty()).map_err(create_outage_error)?;
        AwsAuthorizer::new(&self.credential, "s3", &self.region)
            .with_sign_payload(body.is_none())
            .try_authorize(&mut signed, None)
            .map_err(create_outage_error)?;
        let builder = self.client.request(method, url).headers(signed.into_parts().0.headers);
        let builder = body.into_iter().fold(builder, reqwest::RequestBuilder::body);
        builder.send().await.map_err(create_outage_error)
    }

    async fn fetch_range(
        &self,
        name: &str,
        range: Range<u64>,
        worker: &Worker<ObjectPart>,
    ) -> Result<ObjectPart, StoreError> {
        let headers = vec![(RANGE, format!("bytes={}-{}", range.start, range.end - 1))];
        let mut response = self.send_request(Method::GET, name, headers, None).await?;
        worker.report_progress();
        let object_size = match response.status() {
            StatusCode::PARTIAL_CONTENT => (response.headers().get(CONTENT_RANGE))
                .and_then(|value| value.to_str().ok()?.rsplit_once('/')?.1.parse().ok()),
            StatusCode::OK if range.start == 0 => response.content_length(),
            // The range starts beyond the end of a truncated object.
            StatusCode::RANGE_NOT_SATISFIABLE => return Ok(ObjectPart::default()),
            _ => return Err(classify_read_failure(name, read_status(response).await)),
        };
        let object_size = object_size
            .ok_or_else(|| StoreError::Refused(format!("{name}: the response has no size")))?;
        let length = range.end.min(object_size).saturating_sub(range.start) as usize;
        let mut bytes = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(create_outage_error)?
            && bytes.len() < length
        {
            worker.report_progress();
            bytes.extend_from_slice(&chunk[..chunk.len().min(length - bytes.len())]);
        }
        if bytes.len() < length {
            let cause = format!("the response has {} bytes; expected {length}", bytes.len());
            return Err(StoreError::Unavailable(cause));
        }
        Ok(ObjectPart { bytes: bytes.into(), object_size })
    }
}

/// Returns the status of `response`, and its S3 error code or an empty one.
async fn read_status(response: Response) -> (StatusCode, String) {
    let (status, body) = (response.status(), response.bytes().await.unwrap_or_default());
    (status, quick_xml::de::from_reader::<_, ErrorDocument>(&*body).unwrap_or_default().code)
}

fn classify_read_failure(name: &str, (status, code): (StatusCode, String)) -> StoreError {
    match (status, code.as_str()) {
        (StatusCode::NOT_FOUND, "NoSuchKey" | "") => StoreError::Missing(name.to_owned()),
        (StatusCode::FORBIDDEN, "AccessDenied") => StoreError::Denied(name.to_owned()),
        // The object is in cold storage, its encryption key is disabled, or the store has lost it.
        _ if code == "InvalidObjectState"
            || code.starts_with("KMS.")
            || status == StatusCode::INTERNAL_SERVER_ERROR =>
        {
            StoreError::Refused(format!("{name}: {status} ({code})"))
        }
        _ => StoreError::Unavailable(format!("{status} ({code})")),
    }
}

fn create_outage_error(error: impl Into<anyhow::Error>) -> StoreError {
    StoreError::Unavailable(format!("{:#}", error.into()))
}
