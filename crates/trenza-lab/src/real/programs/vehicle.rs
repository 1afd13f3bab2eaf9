//! A vehicle: its agent, and one application for each flow.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::task::JoinSet;
use trenza::Endpoint;
use trenza_cli::embedded::{is_running, start_agent};
use trenza_testbed::Node;

use super::application::Application;
use super::links::{MemoryLink, Outbox, get_link_address};
use super::{tcp, udp, upload};
use crate::namespace::{Namespace, run_in};
use crate::plan::{Flow, LinkPlan, Plan, Protocol};

/// An agent's links, control socket, interface monitor and files.
const AGENT_DESCRIPTOR_COUNT: usize = 20;
/// Its namespace, its device, and the sockets and runtime that keep its routes.
const TUNNEL_DESCRIPTOR_COUNT: usize = 12;
const START_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The flows of `vehicle` during one of its uptimes.
pub fn list_flows(plan: &Plan, vehicle: usize, uptime: usize) -> Vec<Flow> {
    let has_uptime = uptime < plan.vehicles[vehicle].uptimes.len();
    let ids = plan.list_connections(vehicle, uptime).into_iter().flatten();
    ids.filter(|_| has_uptime)
        .map(|id| plan.get_flow(id))
        .collect()
}

/// The file descriptors that `vehicle` takes in the load generator: both ends of each flow's local
/// connection, the listeners and its agent's own.
pub fn count_descriptors(plan: &Plan, vehicle: usize, forward_per_flow: bool) -> usize {
    let flow_count = plan.scenario.list_flows(plan.get_group(vehicle)).len();
    AGENT_DESCRIPTOR_COUNT
        + usize::from(plan.has_tunnel()) * TUNNEL_DESCRIPTOR_COUNT
        + (2 + usize::from(forward_per_flow)) * flow_count
}

pub struct Vehicle {
    pub application: &'static Application,
    /// Its index in the plan.
    pub index: usize,
    pub agent: Node,
    /// Where the agent and the applications run, if the run has a tunnel.
    pub namespace: Option<Arc<Namespace>>,
    /// The forward of each flow, or its service behind the tunnel.
    pub destinations: Vec<SocketAddr>,
}

impl Vehicle {
    /// Starts and kills a `trenza agent` process on schedule.
    pub async fn run_processes(mut self) -> Result<()> {
        let application = self.application;
        for (index, uptime) in application.plan.vehicles[self.index]
            .uptimes
            .iter()
            .enumerate()
        {
            application.sleep_until(uptime.start).await;
            self.agent.process = Some(run_in(self.namespace.as_deref(), || {
                self.agent
                    .spawn_logged(&mut self.agent.create_command("agent"))
            })?);
            while !is_running(&self.agent.state_directory()).await {
                self.agent.ensure_running()?;
                tokio::time::sleep(START_POLL_INTERVAL).await;
            }
            let mut flows = self.start_flows(index);
            let result = tokio::select! {
                result = wait_for_error(&mut flows) => result,
                () = application.sleep_until(uptime.end) => Ok(()),
            };
            // An agent that has exited by itself explains a flow's error.
            self.agent.ensure_running().and(result)?;
            self.agent.kill();
        }
        Ok(())
    }

    /// Runs the agent's code on the current runtime, and passes its endpoint to `on_start`.
    pub async fn run_embedded(
        self,
        position: usize,
        links: Vec<Arc<MemoryLink>>,
        outbox: Arc<Outbox>,
        on_start: impl FnOnce(Endpoint),
    ) -> Result<()> {
        let (application, plan) = (self.application, &self.application.plan);
        let Some(uptime) = plan.vehicles[self.index].uptimes.first() else {
            return Ok(());
        };
        let create_source = |(index, (link, link_plan)): (usize, (Arc<MemoryLink>, LinkPlan))| {
            let (sender, address) = watch::channel(None);
            tokio::spawn(report_interface_states(
                application,
                link_plan,
                index,
                sender,
            ));
            link.create_source(
                (position, index),
                address,
                Arc::clone(&outbox),
                application.clock,
            )
        };
        let links = links.into_iter().zip(plan.plan_links(self.index));
        let sources = links.enumerate().map(create_source).collect();
        application.sleep_until(uptime.start).await;
        let (namespace, path) = (self.namespace.clone(), self.agent.config_path().to_owned());
        let start = move || run_in(namespace.as_deref(), || start_agent(&path, sources));
        // A tunnel's device and routes wait for a lock of the whole kernel, which must stall no other vehicle.
        on_start(match plan.has_tunnel() {
            true => tokio::task::spawn_blocking(start).await??,
            false => start()?,
        });
        wait_for_error(&mut self.start_flows(0)).await
    }

    fn start_flows(&self, uptime: usize) -> JoinSet<Result<()>> {
        let application = self.application;
        let mut tasks = JoinSet::new();
        for (flow, &address) in list_flows(&application.plan, self.index, uptime)
            .into_iter()
            .zip(&self.destinations)
        {
            let namespace = self.namespace.clone();
            match flow.route.protocol() {
                Some(Protocol::Tcp) => {
                    tasks.spawn(tcp::run_client(application, flow, address, namespace))
                }
                Some(Protocol::Udp) => {
                    tasks.spawn(udp::send_frames(application, flow, address, namespace))
                }
                None => tasks.spawn(upload::upload_files(
                    application,
                    flow,
                    self.agent.state_directory(),
                )),
            };
        }
        tasks
    }
}

async fn wait_for_error(tasks: &mut JoinSet<Result<()>>) -> Result<()> {
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    std::future::pending().await
}

/// Tells the agent when the interface of `link` goes up or down, as the kernel would.
async fn report_interface_states(
    application: &Application,
    link: LinkPlan,
    index: usize,
    address: watch::Sender<Option<IpAddr>>,
) {
    for state in link.states {
        if state.is_up != address.borrow().is_some() {
            application.sleep_until(state.start).await;
            address.send_replace(state.is_up.then(|| get_link_address(index)));
        }
    }
}
