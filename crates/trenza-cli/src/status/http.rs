//! The read-only HTTP server on `metrics_listen`: metrics, health checks and the fleet page.

mod connections;
mod search;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{Html, IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tracing::{info, warn};
use trenza_linux::listener::{bind_tcp_listener, create_tcp_socket};
use trenza_wire::status::{NodeStatus, Status, VehicleState, VehicleStatus, count_vehicles};

use crate::control::StatusSource;
use crate::status::events::describe_events;
use crate::status::metrics;

/// Vehicles in one answer, so that the page's cost does not grow with the fleet.
const PAGE_LENGTH: usize = 100;
const OPENMETRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Source = Arc<dyn StatusSource>;

/// Binds `address` if it is set, and replaces it with the bound address.
pub fn bind_listener(address: &mut Option<SocketAddr>) -> Result<Option<TcpListener>> {
    let Some(address) = address else {
        return Ok(None);
    };
    let listener =
        create_tcp_socket(*address).and_then(|socket| bind_tcp_listener(socket, *address));
    let listener = listener.with_context(|| format!("cannot bind metrics_listen {address}"))?;
    *address = listener.local_addr()?;
    info!(url = format!("http://{address}/"), "serving metrics");
    if !address.ip().is_loopback() {
        warn!(%address, "metrics_listen has no authentication and is not a loopback address");
    }
    Ok(Some(listener))
}

pub fn spawn_server(listener: Option<TcpListener>, source: Source) {
    let Some(listener) = listener else { return };
    let asset = |content_type, body: &'static str| {
        get(move || async move { ([(CONTENT_TYPE, content_type)], body) })
    };
    let router = Router::new()
        .route("/", get(serve_page))
        .route(
            "/fleet.js",
            asset("text/javascript", include_str!("page/fleet.js")),
        )
        .route(
            "/render.js",
            asset("text/javascript", include_str!("page/render.js")),
        )
        .route(
            "/fleet.css",
            asset("text/css", include_str!("page/fleet.css")),
        )
        .route("/fleet.json", get(serve_fleet))
        .route("/events.json", get(serve_events))
        .route(
            "/timeline.js",
            asset("text/javascript", include_str!("page/timeline.js")),
        )
        .route("/status.json", get(serve_status))
        .route("/metrics", get(serve_metrics))
        .route("/healthz", get(|| async { "ok\n" }))
        .route("/readyz", get(serve_readiness))
        .with_state(Arc::clone(&source))
        .merge(source.create_role_router());
    tokio::spawn(connections::serve_connections(listener, router));
}

async fn serve_page(State(source): State<Source>) -> Response {
    if !matches!(source.get_status(), Status::Gateway(_)) {
        return Redirect::temporary("status.json").into_response();
    }
    let policy = [(CONTENT_SECURITY_POLICY, "default-src 'self'")];
    (policy, Html(include_str!("page/fleet.html"))).into_response()
}

async fn serve_status(State(source): State<Source>) -> Json<Status> {
    Json(source.get_status())
}

async fn serve_metrics(State(source): State<Source>) -> Response {
    match metrics::encode_metrics(source.get_status()) {
        Ok(text) => ([(CONTENT_TYPE, OPENMETRICS)], text).into_response(),
        Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
    }
}

async fn serve_readiness(State(source): State<Source>) -> (StatusCode, &'static str) {
    match source.get_status().is_ready() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

#[derive(Deserialize)]
struct EventQuery {
    vehicle: Option<String>,
    /// A Unix time. The answer also has the last change of each subject before it.
    #[serde(default)]
    since_ms: i64,
}

async fn serve_events(State(source): State<Source>, Query(query): Query<EventQuery>) -> Response {
    match source.list_events(query.vehicle).await {
        Ok(list) => Json(describe_events(list.events, query.since_ms, true)).into_response(),
        Err(error) => (StatusCode::NOT_FOUND, error.to_string()).into_response(),
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct FleetQuery {
    /// A [search](search::Search) for a vehicle's name.
    filter: String,
    /// The states to list, separated by commas. Empty for all.
    state: String,
    /// Counted from 0.
    page: usize,
}

#[derive(Serialize)]
struct FleetPage<'a> {
    node_id: u16,
    draining: bool,
    time_ms: i64,
    nodes: &'a [NodeStatus],
    counts: Vec<(VehicleState, usize)>,
    match_count: usize,
    page: usize,
    page_count: usize,
    vehicles: &'a [&'a VehicleStatus],
}

async fn serve_fleet(State(source): State<Source>, Query(query): Query<FleetQuery>) -> Response {
    let Status::Gateway(gateway) = source.get_status() else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let has_state = |vehicle: &&VehicleStatus| {
        query.state.is_empty()
            || query
                .state
                .split(',')
                .any(|state| state == vehicle.state.to_string())
    };
    let vehicles = gateway.vehicles.iter().filter(has_state);
    let matches =
        search::Search::new(&query.filter).select_matches(vehicles, |vehicle| &vehicle.name);
    let page_count = matches.len().div_ceil(PAGE_LENGTH).max(1);
    let page = query.page.min(page_count - 1);
    Json(FleetPage {
        node_id: gateway.node_id,
        draining: gateway.draining,
        time_ms: gateway.time_ms,
        nodes: &gateway.nodes,
        counts: count_vehicles(gateway.vehicles.iter()).collect(),
        match_count: matches.len(),
        page,
        page_count,
        vehicles: matches.chunks(PAGE_LENGTH).nth(page).unwrap_or_default(),
    })
    .into_response()
}
