//! The monitor's port. Nothing on it changes anything.

use std::sync::Arc;
use std::time::Duration;

use crate::{Cluster, plain_port};
use anyhow::{Context, Result};
use rootbook_feed::recent::RecentRoot;
use rootbook_io::{Clock, Metrics, SystemClock};
use rootbook_rpc::{CallError, Member, Method, Probe, PublicServer, Refusal, Request, Response};
use rootbook_rpc::{MONITOR, Role, State, Transport, header, reply, segments};
use rootbook_trace::Watcher;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;

use crate::monitor::batches::{Batches, Summary};
use crate::monitor::{Survey, Tracing, metrics};
use crate::services::can_cosign;

const SURVEY_PERIOD: Duration = Duration::from_secs(1);
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
const MOST_METRICS_BYTES: usize = 16 << 20;
const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
                           connect-src 'self'; img-src data:; frame-ancestors 'none'";

pub struct Monitor {
    port: PublicServer,
    routes: Arc<Routes>,
}

struct Routes {
    cluster: Cluster,
    transport: Transport,
    /// However many watch, the nodes are asked once a period.
    survey: watch::Sender<Arc<Survey>>,
    batches: Batches,
}

#[derive(Serialize)]
struct Shown<'a> {
    #[serde(flatten)]
    survey: &'a Survey,
    /// Whether the auditors that run meet the trust file. An idle ledger has no root to show that.
    can_cosign: Option<bool>,
    /// Whether the proof servers that answer hold every slice between them.
    can_prove: Option<bool>,
    roots: Vec<ShownRoot>,
    slow_batches: Vec<Summary>,
}

#[derive(Serialize)]
struct ShownRoot {
    #[serde(flatten)]
    root: RecentRoot,
    trace: Option<Summary>,
}

impl Monitor {
    pub async fn listen(cluster: Cluster, address: &str, tracing: Tracing) -> Result<Self> {
        let (transport, port) = (cluster.transport_of(MONITOR)?, plain_port(address).await?);
        let survey = watch::Sender::new(Arc::new(Survey::take(&transport).await));
        let batches = Batches::start(tracing, transport.tracer().clone());
        Ok(Self { port, routes: Arc::new(Routes { cluster, transport, survey, batches }) })
    }

    pub fn port(&self) -> std::io::Result<u16> {
        self.port.port()
    }

    /// Serves until the future is dropped.
    pub async fn serve(self) {
        let Self { port, routes } = self;
        let answering = routes.clone();
        let answer = move |request| answering.clone().answer(request);
        tokio::join!(
            port.serve(answer, CancellationToken::new()),
            routes.cluster.keep_current(routes.transport.clone()),
            routes.keep_surveying(),
            routes.keep_tracing(),
        );
    }
}

