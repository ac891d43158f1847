//! One call: attempts of the same request against a region until a reply is final.
//!
//! A replica that is cut off from its peers answers pings, and takes seconds to refuse a request.
//! So each replica gets an equal share of the call's timeout, after which the request is *hedged*:
//! it also goes to the next replica, and the first final reply counts. A minority thus costs less
//! than half of any timeout, and a request that is only slow still finishes. A request is hedged
//! at once if its replica is silent while another one leads.
//!
//! An attempt that the timeout interrupts has an unknown outcome. So a write that a whole majority
//! has failed without effect starts none whose refusal would come too late.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use http::{Method, Request, Response, StatusCode, Uri, header, uri};
use http_body_util::Full;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};
use zledger_api::{LEADER_HEADER, NO_WAIT_PREFERENCE, PREFER_HEADER, Problem, ProblemCode};

use crate::{
    Error,
    connection::{TransportError, compute_slow_upload_duration},
    failure::{Failure, classify_response},
    region::{ConnectionClass, Region, Replica},
};

const MIN_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// The most by which a refusal is expected to take longer than the previous one.
const MAX_REFUSAL_MARGIN: Duration = Duration::from_secs(1);
/// A longer timeout could overflow an `Instant`.
const MAX_TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);

/// A request, encoded once so that every attempt is identical.
pub(crate) struct Call {
    pub method: Method,
    pub path: uri::PathAndQuery,
    pub body: Bytes,
    pub connection_class: ConnectionClass,
    pub is_write: bool,
    /// Whether it carries the transfers of several calls. The replica then refuses it instead of
    /// delaying it, and every error reply is final, because that may concern only one transfer.
    pub is_coalesced: bool,
}

/// When a call makes another attempt.
#[derive(Clone, Copy)]
pub(crate) struct RetryPolicy {
    pub timeout: Duration,
    pub retries_enabled: bool,
    /// Returns whether the timeout starts again after the `Retry-After` of this problem.
    pub restarts_timeout: fn(&Problem) -> bool,
}

impl RetryPolicy {
    /// Returns the policy for the rest of a call that has already taken `elapsed`.
    pub fn deduct_time(self, elapsed: Duration) -> Self {
        Self { timeout: self.timeout.saturating_sub(elapsed), ..self }
    }
}

impl Call {
    /// Builds a `GET` with a small reply.
    pub fn build_read(path: uri::PathAndQuery) -> Self {
        let (body, connection_class) = (Bytes::new(), ConnectionClass::Single);
        Self {
            method: Method::GET,
            path,
            body,
            connection_class,
            is_write: false,
            is_coalesced: false,
        }
    }

    /// Makes one attempt on the `Single` connection of `replica`, without a timeout.
    pub async fn send_once(&self, replica: &Replica) -> Result<Response<Bytes>, TransportError> {
        let connection = replica.get_connection(ConnectionClass::Single);
        let (request, _) = self.build_request(&connection.dialer.authority);
        let sender = connection.get_sender().await?;
        connection.read_reply(connection.send_request(sender, request).await).await
    }

    /// Returns the body of the first successful reply.
    pub async fn execute(&self, region: &Region, policy: RetryPolicy) -> Result<Bytes, Error> {
        self.resume(region, policy, false).await
    }

    /// Like [`Self::execute`], after attempts of the same write in another request.
    pub async fn resume(
        &self,
        region: &Region,
        policy: RetryPolicy,
        may_have_applied: bool,
    ) -> Result<Bytes, Error> {
        let mut progress = Progress { may_have_applied, ..Progress::new(self, region, policy) };
        self.run_attempts(&mut progress).await.ok_or_else(|| progress.into_error())
    }

