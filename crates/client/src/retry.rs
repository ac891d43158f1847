//! One call: attempts of the same request against a region until a reply is final.

use std::time::Duration;

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, Uri, header, uri};
use http_body_util::Full;
use tokio::time::{Instant, sleep, timeout};
use zledger_api::{LEADER_HEADER, Problem, ProblemCode};

use crate::{
    Error,
    connection::TransportError,
    region::{ConnectionClass, Region},
};

const MIN_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// A request, encoded once so that every attempt is identical.
pub(crate) struct Call {
    pub method: Method,
    pub path: uri::PathAndQuery,
    pub body: Bytes,
    pub connection_class: ConnectionClass,
    pub is_write: bool,
}

/// Why an attempt did not succeed.
enum Failure {
    /// Every attempt would get this reply.
    Refused(Box<Problem>),
    /// The replica asked for a delay.
    Throttled(Box<Problem>, Duration),
    /// The replica is silent, and the region now prefers another, which leads.
    Superseded,
    /// Another replica, or a later attempt, may succeed.
    Transient { cause: String, may_have_applied: bool, has_reply: bool },
}

/// What a call has learned so far. It outlives an attempt that the timeout cancels.
#[derive(Default)]
struct Progress {
    /// The index of the replica that the pending attempt addresses.
    pending_index: Option<usize>,
    /// Whether the pending attempt has been sent.
    is_sent: bool,
    /// Whether a finished attempt may have been applied.
    may_have_applied: bool,
    last_cause: Option<String>,
}

impl Call {
    /// Returns the body of the first successful reply.
    pub async fn execute(
        &self,
        region: &Region,
        call_timeout: Duration,
        retries_enabled: bool,
    ) -> Result<Bytes, Error> {
        let mut progress = Progress::default();
        let attempts = self.run_attempts(region, call_timeout, retries_enabled, &mut progress);
        let error = match attempts.await {
            Ok(body) => return Ok(body),
            Err(error) => error,
        };
        let is_uncertain = self.is_write && (progress.may_have_applied || progress.is_sent);
        Err(match error {
            Error::Unavailable(cause) if is_uncertain => Error::OutcomeUnknown(cause),
            // These refusals depend on the time of the attempt, so an earlier one may have passed.
            Error::Refused(problem)
                if is_uncertain
                    && matches!(
                        problem.code,
                        ProblemCode::Overloaded
                            | ProblemCode::Forbidden
                            | ProblemCode::ChannelStopped
                    ) =>
            {
                Error::OutcomeUnknown(problem.to_string())
            }
            error => error,
        })
    }

    async fn run_attempts(
        &self,
        region: &Region,
        call_timeout: Duration,
        retries_enabled: bool,
        progress: &mut Progress,
    ) -> Result<Bytes, Error> {
        let mut start_time = Instant::now();
        let mut connection_class = region.select_connection_class(self.connection_class);
        let mut is_timeout_extended = false;
        while let Some(remaining) = call_timeout.checked_sub(start_time.elapsed()) {
            let (index, attempt_time) = (region.get_preferred_index(), Instant::now());
            progress.pending_index = Some(index);
            // One transmission over a slow link has its own timeouts, and does not count.
            let is_exempt = connection_class == ConnectionClass::SlowBatch && !is_timeout_extended;
            let on_send = || progress.is_sent = true;
            let result = if is_exempt {
                let connection = region.replicas[index].get_connection(connection_class);
                match timeout(remaining, connection.wait_until_open()).await {
                    Ok(Ok(())) => self.run_attempt(region, index, connection_class, on_send).await,
                    Ok(Err(error)) => Err(error.into()),
                    Err(_) => break,
                }
            } else {
                let leader_change =
                    region.leader_probe.wait_for_other_leader(region, index, connection_class);
                tokio::select! {
                    biased;
                    result = self.run_attempt(region, index, connection_class, on_send) => result,
                    () = sleep(remaining) => break,
                    () = leader_change, if retries_enabled => Err(Failure::Superseded),
                }
            };
            if is_exempt && progress.is_sent {
                (start_time, is_timeout_extended) = (start_time + attempt_time.elapsed(), true);
            }
            progress.pending_index = None;
            let was_sent = std::mem::take(&mut progress.is_sent);
            let delay = match result {
                Ok(body) => {
                    region.leader_probe.record_success(attempt_time);
                    if connection_class == ConnectionClass::SlowBatch {
                        region.report_slow_batch(attempt_time.elapsed());
                    }
                    return Ok(body);
                }
                Err(Failure::Refused(problem)) => return Err(Error::Refused(problem)),
                Err(Failure::Superseded) => {
                    progress.may_have_applied |= was_sent;
                    let url = &region.replicas[index].url;
                    progress.last_cause =
                        Some(format!("{url}: silent while another replica leads"));
                    continue;
                }
                Err(Failure::Throttled(problem, retry_after)) => {
                    let delay = retry_after.mul_f64(rand::random_range(1.0..1.25));
                    if !retries_enabled || start_time.elapsed() + delay >= call_timeout {
                        return Err(Error::Refused(problem));
                    }
                    progress.last_cause = Some(problem.to_string());
                    delay
                }
                Err(Failure::Transient { cause, may_have_applied, has_reply }) => {
                    let has_timed_out =
                        !has_reply && region.exceeds_liveness_timeout(attempt_time.elapsed());
                    if has_timed_out && connection_class == ConnectionClass::Batch {
                        connection_class = ConnectionClass::SlowBatch;
                    }
                    region.report_failure(index);
                    progress.may_have_applied |= may_have_applied;
                    let cause = format!("{}: {cause}", region.replicas[index].url);
                    if !retries_enabled {
                        return Err(Error::Unavailable(cause));
                    }
                    progress.last_cause = Some(cause);
                    compute_backoff(start_time.elapsed())
                }
            };
            sleep(delay.min(call_timeout.saturating_sub(start_time.elapsed()))).await;
        }
        Err(progress.describe_timeout(region, call_timeout))
    }