impl Routes {
    async fn keep_surveying(&self) {
        let mut ticks = interval(SURVEY_PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The newest batch two periods ago.
        let mut due = None;
        loop {
            ticks.tick().await;
            let mut survey = Survey::take(&self.transport).await;
            if let Some(due) = due {
                survey.excuse_auditors_with(due);
            }
            due = self.survey.send_replace(Arc::new(survey)).status.batch;
        }
    }

    /// Apart from the surveys, so that a silent node holds up each only once.
    async fn keep_tracing(&self) {
        let mut surveys = self.survey.subscribe();
        let mut watcher = Watcher::default();
        loop {
            let newest = surveys.borrow_and_update().status.batch;
            if let Some(newest) = newest {
                let look = watcher.look(&self.transport, newest.0).await;
                let is_full = look.is_full();
                self.batches.take(look, SystemClock.unix_ms());
                if is_full {
                    continue;
                }
            }
            surveys.changed().await.expect("these routes hold the sender");
        }
    }

    /// A feed server's own figure is off by as much as its clock differs from the exchange's.
    fn with_trace(&self, mut root: RecentRoot) -> ShownRoot {
        let trace = self.batches.of(root.batch.0);
        if let Some(trace) = trace.as_ref().filter(|trace| trace.is_cosigned) {
            root.cosigned_ms = Some(trace.total_ms.round() as u64);
        }
        ShownRoot { root, trace }
    }

    async fn answer(self: Arc<Self>, request: Request) -> Result<Response, Refusal> {
        if request.method() != Method::GET {
            return Err(Refusal::no_route());
        }
        let survey = self.survey.borrow().clone();
        let response = match segments(request.uri())[..] {
            [""] => reply::typed(
                "text/html; charset=utf-8",
                include_str!("../../status-page/index.html"),
            ),
            ["page.css"] => reply::typed("text/css", include_str!("../../status-page/page.css")),
            ["page.js"] => {
                reply::typed("text/javascript", include_str!("../../status-page/page.js"))
            }
            ["status.json"] => reply::json(&Shown {
                can_cosign: self.can_cosign(&survey).ok(),
                can_prove: self.can_prove(&survey),
                roots: survey.roots.iter().map(|&root| self.with_trace(root)).collect(),
                slow_batches: self.batches.slow(survey.time_ms),
                survey: &survey,
            }),
            ["metrics"] => {
                let text = Metrics::encode(&[&metrics::of(&survey), &self.batches.metrics]);
                reply::typed(Metrics::CONTENT_TYPE, text)
            }
            ["healthz"] => reply::typed("text/plain", "alive\n"),
            ["targets"] => reply::json(&self.targets(&request)?),
            ["nodes", name, path] if let Some(probe) = Probe::at(&format!("/{path}")) => {
                self.probe(name, probe, &survey).await?
            }
            _ => return Err(Refusal::no_route()),
        };
        let headers = [
            (header::CONTENT_SECURITY_POLICY, PAGE_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-store"),
        ];
        Ok(reply::with_headers(headers, response))
    }

    fn can_cosign(&self, survey: &Survey) -> Result<bool> {
        let roster = self.transport.roster();
        let auditors = roster.members().iter().filter(|member| member.role.is_auditor());
        let runs = |member: &&Member| {
            let own = survey.status.nodes.iter().find(|node| node.name == member.name);
            own.is_some_and(|node| !matches!(node.state, State::Down | State::Halted))
        };
        let slicing = survey.slicing.context("no feed server says how many slices there are")?;
        let running: Vec<_> = auditors.filter(runs).collect();
        can_cosign(self.cluster.trust_of(MONITOR)?, &running, slicing)
    }

    fn can_prove(&self, survey: &Survey) -> Option<bool> {
        let roster = self.transport.roster();
        let answers = |member: &&Member| {
            let own = survey.status.nodes.iter().find(|node| node.name == member.name);
            own.is_some_and(|node| matches!(node.state, State::Ready | State::Stale))
        };
        let held = roster.with_role(Role::Prover).filter(answers).map(Member::slices);
        Some(survey.slicing?.gap(held).is_none())
    }

    /// For Prometheus's HTTP service discovery. It reaches nodes the way that it reached this list.
    fn targets(&self, request: &Request) -> Result<Vec<Value>, Refusal> {
        let own = request.headers().get(header::HOST).and_then(|host| host.to_str().ok());
        let own = own.ok_or_else(|| Refusal::bad_request("the Host header is missing"))?;
        let target = |member: &Member| {
            let (name, role) = (&member.name, member.role.kind());
            let (address, path) = match member.address {
                Some(_) => (own.to_owned(), format!("/nodes/{name}/metrics")),
                None => (self.cluster.monitor_address(name)?, "/metrics".to_owned()),
            };
            let labels =
                json!({ "__metrics_path__": path, "instance": name, "node": name, "role": role });
            Some(json!({ "targets": [address], "labels": labels }))
        };
        Ok(self.transport.roster().members().iter().filter_map(target).collect())
    }

    async fn probe(&self, name: &str, probe: Probe, survey: &Survey) -> Result<Response, Refusal> {
        let node = survey.status.nodes.iter().find(|node| node.name == name);
        let node = node.ok_or_else(|| Refusal::not_found("the roster has no such node"))?;
        if node.role.is_auditor() {
            return match probe {
                Probe::Readiness => node.readiness(),
                _ => Err(Refusal::not_found("an auditor answers this on its own `monitor.listen`")),
            };
        }
        let call = self.transport.peer(name).get(probe.path()).timeout(NODE_TIMEOUT);
        match (call.bytes(MOST_METRICS_BYTES).await, probe) {
            (Ok(text), Probe::Metrics) => Ok(reply::typed(Metrics::CONTENT_TYPE, text)),
            (Ok(text), _) => Ok(reply::typed("text/plain", text)),
            (Err(CallError::Refused(refusal)), _) => Err(refusal),
            (Err(error), _) => Err(Refusal::unavailable(error)),
        }
    }
}