    /// Returns `None` after a final failure, which `progress` describes.
    async fn run_attempts(&self, progress: &mut Progress<'_>) -> Option<Bytes> {
        let region = progress.region;
        let get_connection =
            |it: Attempt| region.replicas[it.index].get_connection(it.connection_class);
        let (mut connections, mut responses) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut upload_end = None;
        // It watches the replica of the latest attempt.
        let mut probe = pin!(None);
        let create_probe = |attempt: Attempt| {
            region.leader_probe.wait_for_other_leader(
                region,
                attempt.index,
                attempt.connection_class,
            )
        };
        while !progress.has_failed() {
            if let Some(attempt) = progress.start_attempt_if_due() {
                let connection = get_connection(attempt);
                connections.push(async move { (attempt, connection.get_sender().await) });
                probe.set(progress.policy.retries_enabled.then(|| create_probe(attempt)));
            }
            tokio::select! {
                biased;
                Some((attempt, head)) = responses.next() => {
                    let Attempt { index, .. } = attempt;
                    if index == progress.latest_index {
                        probe.set(None);
                    }
                    let reply = tokio::select! {
                        biased;
                        reply = get_connection(attempt).read_reply(head) => reply,
                        Some(()) = sleep_until_some(progress.get_deadline()) => return None,
                    };
                    if let Some(body) = progress.finish_attempt(attempt, reply) {
                        return Some(body);
                    }
                }
                Some((attempt, sender)) = connections.next() => match sender {
                    Ok(sender) => {
                        // Connections that open at the same time must not all carry the request.
                        connections.clear();
                        if attempt.index != progress.latest_index {
                            probe.set(Some(create_probe(attempt)));
                        }
                        progress.record_transmission(attempt);
                        let connection = get_connection(attempt);
                        let (request, end) = self.build_request(&connection.dialer.authority);
                        // Only pings bound the time that a body spends in the socket's buffer.
                        upload_end = (attempt.connection_class != ConnectionClass::SlowBatch).then_some(end);
                        responses.push(async move {
                            (attempt, connection.send_request(sender, request).await)
                        });
                    }
                    Err(error) => {
                        if attempt.index == progress.latest_index {
                            probe.set(None);
                        }
                        progress.finish_attempt(attempt, Err(error));
                    }
                },
                Some(_) = OptionFuture::from(upload_end.as_mut()) => {
                    upload_end = None;
                    progress.record_upload_end();
                }
                Some(()) = OptionFuture::from(probe.as_mut().as_pin_mut()) => {
                    probe.set(None);
                    upload_end = None;
                    progress.record_leader_change();
                }
                Some(()) = sleep_until_some(progress.get_deadline()) => return None,
                Some(()) = sleep_until_some(progress.get_next_attempt_time()) => {}
            }
        }
        None
    }

    /// Also returns a channel that closes once the body is written to the socket.
    fn build_request(
        &self,
        authority: &uri::Authority,
    ) -> (Request<Full<Bytes>>, oneshot::Receiver<()>) {
        struct BodyBuffer {
            bytes: Bytes,
            _sender: oneshot::Sender<()>,
        }

        impl AsRef<[u8]> for BodyBuffer {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }

        let (_sender, receiver) = oneshot::channel();
        let body = Bytes::from_owner(BodyBuffer { bytes: self.body.clone(), _sender });
        let mut parts = uri::Parts::default();
        parts.scheme = Some(uri::Scheme::HTTPS);
        parts.authority = Some(authority.clone());
        parts.path_and_query = Some(self.path.clone());
        let mut request = Request::new(Full::new(body));
        *request.method_mut() = self.method.clone();
        *request.uri_mut() = Uri::from_parts(parts).expect("all three parts are present");
        if !self.body.is_empty() {
            let is_xml = self.path.path() == crate::iso20022::ISO20022_PATH;
            let content_type = if is_xml { "application/xml" } else { "application/json" };
            let content_type = header::HeaderValue::from_static(content_type);
            request.headers_mut().insert(header::CONTENT_TYPE, content_type);
        }
        if self.is_coalesced {
            request
                .headers_mut()
                .insert(PREFER_HEADER, header::HeaderValue::from_static(NO_WAIT_PREFERENCE));
        }
        (request, receiver)
    }
}

#[derive(Clone, Copy)]
struct Attempt {
    /// The index of the replica.
    index: usize,
    /// The region's preferred replica at `start_time`.
    preferred_index: usize,
    connection_class: ConnectionClass,
    start_time: Instant,
}