    async fn run_attempt(
        &self,
        region: &Region,
        index: usize,
        connection_class: ConnectionClass,
        on_send: impl FnOnce(),
    ) -> Result<Bytes, Failure> {
        let connection = region.replicas[index].get_connection(connection_class);
        let request = self.build_request(&connection.dialer.authority);
        let response = connection.send_request(request, on_send).await?;
        if !response.status().is_server_error()
            && let Some(leader_url) = response.headers().get(LEADER_HEADER)
        {
            region.report_leader(leader_url.as_bytes(), connection_class);
        }
        match response.status() {
            StatusCode::OK => Ok(response.into_body()),
            _ => Err(classify_response(&response, self.is_write)),
        }
    }

    pub fn build_request(&self, authority: &uri::Authority) -> Request<Full<Bytes>> {
        let mut parts = uri::Parts::default();
        parts.scheme = Some(uri::Scheme::HTTPS);
        parts.authority = Some(authority.clone());
        parts.path_and_query = Some(self.path.clone());
        let mut request = Request::new(Full::new(self.body.clone()));
        *request.method_mut() = self.method.clone();
        *request.uri_mut() = Uri::from_parts(parts).expect("all three parts are present");
        if !self.body.is_empty() {
            let is_xml = self.path.path() == crate::iso20022::ISO20022_PATH;
            let content_type = if is_xml { "application/xml" } else { "application/json" };
            let content_type = header::HeaderValue::from_static(content_type);
            request.headers_mut().insert(header::CONTENT_TYPE, content_type);
        }
        request
    }
}

impl Progress {
    fn describe_timeout(&self, region: &Region, call_timeout: Duration) -> Error {
        let mut cause = format!("timed out after {call_timeout:?}");
        if let Some(index) = self.pending_index {
            // Otherwise calls with a timeout below the liveness timeout would never fail over.
            region.report_failure(index);
            cause += &format!(" waiting for {}", region.replicas[index].url);
        }
        if let Some(last_cause) = &self.last_cause {
            cause += &format!("; last failure: {last_cause}");
        }
        Error::Unavailable(cause)
    }
}

impl From<TransportError> for Failure {
    fn from(error: TransportError) -> Self {
        let (cause, may_have_applied) = match error {
            TransportError::NotSent(cause) => (cause, false),
            TransportError::NoReply(cause) => (cause, true),
        };
        Self::Transient { cause, may_have_applied, has_reply: false }
    }
}

fn classify_response(response: &Response<Bytes>, is_write: bool) -> Failure {
    let status = response.status();
    let Ok(problem) = serde_json::from_slice::<Box<Problem>>(response.body()) else {
        let cause = format!("HTTP {status} without a problem document");
        return Failure::Transient { cause, may_have_applied: true, has_reply: true };
    };
    if status == StatusCode::TOO_MANY_REQUESTS {
        let seconds = response.headers().get(header::RETRY_AFTER);
        let seconds = seconds.and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
        return Failure::Throttled(problem, Duration::from_secs(seconds.unwrap_or(1).into()));
    }
    match problem.code {
        ProblemCode::Unavailable | ProblemCode::RequestTimeout => Failure::Transient {
            cause: problem.to_string(),
            may_have_applied: false,
            has_reply: true,
        },
        ProblemCode::ChannelStopped => Failure::Refused(problem),
        _ if status.is_client_error() => Failure::Refused(problem),
        _ if status == StatusCode::INTERNAL_SERVER_ERROR && !is_write => Failure::Refused(problem),
        _ => Failure::Transient {
            cause: problem.to_string(),
            may_have_applied: true,
            has_reply: true,
        },
    }
}

/// Backs off in proportion to the time spent, so that retries lengthen an outage by at most an
/// eighth and their rate decays as it lasts.
fn compute_backoff(elapsed: Duration) -> Duration {
    (elapsed / 8).clamp(MIN_BACKOFF, MAX_BACKOFF).mul_f64(rand::random_range(0.5..1.0))
}