/// The state of one replica in one call.
#[derive(Clone, Copy, PartialEq)]
enum ReplicaState {
    Untried,
    Connecting,
    /// The call's timeout is suspended while a transmission `is_exempt`.
    Sent {
        is_exempt: bool,
    },
    Failed,
}

impl ReplicaState {
    fn is_sent(self) -> bool {
        matches!(self, Self::Sent { .. })
    }

    fn is_pending(self) -> bool {
        self == Self::Connecting || self.is_sent()
    }
}

/// What a call has learned so far, and when it acts next.
struct Progress<'a> {
    call: &'a Call,
    region: &'a Region,
    policy: RetryPolicy,
    /// The connection class of the next attempt.
    connection_class: ConnectionClass,
    states: Vec<ReplicaState>,
    /// The replica of the latest attempt.
    latest_index: usize,
    /// The timeout counts from here.
    start_time: Instant,
    next_attempt_time: Instant,
    /// The hedge delay that the latest transmission has left after its handshakes.
    remaining_hedge_delay: Duration,
    suspension_time: Option<Instant>,
    exemption_count: usize,
    /// Whether a finished attempt may have been applied.
    may_have_applied: bool,
    failure_count: usize,
    /// How long the latest attempt took that a replica refused as unavailable.
    refusal_duration: Option<Duration>,
    last_cause: Option<String>,
    /// Once it is set, no attempt starts.
    final_error: Option<Error>,
}

impl<'a> Progress<'a> {
    fn new(call: &'a Call, region: &'a Region, policy: RetryPolicy) -> Self {
        let now = Instant::now();
        Self {
            call,
            region,
            policy: RetryPolicy { timeout: policy.timeout.min(MAX_TIMEOUT), ..policy },
            connection_class: region.select_connection_class(call.connection_class),
            states: vec![ReplicaState::Untried; region.replicas.len()],
            latest_index: 0,
            start_time: now,
            next_attempt_time: now,
            remaining_hedge_delay: Duration::ZERO,
            suspension_time: None,
            exemption_count: 0,
            may_have_applied: false,
            failure_count: 0,
            refusal_duration: None,
            last_cause: None,
            final_error: None,
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.suspension_time.is_none().then(|| self.start_time + self.policy.timeout)
    }

    fn get_hedge_delay(&self) -> Duration {
        self.policy.timeout / self.states.len() as u32
    }

    /// Any majority has a working replica, so a call needs no more attempts at a time.
    fn get_majority_count(&self) -> usize {
        self.states.len() / 2 + 1
    }

    fn get_next_attempt_time(&self) -> Option<Instant> {
        let max_count = if self.policy.retries_enabled { self.get_majority_count() } else { 1 };
        let pending_count = self.count_pending_attempts();
        let is_too_late = (self.get_last_attempt_time())
            .is_some_and(|time| time < self.next_attempt_time.max(Instant::now()));
        (self.final_error.is_none() && pending_count < max_count && !is_too_late)
            .then_some(self.next_attempt_time)
    }

    /// Returns the time after which another attempt would put a write's definite refusal at risk.
    fn get_last_attempt_time(&self) -> Option<Instant> {
        let is_refused = self.call.is_write
            && !self.may_have_applied
            && self.failure_count >= self.get_majority_count();
        let duration = self.refusal_duration.filter(|_| is_refused)?;
        let margin = (self.policy.timeout / 10).min(MAX_REFUSAL_MARGIN);
        Some(self.start_time + self.policy.timeout.saturating_sub(duration + margin))
            .filter(|_| self.suspension_time.is_none())
    }

    fn count_pending_attempts(&self) -> usize {
        self.states.iter().filter(|state| state.is_pending()).count()
    }

    fn has_pending_transmission(&self) -> bool {
        self.states.iter().any(|state| state.is_sent())
    }

    /// A refused write waits for its other attempts, which may take effect, and so does a
    /// throttled read.
    fn has_failed(&self) -> bool {
        self.final_error.as_ref().is_some_and(|error| {
            !self.has_pending_transmission()
                || error.has_code(ProblemCode::IdConflict)
                || !(self.call.is_write || error.has_code(ProblemCode::Overloaded))
        })
    }

    fn start_attempt_if_due(&mut self) -> Option<Attempt> {
        let now = Instant::now();
        if now < self.get_next_attempt_time()? || self.get_deadline().is_some_and(|it| now >= it) {
            return None;
        }
        if !self.states.contains(&ReplicaState::Untried) {
            self.reset_states(ReplicaState::Failed);
        }
        let preferred_index = self.region.get_preferred_index();
        let indexes = (preferred_index..self.states.len()).chain(0..preferred_index);
        let mut indexes = indexes.filter(|&index| self.states[index] == ReplicaState::Untried);
        let index = indexes.next()?;
        if let pending_count @ 1.. = self.count_pending_attempts() {
            // The handshakes of further hedges overlap this attempt's share of the timeout.
            for index in indexes.take(self.get_majority_count() - pending_count - 1) {
                self.region.replicas[index].get_connection(self.connection_class).ensure_open();
            }
        }
        (self.states[index], self.latest_index) = (ReplicaState::Connecting, index);
        self.next_attempt_time = now + self.get_hedge_delay().min(self.region.get_connect_delay());
        Some(Attempt {
            index,
            preferred_index,
            connection_class: self.connection_class,
            start_time: now,
        })
    }

    fn reset_states(&mut self, old_state: ReplicaState) {
        let states = self.states.iter_mut().filter(|state| **state == old_state);
        states.for_each(|state| *state = ReplicaState::Untried);
    }

    fn record_transmission(
        &mut self,
        Attempt { index, connection_class, start_time, .. }: Attempt,
    ) {
        let (now, hedge_delay) = (Instant::now(), self.get_hedge_delay());
        let upload_duration = compute_slow_upload_duration(self.call.body.len() as u64);
        // A transmission over a slow link has its own timeouts. One does not count, and a large
        // body gets as many as it needs to pass a minority.
        let max_count = if upload_duration > hedge_delay { self.get_majority_count() } else { 1 };
        let is_exempt =
            connection_class == ConnectionClass::SlowBatch && self.exemption_count < max_count;
        if is_exempt {
            self.exemption_count += 1;
            self.suspension_time.get_or_insert(now);
        }
        // A call needs the handshakes of its first transmission even without a fault.
        let handshake_duration =
            if self.has_pending_transmission() { now - start_time } else { Duration::ZERO };
        self.remaining_hedge_delay = hedge_delay.saturating_sub(handshake_duration);
        self.reset_states(ReplicaState::Connecting);
        (self.states[index], self.latest_index) = (ReplicaState::Sent { is_exempt }, index);
        // A second upload would take half of the link.
        self.next_attempt_time = now + upload_duration + self.remaining_hedge_delay;
    }

    fn record_upload_end(&mut self) {
        if self.states[self.latest_index].is_sent() {
            self.next_attempt_time = Instant::now() + self.remaining_hedge_delay;
        }
    }

    /// The silent attempt stays pending, because it may still take effect.
    fn record_leader_change(&mut self) {
        let state = &mut self.states[self.region.get_preferred_index()];
        if !state.is_pending() {
            (*state, self.next_attempt_time) = (ReplicaState::Untried, Instant::now());
        }
    }

    /// Returns the body of a successful `reply`.
    fn finish_attempt(
        &mut self,
        attempt: Attempt,
        reply: Result<Response<Bytes>, TransportError>,
    ) -> Option<Bytes> {
        self.states[attempt.index] = ReplicaState::Failed;
        if !self.states.contains(&ReplicaState::Sent { is_exempt: true })
            && let Some(time) = self.suspension_time.take()
        {
            self.start_time += time.elapsed();
        }
        if let Some(response) = reply.as_ref().ok().filter(|it| !it.status().is_server_error()) {
            self.region.report_reply(attempt.index, attempt.preferred_index);
            if let Some(leader_url) = response.headers().get(LEADER_HEADER) {
                self.region.report_leader(leader_url.as_bytes(), attempt.connection_class);
            }
        }
        let failure = match reply {
            Ok(response) if response.status() == StatusCode::OK => {
                self.region.leader_probe.record_success(attempt.start_time);
                if attempt.connection_class == ConnectionClass::SlowBatch {
                    self.region.report_slow_batch(attempt.start_time.elapsed());
                }
                return Some(response.into_body());
            }
            Ok(response) => classify_response(&response, self.call.is_write),
            Err(error) => error.into(),
        };
        if let Err(error) = self.schedule_retry(attempt, failure) {
            self.final_error = Some(error);
        }
        None
    }

    /// Returns the final error if no retry follows `failure`.
    fn schedule_retry(&mut self, attempt: Attempt, failure: Failure) -> Result<(), Error> {
        let (now, RetryPolicy { timeout, retries_enabled, restarts_timeout }) =
            (Instant::now(), self.policy);
        match failure {
            Failure::Refused(problem) => return Err(Error::Refused(problem)),
            Failure::Throttled(problem, retry_after) => {
                self.next_attempt_time = now + retry_after.mul_f64(rand::random_range(1.0..1.25));
                if restarts_timeout(&problem) {
                    self.next_attempt_time = now + retry_after;
                    self.start_time = self.next_attempt_time;
                }
                if !retries_enabled
                    || self.call.is_coalesced
                    || self.next_attempt_time >= self.start_time + timeout
                {
                    return Err(Error::Refused(problem));
                }
                self.states[attempt.index] = ReplicaState::Untried;
                self.last_cause = Some(problem.to_string());
            }
            Failure::Transient { cause, may_have_applied, has_reply } => {
                let has_timed_out =
                    !has_reply && self.region.exceeds_liveness_timeout(now - attempt.start_time);
                if has_timed_out && self.connection_class == ConnectionClass::Batch {
                    self.connection_class = ConnectionClass::SlowBatch;
                }
                self.region.report_failure(attempt.index);
                self.may_have_applied |= may_have_applied;
                self.failure_count += 1;
                if has_reply {
                    self.refusal_duration = Some(now - attempt.start_time);
                }
                let cause = format!("{}: {cause}", self.region.replicas[attempt.index].url);
                if !retries_enabled || has_reply && self.call.is_coalesced {
                    return Err(Error::Unavailable(cause));
                }
                self.last_cause = Some(cause);
                if attempt.index == self.latest_index {
                    self.next_attempt_time = now + compute_backoff(now - self.start_time);
                }
            }
        }
        Ok(())
    }

    fn into_error(mut self) -> Error {
        let error = self.final_error.take().unwrap_or_else(|| self.describe_timeout());
        let may_have_applied = self.may_have_applied || self.has_pending_transmission();
        // A refusal describes only its own attempt. Only a conflict shows that none can apply.
        if !self.call.is_write || !may_have_applied || error.has_code(ProblemCode::IdConflict) {
            return error;
        }
        Error::OutcomeUnknown(match error {
            Error::Unavailable(cause) => cause,
            error => error.to_string(),
        })
    }

    fn describe_timeout(&self) -> Error {
        let mut cause = format!("timed out after {:?}", self.policy.timeout);
        let mut pending_urls = Vec::new();
        for index in (0..self.states.len()).filter(|&index| self.states[index].is_pending()) {
            // Otherwise calls with a timeout below the liveness timeout would never fail over.
            self.region.report_failure(index);
            pending_urls.push(self.region.replicas[index].url.as_str());
        }
        if !pending_urls.is_empty() {
            cause += &format!(" waiting for {}", pending_urls.join(", "));
        }
        if let Some(last_cause) = &self.last_cause {
            cause += &format!("; last failure: {last_cause}");
        }
        Error::Unavailable(cause)
    }
}

/// Without a `time`, it yields `None` at once, which disables its branch of a `select!`.
fn sleep_until_some(time: Option<Instant>) -> impl Future<Output = Option<()>> {
    OptionFuture::from(time.map(sleep_until))
}

/// Backs off in proportion to the time spent, so that retries lengthen an outage by at most an
/// eighth and their rate decays as it lasts.
fn compute_backoff(elapsed: Duration) -> Duration {
    (elapsed / 8).clamp(MIN_BACKOFF, MAX_BACKOFF).mul_f64(rand::random_range(0.5..1.0))
}
